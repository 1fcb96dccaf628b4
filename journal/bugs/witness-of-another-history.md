# witness-of-another-history: a stolen box that kept a signed head of another history can stop the ledger

**Found by** an independent check of the fix for [restored-voters-fork](restored-voters-fork.md).

**Showed.** An ordinary box showed sound voters a signed head that their log contradicts. They all stopped, so it could not be revoked.

**Cause.** The fix of [restored-voters-fork](restored-voters-fork.md) takes such a head as proof of a fork. But the head might be a second
ledger's, from a first box that was started with its earliest credentials. Only the box that showed it said which ledger it was of.

**Fix.** A ledger draws a *lineage* when it is founded, and keeps it in the upper bits of Raft's term, which a head's signature covers. A head
of another lineage is no evidence. To an earlier build it is only a large term, so boxes of both builds check the same entries.

**Open.** A thief may have a head of a true fork of this ledger: voters were all restored out of reach, or there were two recoveries to one epoch.
It then shows just what an honest box of that history would, and the voters must stop for that one, or give numbers twice. So no test of the evidence can spare them.
Letting them run on for revocations alone was not built: it would keep a fork committing wherever its leader can't reach the witness. One forced recovery
ends the stop for good. A second ledger that an earlier build founded has no lineage, and still passes for a fork.

**Test.** `TestAThiefThatKeptAHeadOfASecondLedgerCannotStopTheFirst` in `internal/ledger` fails without the fix.
`TestAThiefThatKeptAHeadOfAnotherHistoryCannotStopTheLedger` is expected to fail. It also shows that a forced recovery ends the stop while the thief goes on.

**Cost.** In a ledger that this build founds, each entry and each head is up to 8 bytes longer.

**Attack.** An independent tester upgraded seven real boxes from 903b918, restarted them all in the middle, and forced a recovery afterwards. Nothing stopped or
was lost, and a case of two-ledgers passes. No thief was run on real boxes.
