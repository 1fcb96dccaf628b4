package mesh

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/budget"
	"harborline.example/tidewater/internal/transport/peer"
)

// A venue is some site-mates, and one box in each of three other sites.
type venue struct {
	*world
	mates, others []*host
}

func newVenue(w *world, mates int) venue {
	v := venue{world: w}
	for i := range mates {
		v.mates = append(v.mates, w.start(w.enrol(roster.Box(fmt.Sprint("mate", i)), "venue"), nil))
	}
	for i := range 3 {
		v.others = append(v.others, w.start(w.enrol(roster.Box(fmt.Sprint("other", i)), roster.Site(fmt.Sprint("site", i))), nil))
	}
	w.settle(v.all()...)
	time.Sleep(5 * time.Second)
	return v
}

func (v venue) all() []*host { return slices.Concat(v.mates, v.others) }

// lag delays, each way, the connections between any two boxes that pass a test.
func (v venue) lag(by time.Duration, between func(a, b *host) bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, near := range v.dialled {
		if between(near.host, near.other.host) {
			for _, end := range []*pipe{near, near.other} {
				end.mu.Lock()
				end.lag = by
				end.mu.Unlock()
			}
		}
	}
}

func (v venue) setCable(h *host, lag time.Duration) {
	v.lag(lag, func(a, b *host) bool { return a == h || b == h })
}

// work has every site-mate find every other late, ten times a second, as under load.
func (v venue) work(length time.Duration) {
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		for _, h := range v.mates {
			for _, mate := range v.mates {
				h.Probe(mate.member.Box)
			}
		}
	}
}

// expectSlow insists that every box passes over just these.
func (v venue) expectSlow(when string, want ...*host) {
	v.t.Helper()
	for _, h := range v.all() {
		for _, other := range v.all() {
			if link := h.Link(other.member.Box); link.Slow != slices.Contains(want, other) {
				v.t.Errorf("%s, %s says of %s: %+v", when, h.member.Box, other.member.Box, link)
			}
		}
	}
}

func TestEveryBoxPassesOverOneWithABadCableUntilProbesClearIt(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		v := newVenue(w, 4)
		bad := v.mates[2]
		v.setCable(bad, 100*time.Millisecond)
		v.work(2500 * time.Millisecond)
		for range 60 {
			v.expectSlow("with the bad cable", bad)
			time.Sleep(20 * time.Second)
		}
		v.setCable(bad, 0)
		time.Sleep(10 * time.Second)
		v.expectSlow("after the repair")
	})
}

// A site of three has only one control of its own, so the other is reached over the uplink.
func TestASlowBoxInASiteOfThreeIsFoundBehindAnUnevenUplink(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		v := newVenue(w, 3)
		bad := v.mates[2]
		v.lag(10*time.Millisecond, func(a, b *host) bool { return a.member.Site != b.member.Site })
		v.work(3 * time.Second)
		v.expectSlow("with only the uplink late")
		v.setCable(bad, 25*time.Millisecond)
		v.work(3 * time.Second)
		v.expectSlow("with the bad cable", bad)
	})
}

func TestTwoSlowSiteMatesOfFourDoNotExcuseEachOther(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		v := newVenue(w, 4)
		v.setCable(v.mates[0], 50*time.Millisecond)
		v.setCable(v.mates[1], 50*time.Millisecond)
		v.work(3 * time.Second)
		v.expectSlow("with two bad cables", v.mates[:2]...)
	})
}

func TestASlowDiskCostsABoxItsRolesUnlessEveryDiskIsAsSlow(t *testing.T) {
	for _, count := range []int{1, 7} {
		scenario(t, func(t *testing.T, w *world) {
			v := newVenue(w, 4)
			var delay atomic.Int64
			delay.Store(int64(300 * time.Millisecond))
			for _, h := range v.all()[:count] {
				h.cfg.Liveness.Disk.Test = func() time.Duration {
					took := time.Duration(delay.Load())
					time.Sleep(took)
					return took
				}
			}
			v.work(3 * time.Second)
			if count == 1 {
				v.expectSlow("with one slow disk", v.mates[0])
			} else {
				v.expectSlow("with every disk slow")
			}
			delay.Store(0)
			time.Sleep(15 * time.Second)
			v.expectSlow("afterwards")
		})
	}
}

