# purge-brings-back-a-takedowns-query-answer: a purge brought back a removed file

**Found by** an independent tester of the clients and origins.

**Showed.** While the origin failed, `leak.pdf?v=1` was served from before its deletion.

**Cause.** The purge ended the key's deletion, and the query's old record was a fallback again.

**Fix.** A purged record that is older than a name which covers it is no fallback, and is fetched as a new version.

**Test.** `TestAURLThatMovesBetweenAQuerysRecordAndItsKeysNeverGoesBack` in `lab/e2e/buckets`.

**Cost.** Such a read waits for the origin.
