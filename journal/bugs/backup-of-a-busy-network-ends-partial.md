# backup-of-a-busy-network-ends-partial: a backup of a busy, healthy network ended partial

**Found by** an independent review of the design, and a tester who tried it.

**Showed.** With 14 MB of entries before a release, it exited 1, and its snapshot could not be restored.

**Cause.** A version had four tries, with at most 4 MB of entries between each two.

**Fix.** It takes entries until whatever was found gone has left its catalogue. Names that keep changing are copied first.

**Test.** `TestABackupEndsWholeHoweverManyEntriesComeBeforeARelease` in `internal/custody/backup`.

**Cost.** None.
