package ledger_test

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/recovery"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// search has a stopped box look for the longest history, after any of its own steps, and keep that.
func (n *network) search(box roster.Box, steps ...func(*recovery.Search) error) recovery.Report {
	n.Helper()
	c := n.config(box)
	s, err := recovery.Open(recovery.Config{Dir: c.Dir, Progress: c.Progress, Signer: c.Signer, Seeds: c.Seeds})
	if err != nil {
		n.Fatal(err)
	}
	defer s.Close()
	defer n.Kill(box)
	ask := func(s *recovery.Search) error { return s.Ask(n.Context(), n.Add(n.members[box]), false) }
	var report recovery.Report
	keep := func(s *recovery.Search) error {
		report = s.Report()
		return s.Keep()
	}
	for _, step := range append(steps, ask, keep) {
		if err := step(s); err != nil {
			n.Fatal(err)
		}
	}
	return report
}

// sixTrustedAndTwoOrdinary has the last two sites ordinary.
var sixTrustedAndTwoOrdinary = shape{sites: 8, boxes: 1, trusted: func(site, _ int) bool { return site < 6 }}

// leaveOneBehind stops a trusted box that has no seat, and then publishes.
func leaveOneBehind(n *network) (behind roster.Box, missed object.Record) {
	behind = without(n.all[:6], n.status().Voters...)[0]
	n.kill(behind)
	missed = n.publish(n.status().Leader, "maps/missed")
	n.seen(10*time.Second, missed, n.alive())
	return behind, missed
}

func expectRecovered(n *network, box roster.Box, rec object.Record) {
	n.Helper()
	n.recoverOn(box)
	n.start(box)
	n.seen(0, rec, []roster.Box{box})
}

func TestARecoveryTakesWhatOnlyOneOrdinaryBoxHasAndNamesTheSilent(t *testing.T) {
	t.Parallel()
	for name, isWiped := range map[string]bool{"on a disk that is behind": false, "on an empty disk": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, sixTrustedAndTwoOrdinary, func(n *network) {
				behind, missed := leaveOneBehind(n)
				silent := without(n.alive(), "s7-0")
				n.kill(silent...)
				if isWiped {
					n.wipe(behind)
					n.all[0] = "s7-0" // which makes it a seed
				}
				r := n.search(behind)
				if r.Source != "s7-0" || !slices.Equal(r.Silent, silent) || len(r.Parted)+len(r.Unobtained) > 0 {
					n.Errorf("the report is %+v", r)
				}
				expectRecovered(n, behind, missed)
			})
		})
	}
}

func TestARecoveryTakesATrustedBoxsSnapshotIfNoLogReachesBack(t *testing.T) {
	simulate(t, sixTrustedAndTwoOrdinary, func(n *network) {
		behind, missed := leaveOneBehind(n)
		survivor := n.status().Voters[0]
		n.trimLogs([]roster.Box{survivor})
		n.kill(without(n.alive(), survivor)...)
		if r := n.search(behind); r.Source != string(survivor) || len(r.Unobtained) > 0 {
			n.Errorf("the report is %+v", r)
		}
		expectRecovered(n, behind, missed)
	})
}

func TestARecoveryJoinsAnOrdinaryBoxsEntriesToATrustedBoxsSnapshot(t *testing.T) {
	simulate(t, sixTrustedAndTwoOrdinary, func(n *network) {
		behind, _ := leaveOneBehind(n)
		survivor := without(n.status().Voters, n.status().Leader)[0]
		n.trimLogs([]roster.Box{survivor, "s7-0"})
		n.seen(time.Minute, n.publish(n.status().Leader, "maps/later"), n.alive())
		n.Isolate(survivor)
		last := n.publish(n.status().Leader, "maps/last")
		n.seen(10*time.Second, last, []roster.Box{"s7-0"})
		n.kill(without(n.alive(), survivor, "s7-0")...)
		n.SetFilter(func(from, to roster.Box, _ peer.Message) bool { return from == behind || to == behind })
		n.Heal()
		if r := n.search(behind); r.Source != "s7-0" || len(r.Unobtained) > 0 {
			n.Errorf("the report is %+v", r)
		}
		expectRecovered(n, behind, last)
	})
}

