# revoke-takes-a-silent-boxs-trash: two silent boxes were revoked with the only trash of 9 files

**Found by** an independent check of earlier reports' leads.

**Showed.** Both commands exited 0, with no `--force`.

**Cause.** A silent box's trash counted as none.

**Fix.** If a rule has ever erased anything, a silent trusted box is revoked only while every other answers, and if the asker heard it for two minutes after the last one was lost. Each of its files then has a second. To refuse always would have had operators give `--force` for every dead box, and so skip the test of live versions.

**Test.** `TestASilentBoxIsRevokedOnlyIfItsTrashMustBeElsewhereToo` in `internal/custody/keep`.

**Cost.** `--force` is also needed if the asker has restarted since the box fell silent. A file that no second box had room for still goes unnoticed.
