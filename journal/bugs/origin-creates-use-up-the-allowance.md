# origin-creates-use-up-the-allowance: create-only writes get readers refused

**Found by** an independent check of the fix for origin-conditions-miss-what-made-way, which caused it.

**Showed.** At about 20 `If-None-Match: *` writes of new keys a second, with a healthy origin, 162 of 252 writes and 21 of 41 first reads at that box got 503. An origin that answers 403 for a missing key makes every such write 503.

**Cause.** Each create asks the origin for a name that it lacks, and is charged to the box's allowance of misses: 5 a second, after 30.

**Open.** No fix was tried, for lack of time. A puller is told only a name, so it can't tell a write from a read. Creates need a bounded allowance of their own, and so a new message between boxes. The earlier fix stays, since an overwrite is worse than a refusal.

**Test.** `TestReadersDoNotPayForAPublishersCreates` in `internal/read/origin` skips while the bug shows.

**Cost.** Only refusals. Writes with no condition are not affected.
