# rollbacks-outgrow-the-quota: empty requests grew every box's catalogue without bound

**Found by** the independent reviews of `903b918`.

**Showed.** In a bucket with a quota of 1 MB, 48 rollbacks added 292 MB to each catalogue, and took each box to 870 MB
of memory.

**Cause.** Each link is a whole record, which no quota counted. Up to 64 releases were applied in one edit.

**Fix.** A bucket may keep one link for each 256 bytes of its quota, which is what an empty publish costs. They are
counted apart from its bytes, so that a full bucket can still be rolled back. The leader refuses a release beyond that
with 507, as in [last-admin-race](last-admin-race.md). A release ends its edit. Deletions are still free, since the
documents promise that none is refused.

**Test.** `TestReleasesGiveNoMoreVersionsThanTheQuotaAllows` in `internal/ledger`, which fails without the fix. The case
prints "the catalogue stayed small".

**Cost.** Releases take one more commit, and go one at a time in each bucket. Links from before the upgrade are
not counted.

**Attack.** An independent check saw the case pass, and the test fail with the veto taken out. [Deletions are still outside the
quota.](deletions-outgrow-the-quota.md)