func TestOnePauseCostsABoxNoRole(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		v := newVenue(w, 4)
		v.setCable(v.mates[0], 700*time.Millisecond)
		v.work(200 * time.Millisecond)
		v.setCable(v.mates[0], 0)
		for range 30 {
			v.work(100 * time.Millisecond)
			v.expectSlow("after the pause")
		}
	})
}

func TestABoxThatIsItselfSlowCondemnsNobody(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		v := newVenue(w, 2) // so that it is never outvoted
		bad := v.mates[0]
		v.setCable(bad, 100*time.Millisecond)
		for range 100 {
			v.work(100 * time.Millisecond)
			for _, h := range v.all() {
				bad.Probe(h.member.Box)
				if bad.Link(h.member.Box).Slow {
					t.Fatalf("it passes over %s", h.member.Box)
				}
			}
		}
		time.Sleep(time.Hour)
		if !v.mates[1].Link(bad.member.Box).Slow {
			t.Error("its only site-mate has come to take the cable for the distance")
		}
	})
}

func TestOneQuickBoxTakesNoRoleFromBusyOnes(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		v := newVenue(w, 4)
		thief := v.mates[0]
		v.lag(50*time.Millisecond, func(a, b *host) bool { return a != thief && b != thief })
		for _, h := range v.mates[1:] {
			h.current(thief.member.Box).takeStanding(standing{serial: 1, accuses: true})
		}
		v.work(10 * time.Second)
		v.expectSlow("with all but the thief busy")
	})
}

func TestHalfOfASiteKeepsItsRoles(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		v := newVenue(w, 4)
		for _, h := range v.mates[1:] {
			v.setCable(h, 50*time.Millisecond)
		}
		v.work(10 * time.Second)
		if slow := v.mates[0].Stats().Slow; slow > 2 {
			t.Errorf("%d of four are passed over", slow)
		}
	})
}

// pings counts a box's probes, and its answers to them.
func (h *host) pings() (count int64) {
	for _, sent := range h.Stats().Sent {
		if sent.Kind == peer.KindPing {
			count += sent.Messages
		}
	}
	return count
}

func TestABoxOfAnotherSiteThatStragglesTwiceIsPassedOverForAWhileWithNoProbe(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		v := newVenue(w, 1)
		publisher := v.mates[0]
		before := publisher.pings()
		for _, box := range []roster.Box{"other0", "other1", "other0"} {
			publisher.Straggled(box, 1<<20)
			time.Sleep(time.Second)
		}
		if slow, well := publisher.Link("other0"), publisher.Link("other1"); !slow.Slow || slow.Aside || well.Slow {
			t.Errorf("the slow one is %+v, and the other %+v", slow, well)
		}
		time.Sleep(5 * time.Second)
		if publisher.Link("other0").Slow || publisher.pings() != before {
			t.Errorf("after %d probes it is %+v", publisher.pings()-before, publisher.Link("other0"))
		}
	})
}

func TestABoxOfAnotherSiteIsSlowIfItsAnswersAloneKeepComingLate(t *testing.T) {
	for name, c := range map[string]struct {
		late, rounds int
		isSlow       bool
	}{
		"one box":   {late: 1, rounds: 4, isSlow: true},
		"one pause": {late: 1, rounds: 1},
		"every box": {late: 3, rounds: 4},
	} {
		scenario(t, func(t *testing.T, w *world) {
			v := newVenue(w, 1)
			asker := v.mates[0]
			for _, h := range v.others[:c.late] {
				v.setCable(h, 300*time.Millisecond)
			}
			for range c.rounds {
				var calls sync.WaitGroup
				for _, h := range slices.Repeat(v.others, 5) {
					calls.Go(func() { asker.Call(t.Context(), h.member.Box, peer.Message{Kind: peer.KindPing}) })
				}
				calls.Wait()
				time.Sleep(time.Millisecond)
			}
			if link := asker.Link("other0"); link.Slow != c.isSlow {
				t.Errorf("%s: %+v", name, link)
			}
		})
	}
}

