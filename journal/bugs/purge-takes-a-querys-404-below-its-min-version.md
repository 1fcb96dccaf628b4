# purge-takes-a-querys-404-below-its-min-version: a query's 404 was older than the deletion

**Found by** an independent tester of the fixes.

**Showed.** After `rm` and a purge, the deletion's number got an unnumbered 404, or 503.

**Cause.** The URL moved back to its own record.

**Fix.** Such a 404 is as new as the purge.

**Test.** `TestAURLThatMovesBetweenAQuerysRecordAndItsKeysNeverGoesBack` in `lab/e2e/buckets`.

**Cost.** None.
