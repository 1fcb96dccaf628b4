# restart-lets-the-trash-take-all-spare-room: after a restart the trash grew to twice its share

**Found by** an independent tester of storage.

**Showed.** It grew from 39 to 72 MB of 100, and a publish that had fitted got 507.

**Cause.** A trash that was over its share at a start was allowed whatever it grew to.

**Fix.** It may keep what it had at the start, and the limit is saved.

**Test.** `TestARestartDoesNotLetAFullTrashGrow`.

**Cost.** One small file.
