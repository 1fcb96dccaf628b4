# poisoned-snapshots: a stolen box ended every snapshot, for good

**Found by** the independent reviews of `903b918`.

**Showed.** After 33,000 announcements in 3 s, no wiped box could catch up, even once the thief was revoked.

**Cause.** An ordinary box's request went into the log as it was written, at any rate. Its `Until` kept its result for
ever, and was also a key, chosen so that each row ended a page. The manifest then outgrew a message.

**Fix.** The leader rebuilds such a request from the four fields that it needs, refuses one that would last over 80 s,
and takes one a second from each box. Namings, the only other entries that a box can ask for, were rebuilt and limited
already. No page but the last is under 16 KB, which lets a poisoned network make snapshots as soon as one trusted box is
upgraded. Each tick also drops 4,096 of the results that lie over a day ahead.

**Test.** `TestAStolenBoxChoosesNeitherTheSizeNorTheLifeNorTheRateOfItsEntries` in `internal/ledger`, and
`TestNoChoiceOfKeysMakesPagesSmall` and `TestResultsThatAThiefLeftForEverAreDropped` in `internal/ledger/catalog`, which
fail without the fix. The case prints that both boxes caught up.

**Cost.** An ordinary box that has made 16 requests in a row waits a second for the next.

**Attack.** An independent check read every way by which an ordinary box reaches the log, namings included, and found each bounded in size,
life and rate. An allowance is one box's own, so a large network's honest boxes don't share one; that was read, and not run. The case
passes, and the leader's test fails with the fix taken out.
