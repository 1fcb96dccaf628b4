# deletions-outgrow-the-quota: a publisher can grow every box's catalogue with deletions

**Found by** an independent check of the fix for [rollbacks-outgrow-the-quota](rollbacks-outgrow-the-quota.md).

**Showed.** In a bucket whose quota has room for 10 records, 100 deletions of names that never existed were all kept. It takes a publisher's token.

**Cause.** A deletion is a record that no quota counts, and only a retention rule or an expiry drops it.

**Open.** No fix was built. The contract gives each `DELETE` a 204, and the name a 404 with that deletion's version, so it can be neither refused nor
left unrecorded. What is left is to drop such deletions early, as a rule does after a day. That needs a count of them for each bucket, and
it would let an origin's object come back that a publisher had deleted.

**Test.** `TestDeletionsOfNamesThatNeverExistedStayWithinTheQuota` in `internal/ledger`, which is expected to fail.

**Cost.** None.
