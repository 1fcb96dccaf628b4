package ledger_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/voting"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/knownbug"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A machine has the clocks that a box reads beside its monotonic one.
type machine struct {
	booted     time.Time
	clockAhead time.Duration
	keepsDate  bool
	suspended  atomic.Int64
	// stepped is how far the wall clock has been set forward since the boot.
	stepped atomic.Int64
}

func (m *machine) wall() time.Time {
	return time.Now().Add(m.clockAhead + time.Duration(m.suspended.Load()+m.stepped.Load()))
}

func (m *machine) uptime() time.Duration {
	return time.Since(m.booted) + time.Duration(m.suspended.Load())
}

// reboot starts a box again with no memory of the date but its ledger's.
func (n *network) reboot(box roster.Box, clockAhead time.Duration) *machine {
	m := &machine{booted: time.Now(), clockAhead: clockAhead}
	n.kill(box)
	n.machines.Store(box, m)
	n.start(box)
	return m
}

var oneOrdinarySite = shape{sites: 4, boxes: 2, trusted: func(site, _ int) bool { return site < 3 }}

func TestABoxWhoseMachineWasSuspendedIsNoLongerFreshAndKnowsThatTimeHasPassed(t *testing.T) {
	simulate(t, oneOrdinarySite, func(n *network) {
		const kiosk = "s3-1"
		m := n.reboot(kiosk, 0)
		time.Sleep(5 * time.Second)
		box := n.at(kiosk)
		before, current := box.Date()
		if !box.Fresh(n.Context()) || !current {
			n.Fatal("the box never caught up")
		}
		n.SetFilter(func(from, to roster.Box, _ peer.Message) bool { return from != kiosk && to != kiosk })

		m.suspended.Store(int64(time.Hour))
		if box.Fresh(n.Context()) {
			n.Error("it woke behind a cut, and takes itself for fresh")
		}
		if after, _ := box.Date(); after.Sub(before) < time.Hour {
			n.Errorf("by its date, %v have passed", after.Sub(before))
		}
		n.SetFilter(nil)
		n.within(10*time.Second, "it is fresh after the heal", func() bool { return box.Fresh(n.Context()) })
	})
}

// The voters stand still together, so that nobody replaces the leader.
func TestALeaderThatHasStoodStillVouchesForNoOldDate(t *testing.T) {
	simulate(t, oneOrdinarySite, func(n *network) {
		const kiosk = "s3-1"
		var machines []*machine
		for _, box := range n.all {
			machines = append(machines, n.reboot(box, 0))
		}
		time.Sleep(30 * time.Second)
		position := n.at(kiosk).Position()
		n.within(2*voting.LedgerTick, "a tick passes", func() bool { return n.at(kiosk).Position() > position })
		time.Sleep(voting.LedgerTick / 4)

		for _, m := range machines {
			m.suspended.Store(int64(time.Hour))
		}
		m := n.reboot(kiosk, time.Hour) // which is right
		n.within(5*time.Second, "it is given the date", func() bool {
			_, current := n.at(kiosk).Date()
			return current
		})
		if behind := m.wall().Sub(n.at(kiosk).Latest()); behind > 0 {
			n.Errorf("it honours links that ended %v ago", behind)
		}
	})
}

func TestABoxWithAWrongClockKnowsTheLatestThatItMayBe(t *testing.T) {
	for _, clockAhead := range []time.Duration{5 * time.Hour, -5 * time.Hour} {
		t.Run(clockAhead.String(), func(t *testing.T) {
			simulate(t, oneOrdinarySite, func(n *network) {
				const kiosk = "s3-1"
				for range 4 { // at different moments between two ticks
					n.reboot(kiosk, clockAhead)
					for began := time.Now(); time.Since(began) < voting.LedgerTick*4/3; time.Sleep(100 * time.Millisecond) {
						if behind := time.Since(n.at(kiosk).Latest()); behind > 0 {
							n.Fatalf("%v after its start, the latest that it allows for was %v ago", time.Since(began), behind)
						}
					}
				}
				if ahead := time.Until(n.at(kiosk).Latest()); ahead > 7*time.Second {
					n.Errorf("having heard a tick, it still refuses links %v before their end", ahead)
				}
			})
		})
	}
}