func TestARecoveryTakesNoCatalogueFromAnOrdinaryBoxAndSaysThatItHasMore(t *testing.T) {
	simulate(t, sixTrustedAndTwoOrdinary, func(n *network) {
		behind, missed := leaveOneBehind(n)
		n.trimLogs([]roster.Box{"s6-0", "s7-0"})
		n.seen(10*time.Second, n.publish(n.status().Leader, "maps/later"), n.alive())
		n.kill(without(n.alive(), "s7-0")...)
		fromDisk := func(s *recovery.Search) error {
			if s.AddDisk("s6-0", n.config("s6-0").Dir) == nil {
				n.Error("it took an ordinary box's catalogue from its disk")
			}
			return nil
		}
		r := n.search(behind, fromDisk)
		if r.Position >= missed.Version || len(r.Unobtained) != 1 || r.Unobtained[0].Box != "s7-0" {
			n.Errorf("the report is %+v", r)
		}
	})
}

func TestARecoveryTakesEntriesFromAStoppedOrdinaryBoxsDiskAndLeavesThatAsItWas(t *testing.T) {
	simulate(t, sixTrustedAndTwoOrdinary, func(n *network) {
		behind, missed := leaveOneBehind(n)
		n.kill(n.alive()...)
		dir := n.config("s7-0").Dir
		before, _ := os.Stat(dir + "/catalog.db")
		n.search(behind, func(s *recovery.Search) error { return s.AddDisk("s7-0", dir) })
		if after, _ := os.Stat(dir + "/catalog.db"); !after.ModTime().Equal(before.ModTime()) {
			n.Error("it wrote to the other disk")
		}
		expectRecovered(n, behind, missed)
	})
}

func TestARecoveryBelievesNoHeadThatIsNotSigned(t *testing.T) {
	simulate(t, sixTrustedAndTwoOrdinary, func(n *network) {
		const liar = "s7-0"
		behind, missed := leaveOneBehind(n)
		n.kill(without(n.alive(), "s6-0")...)
		type claim struct {
			Position object.Version `cbor:"1,keyasint"`
			Run      chain.Run      `cbor:"2,keyasint"`
		}
		far := object.Opening(object.MaxEpoch)
		wire.Handle(n.Add(n.members[liar]), peer.KindLedgerPoll, func(context.Context, roster.Member, struct{}) (claim, error) {
			return claim{Position: far, Run: chain.Run{Head: chain.Mark{Position: far, Term: 1}, Seal: []byte("forged")}}, nil
		})
		defer n.Kill(liar)
		if r := n.search(behind); r.Answered != 2 || r.LatestEpoch != 0 || len(r.Unobtained) > 0 {
			n.Errorf("the report is %+v", r)
		}
		expectRecovered(n, behind, missed)
	})
}

func TestARecoveryOnADiskThatMissedAnEarlierOneGoesOnFromThatEpoch(t *testing.T) {
	simulate(t, shape{sites: 7, boxes: 1}, func(n *network) {
		voters := n.status().Voters
		spares := without(n.all, voters...)
		n.kill(spares...)
		n.seen(10*time.Second, n.publish(voters[0], "maps/given-up"), voters)
		n.kill(voters...)
		n.recoverOn(spares[0])
		n.start(spares[0], spares[1], voters[1])
		n.settle(3)
		since := n.publish(spares[0], "maps/since")
		if r := n.search(voters[0]); r.LatestEpoch != 1 || len(r.Parted) > 0 {
			n.Errorf("the report is %+v", r)
		}
		n.kill(n.alive()...)
		expectRecovered(n, voters[0], since)
	})
}
