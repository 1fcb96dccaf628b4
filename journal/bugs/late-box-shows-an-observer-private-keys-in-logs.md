# late-box-shows-an-observer-private-keys-in-logs: a late box passed on another's log with a private key in it

**Found by** an independent tester of access.

**Showed.** An observer's `tidewater logs`, by a box whose syncs hung, had the key of a bucket that had just been made private.

**Cause.** Names were hidden by the asking box's catalogue, though the lines came from a box that was further on.

**Fix.** The box catches up with the leader after it has read the lines. If it can't within a second, it hides all that follows a slash.

**Test.** `TestALateBoxShowsAnObserverNoKeyOfABucketThatItHasNotHeardIsPrivate`.

**Cost.** A round trip. With no leader, an observer sees no public names or paths in logs either. An admin sees all.
