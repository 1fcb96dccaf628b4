# two-ledgers publishes: holders on the rival ledger deleted all three copies of a fresh version

**Found by** the independent reviews of `903b918`.

**Showed.** With a forced recovery on two boxes, 35 of 37 versions that one side acknowledged fell below their floor, and 2 had no copy. No gauge showed it.

**Cause.** The ledger refused a rival, but custody never asked. A holder judged another history's ticket by its own ticks, and answered for a version by its number alone.

**Fix.** Tickets, questions and requests for a copy carry the sender's place in its history (see [recovery-deletes-saved](recovery-deletes-saved.md)), and the last two the upload's id.
A box of another history seals nothing, adopts nothing and vouches for nothing. It says only whether it has that upload's file, so what a rival releases is made again.
A publish that commits in a later epoch than its ticket's is not acknowledged.

**Test.** `TestRivalsTakeNoCopiesFromEachOther`, `TestARivalsCopyIsNoReasonToLetGo` and `TestWhatARivalReleasesIsMadeAgainOnThisSide` in
`internal/custody/repair`, which fail without the fix. With this fix alone the case had 40 of 40 acknowledged, each with three copies 100 s later. Now that
[voters stop when they are shown a rival](restored-voters-fork.md), it has none acknowledged, and so shows nothing.

**Cost.** Added fields, of 10 bytes in a seal and 40 in a question, which earlier builds ignore. A box that has yet to hear of the latest election waits up to 1 s for it before it takes a copy, and otherwise refuses.

**Attack.** An independent check had both sides publish before they met, and as they did: 59 were acknowledged, and each had three copies 100 s later. After the cure the kept side's
were on their floor, and all the other's were set aside. With `agrees` always true, the first two tests fail.
