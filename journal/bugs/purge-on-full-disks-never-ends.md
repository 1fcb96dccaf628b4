# purge-on-full-disks-never-ends: with no room for a second copy, a purged object that had not changed stayed stale

**Found by** an independent tester of the fix for [origin-date-validator](origin-date-validator.md), which caused it.

**Showed.** The object was marked stale 30 s after the purge, and its origin had sent all 30 MB of it 16 times.

**Cause.** The box learnt that the bytes were the same only by publishing them, and the publish was refused before it had read them.

**Fix.** After a publish has failed, the box reads the rest for itself.

**Test.** `TestBytesThatAnOriginSendsAgainNeedNoRoom` in `internal/read/origin`, which fails without the fix.

**Cost.** An object that has changed, and has no room, is read to its end at each try.

**Attack.** An independent tester ran the first case again: the object was fresh, and its origin was asked twice in all. By reading, the rest of a body is read
within the same limits of time and quota as a publish. The test fails without the fix.
