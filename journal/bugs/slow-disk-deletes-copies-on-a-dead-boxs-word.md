# slow-disk-deletes-copies-on-a-dead-boxs-word: a box went on deleting for 20 s after a witness had died

**Found by** an independent tester.

**Showed.** A drained box took 400 ms to remove a file. A holder died, and each later deletion left a version on two boxes.

**Cause.** One count covered a batch. Kept copies likewise queued for the disk after their proofs.

**Fix.** A deletion begins within a second of the end of the last asking. After that a holder asks its witnesses whether they still have their files, and a keeper proves the deletion again.

**Test.** `TestASlowDiskStopsDeletingItsCopiesSoonAfterAWitnessDies` and `TestASlowDiskStopsDeletingKeptCopiesSoonAfterTheOtherTrustedHoldersDie`.

**Cost.** Three messages for each second of deleting.
