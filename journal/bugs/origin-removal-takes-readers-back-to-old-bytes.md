# origin-removal-takes-readers-back-to-old-bytes: ending queries took readers back

**Found by** an independent tester of the clients and origins.

**Showed.** `app.js?v=2` went from build 2 to build 1.

**Cause.** The URL moved to the key's older record.

**Fix.** After a change of `--ignore-query`, each record is fetched as a new version. Once the origin is gone, a query's answer is kept, for readers who may have had it, until the quota needs its room.

**Test.** `TestAURLThatMovesBetweenAQuerysRecordAndItsKeysNeverGoesBack` in `lab/e2e/buckets`.

**Cost.** Those answers take room. Their readers still go back if one is then evicted.
