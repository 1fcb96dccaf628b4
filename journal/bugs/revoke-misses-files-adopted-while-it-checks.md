# revoke-misses-files-adopted-while-it-checks: a file was in neither of two counts

**Found by** an independent tester of the operator's tools.

**Showed.** `revoke` exited 0 a few seconds after a survivor had followed a restore. `lost+found` then listed files that no box had.

**Cause.** The catalogue was read first, and the orphans counted seconds later. A file that was adopted between was in neither.

**Fix.** They are counted in the order in which a file passes: orphans, the catalogue as of that answer, and the trash. A box that comes back meanwhile is asked again.

**Test.** `TestAFileThatIsAdoptedWhileItsBoxsLastCopiesAreCountedIsAmongThem` in `internal/custody/repair`.

**Cost.** None.
