package ledger_test

import (
	"testing"
	"time"
)

func TestAnUpgradeThatShutsOutABoxIsNotWholeUntilThatBoxHasBeenUpgraded(t *testing.T) {
	simulate(t, threeVotersAndAHolder, func(n *network) {
		laggard := n.all[len(n.all)-1]
		others := without(n.all, laggard)
		time.Sleep(time.Second)
		n.within(10*time.Second, "the boxes are level", func() bool {
			return n.each(n.all, func(r *run) bool { return r.Position() == n.status().Position })
		})
		n.kill(n.all...)
		n.leaveAsUpgraded("", nil)
		n.start(others...)
		n.within(time.Minute, "the upgrade is finished", func() bool { return n.at(others[0]).FinishUpgrade(n.Context()) == nil })
		time.Sleep(time.Minute)
		if !n.each(others, func(r *run) bool { return !r.IsUpgraded() }) {
			n.Errorf("every box is said to be upgraded, though %s has not answered", laggard)
		}
		n.start(laggard)
		n.within(time.Minute, "every box is upgraded", func() bool { return n.each(n.all, func(r *run) bool { return r.IsUpgraded() }) })
	})
}
