# link-cookie-misses-an-accented-folder: the segments of a signed stream got 401 in a folder whose name is not ASCII

**Found by** an independent tester of the fix for [link-cookie-misses-its-folder](link-cookie-misses-its-folder.md), which left it.

**Showed.** With `café/` typed as it is, ffmpeg and curl did not send the link's cookie.

**Cause.** The fix listed the punctuation that clients spell in two ways. They differ on every other script too.

**Fix.** The rule is the other way round: the cookie's path has only ASCII letters and digits, `-._~` and spaces.

**Test.** `TestAPlaylistsCookieStopsShortOfAFolderThatClientsSpellInTwoWays` in `internal/auth/private` has two more folders, which fail without the fix. The test before it had an accent in its folder, and now has none. The case passes.

**Cost.** None.

**Attack.** An independent tester, who had found it, ran the case again, and every stream played in ffmpeg and curl.
