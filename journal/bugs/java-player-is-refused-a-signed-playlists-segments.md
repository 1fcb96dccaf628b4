# java-player-is-refused-a-signed-playlists-segments: Java's stock jar got 403 with a good link

**Found by** an independent tester of the doors.

**Showed.** A player opened a private playlist by its link, and was refused each segment.

**Cause.** Java sends the link's cookie [in quotes](java-client-with-cookies-goes-backwards.md), which were taken for part of the signature.

**Fix.** Links' cookies are read by the same parser as the others.

**Test.** `TestAPlayerMaySendItsLinksCookieInQuotes` in `internal/auth/private`.
