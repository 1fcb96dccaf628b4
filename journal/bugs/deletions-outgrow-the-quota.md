# deletions-outgrow-the-quota: a publisher can grow every box's catalogue with deletions

**Found by** an independent check of the fix for [rollbacks-outgrow-the-quota](rollbacks-outgrow-the-quota.md).

**Showed.** In a bucket whose quota has room for 10 records, 100 deletions of names that never existed were all kept. It takes a publisher's token.

**Cause.** A deletion is a record that no quota counts, and only a retention rule or an expiry drops it.

**Fix.** In every bucket, [the sweep](../expiry-by-tick.md) drops a deletion that hides no version once it is a day old. Of a run of deletions that hides one, it keeps three.

**Test.** `TestDeletionsOfNamesThatNeverExistedStayWithinTheQuota` in `internal/ledger`.

**Cost.** After that day, a box that is cut off answers 503 for the name, and not 404. A day's deletions are still outside the quota. In a bucket with an origin, a
publisher's deletion stays, one for each name, since it withholds the origin's object.
