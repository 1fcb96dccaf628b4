# hung-keeper-never-answers: a publish at a trusted box whose sync hung got no answer

**Found by** an independent check, `lab/promises` with seed 31006. Three reads through an origin also waited 30 s, one of them at a healthy box.

**Cause.** The publish waited for the sync of its own box's kept copy, even after it had failed.

**Fix.** That wait is bounded, and the copy is discarded when the disk answers.

**Test.** `TestAPublishIsAnsweredThoughTheSyncOfItsKeptCopyHangs` in `internal/custody/keep`.
