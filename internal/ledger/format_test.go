package ledger_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/roster"
)

func (n *network) stopInTheLastReleasesFormat() {
	n.stopWithAQuota()
	n.leaveAsUpgraded("", nil)
	for _, box := range n.all {
		n.leaveInFormat(box, catalog.NewestFormat-1, true)
	}
}

func TestAnUpgradeFromTheLastReleaseTakesWritesAndWaitsForASilentBoxUntilItIsFinished(t *testing.T) {
	simulate(t, threeVotersAndAHolder, func(n *network) {
		others := without(n.all, loneHolder)
		n.stopInTheLastReleasesFormat()
		n.start(others...)
		time.Sleep(time.Minute)
		n.publish(others[0], "maps/meanwhile")
		if format := n.at(others[0]).Format(); format != catalog.Format6 {
			n.Errorf("format %d has begun, though %s has not answered", format, loneHolder)
		}
		n.require(n.at(others[0]).FinishUpgrade(n.Context()))
		n.start(loneHolder)
		n.within(time.Minute, "the newest format begins", func() bool {
			return n.each(n.all, func(r *run) bool { return r.Format() == catalog.NewestFormat })
		})
	})
}

func TestTheNewestFormatWaitsForABoxThatMayGoBackToItsFormerProgram(t *testing.T) {
	simulate(t, threeVotersAndAHolder, func(n *network) {
		n.stopInTheLastReleasesFormat()
		n.onTrial.Store(roster.Box(loneHolder), true)
		n.start(n.all...)
		time.Sleep(time.Minute)
		if format := n.at(loneHolder).Format(); format != catalog.Format6 {
			n.Errorf("format %d has begun, which would shut %s out if it went back", format, loneHolder)
		}
		n.onTrial.Delete(roster.Box(loneHolder))
		n.within(time.Minute, "the newest format begins", func() bool {
			return n.each(n.all, func(r *run) bool { return r.Format() == catalog.NewestFormat })
		})
	})
}
