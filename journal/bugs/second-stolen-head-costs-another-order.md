# second-stolen-head-costs-another-order: each stolen box with a head of a dismissed branch can raise the alarm again

**Found by** [an independent check of changed tests](../audits/changed-tests-restored.md).

**Showed.** In simulation, a second thief showed an earlier term's head, and publishing stopped until a second `dismiss-fork`.

**Cause.** A dismissal no longer covers earlier terms.

**Open.** Covering them is what 0.2.0 did, and [hid a real third branch](../fork-alarm.md). An honest box of such a branch shows just what this thief does.

**Test.** `TestASecondThiefsEarlierHeadOfADismissedBranchCostsNoSecondOrder` in `internal/ledger` is expected to fail. `TestAnOlderThirdBranchRaisesItsOwnAlarmAfterADismissal` is the honest case.
