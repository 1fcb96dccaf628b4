# origin-creates-use-up-the-allowance: create-only writes get readers refused

**Found by** an independent check of the fix for origin-conditions-miss-what-made-way, which caused it.

**Showed.** At about 20 `If-None-Match: *` writes of new keys a second, with a healthy origin, 162 of 252 writes and 21 of 41 first reads at that box got 503. An origin that answers 403 for a missing key makes every such write 503.

**Cause.** Each create asks the origin for a name that it lacks, and is charged to the box's allowance of misses: 5 a second, after 30.

**Fix.** A trusted box tells the puller that it asks for a write, and that is charged to no allowance: it takes a token, and the origin still has 16 requests at most.
An origin's 403 counts as absent, since that is what a read would get.

**Test.** `TestReadersDoNotPayForAPublishersCreates` in `internal/read/origin`.
