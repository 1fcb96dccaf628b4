# witness-of-another-history: a stolen box that kept a signed head of another history could stop the ledger

**Found by** an independent check of the fix for [restored-voters-fork](restored-voters-fork.md).

**Showed.** An ordinary box showed sound voters a signed head that their log contradicts. They all stopped, so it could not be revoked.

**Cause.** Such a head was taken as a reason to stop Raft. A thief shows just what an honest box of that history would, so no test of the evidence can spare the voters.
But only new versions need to stop.

**Fix.** A head of a second ledger is no evidence: a ledger draws a *lineage* when it is founded, and keeps it in the upper bits of Raft's term, which a head's signature covers.
A head of a true fork has the leader [commit an alarm](../fork-alarm.md). That refuses new versions, while elections and `revoke` go on, and `tidewater dismiss-fork` ends it for good.

**Left.** Voters that have all just started can't tell a head beyond their logs, first shown then, from their own lost entries. They wait, until a forced recovery. So they do for a head of a later epoch.

**Test.** `TestAThiefThatKeptAHeadOfASecondLedgerCannotStopTheFirst`, `TestAThiefThatKeptHeadsOfAnotherBranchCostsOneOrder` and `TestUnderAnAlarmALeaderIsStillElectedAndTheWitnessCanBeRevoked`, in `internal/ledger`.

**Cost.** Each entry and each head is up to 8 bytes longer, for the lineage.