// rebootBehindACut cuts some boxes off, and reboots the first with a fast clock. It reports whether that one learns the date.
func (n *network) rebootBehindACut(side ...roster.Box) (learns bool) {
	time.Sleep(2 * voting.LedgerTick)
	n.SetFilter(func(from, to roster.Box, _ peer.Message) bool {
		return slices.Contains(side, from) == slices.Contains(side, to)
	})
	time.Sleep(time.Minute)
	n.reboot(side[0], 5*time.Hour)
	time.Sleep(5 * time.Second)
	box := n.at(side[0])
	_, learns = box.Date()
	if learns && (time.Since(box.Now()).Abs() > 5*time.Second || box.Latest().Before(time.Now())) {
		n.Errorf("at %v it takes it to be %v, and %v at the latest", time.Now(), box.Now(), box.Latest())
	}
	return learns
}

func TestAMachineThatRebootsInACutTakesTheDateFromATrustedBox(t *testing.T) {
	t.Parallel()
	lastIsTrusted := shape{sites: 6, boxes: 3, trusted: func(site, box int) bool { return site == 0 && box == 0 || 0 < site && site < 5 && box == 2 }}
	for name, c := range map[string]struct {
		side   []roster.Box
		learns bool
	}{
		"in its site":         {[]roster.Box{"s4-1", "s4-0", "s4-2"}, true},
		"in another":          {[]roster.Box{"s5-0", "s4-2"}, true},
		"but from no other's": {[]roster.Box{"s5-1", "s5-0", "s5-2"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, lastIsTrusted, func(n *network) {
				if learns := n.rebootBehindACut(c.side...); learns != c.learns {
					n.Errorf("whether it knows the date: %t", learns)
				}
			})
		})
	}
}

// bootWithASlowClock cuts some boxes off, and later reboots those that are stopped. Their clocks are
// slow by less than the cut has lasted, so their ledgers don't show it.
func (n *network) bootWithASlowClock(running []roster.Box, stopped ...roster.Box) {
	time.Sleep(2 * voting.LedgerTick)
	side := slices.Concat(running, stopped)
	n.SetFilter(func(from, to roster.Box, _ peer.Message) bool {
		return slices.Contains(side, from) == slices.Contains(side, to)
	})
	time.Sleep(3 * time.Minute)
	for _, box := range stopped {
		n.reboot(box, -2*time.Minute)
	}
	time.Sleep(time.Minute)
}

func TestAMachineThatBootsWithASlowClockEndsLinksByAnOrdinarySiteMatesDate(t *testing.T) {
	site := []roster.Box{"s3-0", "s3-1", "s3-2"}
	for i, running := range site {
		t.Run(string(running), func(t *testing.T) {
			simulate(t, shape{sites: 4, boxes: 3, trusted: oneOrdinarySite.trusted}, func(n *network) {
				stopped := slices.Delete(slices.Clone(site), i, i+1)
				n.bootWithASlowClock([]roster.Box{running}, stopped...)
				for _, box := range stopped {
					_, isCurrent := n.at(box).Date()
					ahead := time.Until(n.at(box).Latest())
					if ahead < 0 || ahead > 30*time.Second || isCurrent {
						n.Errorf("%s ends links %v early; its date is current: %t", box, ahead, isCurrent)
					}
				}
			})
		})
	}
}

func TestAClockThatWasKnownToBeSlowProlongsNoLinkAfterARebootInACut(t *testing.T) {
	const slowBy = 2 * time.Minute
	for name, c := range map[string]struct{ before, after []time.Duration }{
		"it stays slow":        {before: []time.Duration{-slowBy}, after: []time.Duration{-slowBy, -slowBy}},
		"it was set meanwhile": {before: []time.Duration{-slowBy, 0}, after: []time.Duration{0}},
		"it was fast":          {before: []time.Duration{time.Hour}, after: []time.Duration{0}},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, shape{sites: 4, boxes: 1, trusted: oneOrdinarySite.trusted}, func(n *network) {
				const kiosk = "s3-0"
				bootAfter := func(off, clockAhead time.Duration) {
					n.kill(kiosk)
					time.Sleep(off)
					n.machines.Store(roster.Box(kiosk), &machine{booted: time.Now(), clockAhead: clockAhead, keepsDate: true})
					n.start(kiosk)
					time.Sleep(2 * voting.LedgerTick)
				}
				for _, clockAhead := range c.before {
					bootAfter(0, clockAhead)
				}
				n.SetFilter(func(from, to roster.Box, _ peer.Message) bool { return from != kiosk && to != kiosk })
				for _, clockAhead := range c.after {
					bootAfter(2*slowBy, clockAhead)
					early := time.Until(n.at(kiosk).Latest())
					if early < 0 || early > time.Minute || clockAhead == 0 && early != 0 {
						n.Errorf("it ends links %v early", early)
					}
				}
			})
		})
	}
}

