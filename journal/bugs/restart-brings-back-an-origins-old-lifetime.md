# restart-brings-back-an-origins-old-lifetime: a lifetime that an origin had shortened came back

**Found by** reading the limits.

**Showed.** In a unit test, where the origin's 304 has no `Cache-Control`.

**Cause.** Another number in a `max-age` makes no version, and is held in memory. Without that, such a 304 renewed the record's own.

**Fix.** It confirms a file that has a lifetime only while the box remembers what the origin last said. Otherwise the file is fetched again, and still makes no version.

**Test.** `TestARestartBringsBackNoLifetimeThatTheOriginHasShortened`.

**Cost.** From an origin that breaks RFC 9110 in that way, one more transfer of each file after a restart, or once 8,192 others have been fetched.
