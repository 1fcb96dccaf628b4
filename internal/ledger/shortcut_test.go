package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// siteWithVoters gives the boxes of a site that has so many voters, other than the site of some box.
func (n *network) siteWithVoters(count int, but roster.Box) []roster.Box {
	for _, box := range n.all {
		site := n.inSite(box)
		if len(site)-len(without(site, n.status().Voters...)) == count && !slices.Contains(site, but) {
			return site
		}
	}
	n.Fatalf("no site has %d of the voters %v", count, n.status().Voters)
	return nil
}

func TestAfterAShortCutOfOneSiteTheLedgerOutlastsTheLossOfAnother(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		votersCutOff int
		hasSpare     bool
		between      time.Duration
	}{
		{votersCutOff: 1},
		{votersCutOff: 1, hasSpare: true},
		{votersCutOff: 2, between: 5 * time.Second},
		{votersCutOff: 2, hasSpare: true, between: 5 * time.Second},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			isTrusted := func(site, box int) bool { return c.hasSpare || site < 2 || box == 0 }
			simulate(t, shape{sites: 3, boxes: 2, trusted: isTrusted}, func(n *network) {
				first := n.siteWithVoters(c.votersCutOff, "")
				second := n.siteWithVoters(2, first[0])
				n.Isolate(first...)
				time.Sleep(14 * time.Second)
				n.Heal()
				time.Sleep(c.between)
				n.Isolate(second...)
				time.Sleep(10 * time.Second)
				n.publish(first[0], "maps/a")
			})
		})
	}
}

func TestSparesThatCannotLearnDoNotKeepASoundOneFromASeat(t *testing.T) {
	simulate(t, shape{sites: 9, boxes: 1}, func(n *network) {
		s := n.status()
		spares := without(n.all, s.Voters...)
		n.SetFilter(func(_, to roster.Box, m peer.Message) bool {
			return m.Kind != peer.KindRaft || !slices.Contains(spares[:3], to)
		})
		n.kill(without(s.Voters, s.Leader)[0])
		n.within(2*time.Minute, "the sound spare votes", func() bool { return slices.Contains(n.status().Voters, spares[3]) })
	})
}
