# fallback-takes-a-querys-reader-back-once-its-origin-goes: a query's reader got the older fallback once its origin had gone

**Found by** an independent check of the fixes.

**Showed.** With cookies it got the shell, and with a least version only 503.

**Cause.** The path itself was tried before its fallback only while there was an origin.

**Fix.** So it is for any query in a bucket that has had one.

**Test.** `TestAURLThatMovesBetweenAQuerysRecordAndItsKeysNeverGoesBack` in `lab/e2e/buckets`.

**Cost.** Such a route is confirmed as absent twice.
