# origin-is-unread-while-three-boxes-are-down: some buckets fetched nothing

**Found by** an independent tester of the clients and origins.

**Showed.** 503 with five healthy trusted boxes.

**Cause.** Only a bucket's first three were tried, dead or alive.

**Fix.** Those that are thought to be down come last.

**Test.** `TestAnotherTrustedBoxPullsWhileABucketsFirstAreAllDown` in `internal/read/origin`.

**Cost.** None.
