package catalog

import "testing"

func TestARecoveryThatAnEarlierBuildRecordedIsNearTheReleasesThatFollowIt(t *testing.T) {
	const recoveryTick = 2 * reuseTicks
	c := open(t)
	c.do(Command{Op: OpLead})
	for range recoveryTick {
		c.do(Command{Op: OpTick})
	}
	c.do(Command{Op: OpFound})
	c.summary.Load().Gaps[0].Tick = 0 // as that build left it
	if !c.RecoveredNear(recoveryTick + 1) {
		t.Error("a release just after the recovery is not near it")
	}
	if c.RecoveredNear(recoveryTick + reuseTicks) {
		t.Error("a release a day after the recovery is near it")
	}
}
