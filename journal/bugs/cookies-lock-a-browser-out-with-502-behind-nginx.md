# cookies-lock-a-browser-out-with-502-behind-nginx: an answer's cookies and a site's headers were too long for the proxy

**Found by** an independent tester of the doors.

**Showed.** Chromium loaded 120 tiles of a site with 1 KB of headers. A stock nginx then gave 502 for every read.

**Cause.** Cookies took up to 3.2 KB of nginx's 4 KB for an answer's head, whatever else that had. The endings never came, so each request was the same.

**Fix.** Cookies are made last, to fit the room that is left (`internal/auth/session/room.go`). An answer ends fewer notes, and then tells fewer names apart. Notes are sealed 8 at a time, where it was 16.

**Test.** `TestCookiesLeaveRoomForAnAnswersOtherHeadersAndStillSettle` in `internal/auth/session`, `TestEveryKindOfAnswerFitsItsCookiesIntoAProxysFourKilobytes` in `internal/frontend/web`, and `lab/e2e/jars`.

**Cost.** The least that still shrinks a jar is 1.3 KB, so over 2.5 KB of other headers needs a larger buffer at the proxy.
