# link-cookie-misses-its-folder: a signed link opened a playlist and none of its segments, in a folder with punctuation in its name

**Found by** an independent tester of the clients and connectors.

**Showed.** With ffmpeg and with curl, every segment under `final(2027)/` or `women's-final/` got 401.

**Cause.** The cookie that repeats a link had the folder as Go escapes it. A cookie's path must match byte for byte, and those clients leave such characters alone.

**Fix.** The path stops at the last folder before any character that clients spell in two ways. The signature still says what it covers.

**Test.** `TestAPlaylistsCookieStopsShortOfAFolderThatClientsSpellInTwoWays` in `internal/auth/private`, which fails without the fix. The case passes.

**Cost.** Such a cookie is also sent for the folder's siblings.

**Attack.** An independent tester played streams in eight folders with ffmpeg and curl. As of 234370da the segments still got 401 in a folder with a letter
beyond ASCII, such as `café/`, unless the URL had it escaped.
