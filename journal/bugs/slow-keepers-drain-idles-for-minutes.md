# slow-keepers-drain-idles-for-minutes: a trusted box with a slow disk let go of few kept copies each minute

**Found by** an independent tester.

**Showed.** A drained box took 400 ms to remove a file. Its disk was mostly idle, and the drain did not end in two minutes.

**Cause.** Many deletions were proved at once, and [their proofs lapsed](slow-disk-deletes-copies-on-a-dead-boxs-word.md) in the queue for the disk. Each then backed off as if its proof had failed.

**Fix.** `deleteOnProof` proves those again, one at a time, up to eight times each.

**Test.** `TestASlowDiskDeletesKeptCopiesAtItsOwnPace`.

**Cost.** For such a disk, witnesses read most copies twice.