func TestTheBudgetShrinksWhenEveryLinkIsLateAndNotWhenSomeAre(t *testing.T) {
	for late, mayGuess := range map[int]bool{2: true, 3: false} {
		scenario(t, func(t *testing.T, w *world) {
			v := newVenue(w, 1)
			asker := v.mates[0]
			for _, h := range v.others[:late] {
				v.setCable(h, 500*time.Millisecond)
			}
			for range 8 {
				var calls sync.WaitGroup
				for _, h := range v.others {
					calls.Go(func() { asker.Call(t.Context(), h.member.Box, peer.Message{Kind: peer.KindPing}) })
				}
				calls.Wait()
			}
			if asker.Budget().Take(budget.Guess, budget.Cost{Messages: 1}) != mayGuess {
				t.Errorf("with %d of three late, may it guess? %v", late, !mayGuess)
			}
		})
	}
}

func TestASiteWhoseBoxesAreAllLateHoldsFewTrials(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		v := newVenue(w, 12)
		v.lag(50*time.Millisecond, func(a, b *host) bool { return true })
		v.work(2 * time.Second)
		before := v.mates[0].pings()
		v.work(10 * time.Second)
		if pings := v.mates[0].pings() - before; pings > 0 {
			t.Errorf("a box sent or answered %d probes in 10 s", pings)
		}
		v.expectSlow("with all late")
	})
}

func TestABoxThatStandsAsideIsPassedOverAndStillAnswers(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		v := newVenue(w, 2)
		leaving := v.mates[0]
		leaving.StandAside(true)
		time.Sleep(11 * time.Millisecond)
		v.expectSlow("half a round trip later", leaving)
		if err := v.others[0].echo(leaving.member.Box); err != nil {
			t.Error(err)
		}

		v.others[0].stop()
		v.others[0] = w.start(v.others[0].credentials, nil)
		time.Sleep(5 * time.Second)
		v.expectSlow("after a peer's restart", leaving)

		leaving.stop()
		v.mates[0] = w.start(leaving.credentials, nil)
		time.Sleep(5 * time.Second)
		v.expectSlow("after its own restart")
	})
}

func TestRelayedMessagesGoRoundGatewaysThatStandAside(t *testing.T) {
	for _, end := range []string{"near", "far"} {
		scenario(t, func(t *testing.T, w *world) {
			s := newTwoSites(w)
			aside := map[string]*host{"near": s.gateway, "far": s.farGateway}[end]
			aside.StandAside(true)
			if end == "far" {
				s.gateway.mu.Lock()
				s.gateway.links[s.holder.member.Box].nextDial = time.Time{}
				s.gateway.mu.Unlock()
			}
			time.Sleep(20 * time.Second)
			venue{world: w}.setCable(aside, time.Second)
			began := time.Now()
			err := s.asker.askBriefly(t.Context(), s.holder.member.Box, false)
			if took := time.Since(began); err != nil || took > 200*time.Millisecond {
				t.Errorf("with the %s gateway aside, a call took %v: %v", end, took, err)
			}
		})
	}
}

func TestABoxThatStallsForSecondsAndRunsBrieflyIsPassedOver(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		v := newVenue(w, 4)
		for range 10 {
			v.setCable(v.mates[0], time.Second)
			v.work(2 * time.Second)
			v.setCable(v.mates[0], 0)
			v.work(300 * time.Millisecond)
		}
		v.expectSlow("after ten stalls", v.mates[0])
	})
}

func TestABoxWhoseDiskHangsIsTriedBySiteMatesThatAskItNothing(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		v := newVenue(w, 4)
		disk := &v.mates[0].cfg.Liveness.Disk
		disk.Test = func() time.Duration {
			<-t.Context().Done()
			return 0
		}
		disk.Delay()
		time.Sleep(3 * time.Second)
		v.expectSlow("with the disk hanging", v.mates[0])
	})
}
