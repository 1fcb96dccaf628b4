package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

var aVenueOfSix = shape{sites: 6, boxes: 6, trusted: func(site, box int) bool { return site < 5 && box == 0 }}

func TestBoxesWhoseSitesFirstThreeHaveLostTheirUplinkFindTheNewsThemselves(t *testing.T) {
	hasStewards := shape{sites: 10, boxes: 6, trusted: func(site, box int) bool { return site < 9 && box == 0 }}
	simulate(t, hasStewards, func(n *network) {
		time.Sleep(2 * time.Minute) // for the backup parents that they chose as they joined to forget them
		venue := n.inSite("s9-0")
		stranded := venue[:3]
		n.SetFilter(func(from, to roster.Box, _ peer.Message) bool {
			isWithinSite := n.members[from].Site == n.members[to].Site
			return isWithinSite || !slices.Contains(stranded, from) && !slices.Contains(stranded, to)
		})
		time.Sleep(2 * time.Second) // for the polls that are being held
		rec := n.publish(n.status().Leader, "maps/a")
		n.seen(10*time.Second, rec, venue)
	})
}

// The lost pulls stand for a link on which entries come many seconds apart.
func TestEveryBoxOfASiteKnowsThatItIsBehindWhileNoEntriesGetThrough(t *testing.T) {
	simulate(t, aVenueOfSix, func(n *network) {
		venue := n.inSite("s5-0")
		n.IsolateSites("s5")
		rec := n.publish(n.status().Leader, "maps/a")
		time.Sleep(15 * time.Second)
		n.SetFilter(func(from, to roster.Box, m peer.Message) bool {
			if !slices.Contains(venue, from) || slices.Contains(venue, to) {
				return true
			}
			var poll struct {
				Bare bool `cbor:"3,keyasint"`
			}
			return from == venue[0] && m.Kind == peer.KindLedgerPoll && cbor.Unmarshal(m.Body, &poll) == nil && poll.Bare
		})
		n.Heal()
		time.Sleep(8 * time.Second)
		for range 200 {
			time.Sleep(300 * time.Millisecond)
			for _, box := range venue {
				late := n.at(box)
				if late.Position() >= rec.Version || late.Advertised() < rec.Version || time.Since(late.Rejoined()) < 3*time.Second {
					n.Fatalf("%s is at %d, has heard of %d, and rejoined %v ago", box, late.Position(), late.Advertised(), time.Since(late.Rejoined()))
				}
			}
		}
		n.IsolateSites("s5")
		time.Sleep(6 * time.Second)
		for _, box := range venue {
			if n.at(box).Advertised() != 0 {
				n.Errorf("in a second cut, %s still waits for what it can't get", box)
			}
		}
	})
}

func TestABoxThatIsBehindKeepsAskingATrustedOneThoughNobodyReads(t *testing.T) {
	simulate(t, shape{sites: 7, boxes: 1, trusted: func(site, _ int) bool { return site < 5 }}, func(n *network) {
		n.stickPulls("s6-0", true)
		n.publish(n.status().Leader, "maps/a")
		time.Sleep(30 * time.Second)
		if !n.at("s6-0").IsAnswered() {
			n.Error("no trusted box has answered it")
		}
	})
}

func TestABoxWithNoBeatAsksOneThatHasConnectedAndThatItsRosterLacks(t *testing.T) {
	simulate(t, threeVotersAndAHolder, func(n *network) {
		const newcomer = "t1"
		n.SetFilter(func(from, to roster.Box, _ peer.Message) bool {
			return from != loneHolder && to != loneHolder || from == loneHolder && to == newcomer
		})
		time.Sleep(time.Minute)
		n.joinTrusted(newcomer, "new")
		time.Sleep(10 * time.Second)
		rec := n.publish(n.status().Leader, "maps/a")
		n.at(loneHolder).Met(newcomer)
		n.seen(10*time.Second, rec, []roster.Box{loneHolder})
	})
}
