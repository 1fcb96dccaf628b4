package ledger_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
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
		rec := n.publish(n.status().Leader, "maps/a")
		late := n.at("s6-0")
		time.Sleep(5 * time.Second)
		for range 100 {
			time.Sleep(300 * time.Millisecond)
			if late.Position() >= rec.Version || late.Advertised() < rec.Version {
				n.Fatalf("it is at %d and has heard of %d, with %d published", late.Position(), late.Advertised(), rec.Version)
			}
		}
		n.IsolateSites("s6")
		time.Sleep(6 * time.Second)
		if late.Advertised() > late.Position() {
			n.Error("behind a cut, it still waits for what it can't get")
		}
	})
}

// mostlyUnmoved checks that for half a minute a box is rarely waiting for entries, which would hold up its reads.
func (n *network) mostlyUnmoved(box roster.Box) {
	waiting := 0
	for range 300 {
		time.Sleep(100 * time.Millisecond)
		if n.at(box).Advertised() > n.at(box).Position() {
			waiting++
		}
	}
	if waiting > 3 {
		n.Errorf("%s spent %d tenths of a second waiting for entries that it can't get", box, waiting)
	}
}

func TestBehindACutABoxDoesNotWaitForASnapshotThatNobodyThereCanSeal(t *testing.T) {
	simulate(t, shape{sites: 14, boxes: 3, trusted: func(site, _ int) bool { return site < 2 }}, func(n *network) {
		time.Sleep(3 * time.Minute)
		n.kill("s2-1")
		n.withholdSnapshots() // and so their seals
		for range 4 {         // with pauses, so that no running box needs a snapshot
			n.fill([]roster.Box{n.status().Leader}, 256, 1000, 5<<10)
			time.Sleep(10 * time.Second)
		}
		time.Sleep(4 * time.Minute)
		n.IsolateSites("s0", "s1")
		n.SetFilter(nil)
		n.start("s2-1")
		n.IsolateSites("s0", "s1")  // again, since a cut parts only the boxes that are running
		time.Sleep(6 * time.Second) // for it to forget what it heard from other sites in between
		n.mostlyUnmoved("s2-1")
		if n.at("s2-1").Position() >= n.at("s2-0").Position() {
			n.Error("the log had not left it behind")
		}
	})
}

func TestAThiefThatClaimsToBeAheadIsNotBelievedForLong(t *testing.T) {
	t.Parallel()
	for name, believed := range map[string]time.Duration{"and gives nothing": 10 * time.Second, "and never answers a pull": 45 * time.Second} {
		t.Run(name, func(t *testing.T) {
			simulate(t, shape{sites: 4, boxes: 3, trusted: func(site, _ int) bool { return site < 2 }}, func(n *network) {
				n.kill("s3-0")
				defer n.Kill("s3-0")
				n.Add(n.members["s3-0"]).Handle(peer.KindLedgerPoll, func(_ context.Context, _ roster.Member, m peer.Message) ([]byte, error) {
					var poll struct {
						Position object.Version `cbor:"1,keyasint"`
					}
					err := cbor.Unmarshal(m.Body, &poll)
					return wire.Encode(map[int]any{1: poll.Position + 9}), err
				})
				if name == "and never answers a pull" {
					n.stickPulls("s3-1", true)
				}
				n.IsolateSites("s3")
				time.Sleep(believed)
				n.mostlyUnmoved("s3-1")
			})
		})
	}
}

// The cut is made by losing polls, so the network itself knows nothing of it, and spares the ledger none of them.
func TestBehindACutOnlyASitesFirstBoxLooksForTheHeal(t *testing.T) {
	simulate(t, shape{sites: 9, boxes: 6, trusted: func(site, box int) bool { return site < 5 && box == 0 }}, func(n *network) {
		n.SetRTT(farApart)
		var mu sync.Mutex
		lost := map[roster.Box]int{}
		n.SetFilter(func(from, to roster.Box, m peer.Message) bool {
			mu.Lock()
			defer mu.Unlock()
			if (n.members[from].Site == "s8") == (n.members[to].Site == "s8") {
				return true
			}
			lost[from]++
			return false
		})
		n.fill([]roster.Box{n.status().Leader}, 256, 500, 0) // ten seconds' worth, at the target's peak
		last := n.publish(n.status().Leader, "maps/last")
		time.Sleep(20 * time.Second)
		mu.Lock()
		clear(lost)
		mu.Unlock()

		const watched = 30 // seconds
		time.Sleep(watched * time.Second)
		n.SetFilter(nil)
		mu.Lock()
		n.Logf("polls into the cut in %d s: %d from the first box, and %d from the last", watched, lost["s8-0"], lost["s8-5"])
		for _, box := range n.inSite("s8-0") {
			allowed := watched / 4
			if box == "s8-0" {
				allowed = 5 * watched
			}
			if lost[box] > allowed {
				n.Errorf("%s sent %d polls into the cut in %d s", box, lost[box], watched)
			}
		}
		mu.Unlock()
		n.Logf("all had caught up %v after the heal", n.seen(2*time.Second, last, n.all))
	})
}
