# restore-in-doubt-leaves-a-lost-name-unmarked: after a recovery in doubt, only some answers were marked stale

**Found by** an independent check, and a reading of the code.

**Showed.** Unmarked were a small file that the box had served twice running, the 404 or fallback page of a name that the recovery may have lost, and listings.

**Cause.** Only a record could be in doubt, and a ready answer never asked.

**Fix.** A ready answer asks whenever the position has moved. A name with no record is in doubt, and so is whatever stands in for it, and every listing but `lost+found`'s.

**Test.** `TestEveryAnswerThatARecoveryMayHaveChangedIsStaleUntilItIsConfirmed` in `internal/frontend/web`, and `TestADeletionOrAMissingNameIsMarkedStaleWhileARecoveryIsInDoubt` in `internal/read/delivery`.

**Cost.** Until `confirm-recovery`, `tidewater ls` prints what there is and then exits with 1, as at a box that is cut off.
