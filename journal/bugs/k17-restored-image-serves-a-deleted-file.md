# k17-restored-image-serves-a-deleted-file: a box that was put back with its credentials served a deleted file

**Found by** an independent check of the promises.

**Showed.** It was marked stale.

**Cause.** `progress` went back with the disk.

**Fix.** The position is also noted in `/dev/shm`. The box refuses until it has that, or a leader confirms it.

**Second fix.** `progress` has its own time of birth, which a copy of the file doesn't share. A box that finds another after a reboot refuses until a leader confirms it.

**[A limit](../refuting-the-limits.md).** An image of a file system keeps that time, as does a file that is overwritten in place. After a reboot the machine then has exactly the bytes that it would have after a power cut at the moment of the image. No rule can serve in one case and refuse in the other, and a box must serve after a power cut in a cut.
The clock tells nothing, since a power cut may last as long. Only something outside the image can: a box in reach, whose entries are taken, or a counter in hardware, which boxes don't have.

**Test.** `TestADiskThatIsPutBackWithItsProgressIsKnownToBeOldWithinOneBoot`. For the second fix, `TestFilesThatArePutBackAfterARebootAreInDoubtUntilALeaderConfirmsThem`, and `TestABoxWhoseFilesArePutBackServesNoDeletedNameAfterARebootInACut` on real processes.
The limit is **open**, and `TestKnownIssueAnImageThatIsPutBackIsKnownToBeOldAfterAReboot` is expected to fail.

**Cost.** A write to memory for each batch. A box that has been moved to a new machine by copying serves nothing until it has once reached a leader.
