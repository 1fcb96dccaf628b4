# origin-removal-refuses-revalidating-readers: readers with a tag got 503 for good

**Found by** an independent tester of the clients and origins.

**Showed.** "No version as new as N", after the origin was taken away.

**Cause.** The tag was of a query's answer, which had been released.

**Fix.** As for origin-removal-takes-readers-back-to-old-bytes.

**Test.** `TestAURLThatMovesBetweenAQuerysRecordAndItsKeysNeverGoesBack` in `lab/e2e/buckets`.

**Cost.** The same.
