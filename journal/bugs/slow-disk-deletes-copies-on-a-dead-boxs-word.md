# slow-disk-deletes-copies-on-a-dead-boxs-word: a box went on deleting for 20 s after a witness had died

**Found by** an independent tester.

**Showed.** A drained box took 400 ms to remove a file. A holder died, and each later deletion left a version on two boxes.

**Cause.** One count covered a batch. Kept copies likewise queued for the disk after their proofs.

**Fix.** A deletion begins within a second of the end of the last asking. After that a holder asks its witnesses whether they still have their files, and a keeper tries again later.

**Test.** `TestASlowDiskStopsDeletingItsCopiesSoonAfterAWitnessDies` and `TestASlowDiskStopsDeletingKeptCopiesSoonAfterTheOtherKeepersDie`.

**Cost.** Three messages for each second of deleting. A keeper with such a disk frees only a few copies for each wave of readings.
