# hung-disk-hangs-a-publish: the kept copy was written inside the read of the body

**Found by** an independent tester of custody.

**Showed.** 8 of 8 publishes got no answer in 100 s.

**Cause.** Only the sync of that copy had a bound.

**Fix.** A goroutine makes every call to the disk. After 10 s the publish turns to another keeper.

**Test.** `TestAnotherTrustedHolderTakesTheFirstCopyWhenThePublishersDiskHangs`, in `internal/custody/keep`.

**Cost.** One more copy of the body in memory, of 768 KiB at most.
