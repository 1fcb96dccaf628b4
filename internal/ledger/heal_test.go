package ledger_test

import (
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tidewater/internal/peer"
	"tidewater/internal/roster"
)

// stickPulls loses the polls for entries that a box sends to other sites, or to all. Its other polls are answered.
func (n *network) stickPulls(box roster.Box, matesToo bool) {
	n.SetFilter(func(from, to roster.Box, m peer.Message) bool {
		var poll struct {
			Bare bool `cbor:"3,keyasint"`
		}
		if from != box || m.Kind != peer.KindLedgerPoll || cbor.Unmarshal(m.Body, &poll) != nil {
			return true
		}
		return poll.Bare || !matesToo && n.members[to].Site == n.members[box].Site
	})
}

func TestAfterAHealAStuckPullDoesNotKeepABoxBehindItsSiteMates(t *testing.T) {
	simulate(t, shape{sites: 7, boxes: 3, trusted: func(site, _ int) bool { return site < 5 }}, func(n *network) {
		n.IsolateSites("s6")
		rec := n.publish(n.status().Leader, "maps/a")
		time.Sleep(15 * time.Second)
		n.stickPulls("s6-0", false)
		n.Heal()
		n.seen(5*time.Second, rec, without(n.inSite("s6-0"), "s6-0"))
		n.seen(1500*time.Millisecond, rec, []roster.Box{"s6-0"})
	})
}

func TestABoxKnowsThatItIsBehindForAsLongAsItHearsSo(t *testing.T) {
	simulate(t, shape{sites: 7, boxes: 1, trusted: func(site, _ int) bool { return site < 5 }}, func(n *network) {
		n.stickPulls("s6-0", true)
		time.Sleep(2 * time.Second) // for the poll that is being held
		rec, late := n.publish(n.status().Leader, "maps/a"), n.at("s6-0")
		time.Sleep(5 * time.Second)
		for range 100 {
			if time.Sleep(300 * time.Millisecond); late.Position() >= rec.Version || late.Rumoured() < rec.Version {
				n.Fatalf("it is at %d and has heard of %d, with %d published", late.Position(), late.Rumoured(), rec.Version)
			}
		}
		n.IsolateSites("s6")
		if time.Sleep(6 * time.Second); late.Rumoured() > late.Position() {
			n.Error("behind a cut, it still waits for what it can't get")
		}
	})
}