func TestAnOrdinaryBoxOfAnotherSiteCannotEndARebootedBoxsLinks(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 1, trusted: oneOrdinarySite.trusted}, func(n *network) {
		n.bootWithASlowClock([]roster.Box{"s3-0"}, "s4-0")
		box := n.at("s4-0")
		if !box.Latest().Equal(box.Now()) {
			n.Errorf("its clock says %v, and it ends links by %v", box.Now(), box.Latest())
		}
	})
}

// Only one box of a site looks beyond it in a cut, and an ordinary box can't vouch for the date.
func TestAMachineThatRebootsBelowAnOrdinaryBoxLearnsTheDate(t *testing.T) {
	simulate(t, oneOrdinarySite, func(n *network) {
		_, below := n.thiefAndVictim()
		if !n.rebootBehindACut(below, "s3-0", "s3-1", "s2-1") {
			n.Error("it doesn't know the date")
		}
	})
}

func TestAStolenParentCannotPlayBackASignedDate(t *testing.T) {
	simulate(t, oneOrdinarySite, func(n *network) {
		thief, victim := n.thiefAndVictim()
		time.Sleep(2 * voting.LedgerTick)
		type fields map[int]any
		kept, err := wire.Ask[fields](n.Context(), n.at(thief).net, "s0-0", peer.KindLedgerDate, peer.Urgent, fields{1: "an old nonce"})
		if err != nil {
			n.Fatal(err)
		}
		n.kill(thief)
		stolen := n.Add(n.members[thief])
		defer n.Kill(thief)
		var playedBack atomic.Bool
		wire.Handle(stolen, peer.KindLedgerDate, func(context.Context, roster.Member, fields) (fields, error) {
			playedBack.Store(true)
			return kept, nil
		})
		wire.Handle(stolen, peer.KindLedgerPoll, func(_ context.Context, _ roster.Member, p fields) (fields, error) {
			sleep.For(stolen.Context(), time.Second)
			return fields{1: p[1]}, nil // it has just what the asker has
		})
		if learns := n.rebootBehindACut(victim, thief); learns || !playedBack.Load() {
			n.Errorf("the thief was asked: %t, and believed: %t", playedBack.Load(), learns)
		}
	})
}

func TestAClockThatIsALittleFastCountsForNoMoreThanTheVotersDateAllows(t *testing.T) {
	simulate(t, oneOrdinarySite, func(n *network) {
		const fast = "s2-0"
		n.reboot(fast, 25*time.Second)
		time.Sleep(3 * voting.LedgerTick)
		if box := n.at(fast); box.Now().After(time.Now()) || time.Until(box.Latest()) > 7*time.Second {
			n.Errorf("at %v it takes it to be %v, and %v at the latest", time.Now(), box.Now(), box.Latest())
		}
	})
}

func TestKnownIssueWhatHasExpiredStaysSoThoughMostVotersClocksGoBack(t *testing.T) {
	var symptom error
	simulate(t, threeVotersAndAHolder, func(n *network) {
		time.Sleep(3 * voting.LedgerTick)
		expired := n.at(loneHolder).Now()
		for _, voter := range without(n.all, loneHolder)[1:] {
			n.reboot(voter, -time.Hour)
			time.Sleep(3 * voting.LedgerTick)
		}
		if latest := n.at(loneHolder).Latest(); latest.Before(expired) {
			symptom = fmt.Errorf("what expired at %v is good again, since it is %v at the latest", expired, latest)
		}
	})
	knownbug.Expect(t, "voters-clocks-set-back-revive-an-expired-token", symptom)
}
