package mesh

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/transport/budget"
)

// queueAt gives each busy box a queue of a new length ten times a second, which delays all that it sends and receives.
// The box with a bad cable, if any, has that delay too. It returns the boxes that any site-mate has passed over meanwhile.
func (v venue) queueAt(busy []*host, mean, length time.Duration, badCable *host) (passedOver []*host) {
	random := rand.New(rand.NewPCG(1, 1))
	for end := time.Now().Add(length); time.Now().Before(end); {
		queues := map[*host]time.Duration{badCable: 200 * time.Millisecond}
		for _, h := range busy {
			queues[h] += time.Duration(random.ExpFloat64() * float64(mean))
		}
		for _, from := range v.all() {
			for _, to := range v.all() {
				v.lag((queues[from]+queues[to])/2, func(a, b *host) bool { return a == from && b == to })
			}
		}
		v.work(100 * time.Millisecond)
		for _, h := range v.all() {
			findsSlow := func(judge *host) bool { return judge.Link(h.member.Box).Slow }
			if slices.ContainsFunc(v.mates, findsSlow) && !slices.Contains(passedOver, h) {
				passedOver = append(passedOver, h)
			}
		}
	}
	return passedOver
}

func TestEquallyBusySiteMatesAllKeepTheirRoles(t *testing.T) {
	for _, mean := range []time.Duration{15 * time.Millisecond, 50 * time.Millisecond, 150 * time.Millisecond} {
		for _, busy := range []int{3, 4} {
			scenario(t, func(t *testing.T, w *world) {
				v := newVenue(w, 4)
				for _, h := range v.queueAt(v.mates[:busy], mean, time.Minute, nil) {
					t.Errorf("with queues of about %v at %d boxes of four, %s was passed over", mean, busy, h.member.Box)
				}
			})
		}
	}
}

func TestBusySiteMatesAreNotCondemnedByIdleSitesAlone(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		v := newVenue(w, 3)
		v.setCable(v.mates[1], 20*time.Millisecond)
		v.setCable(v.mates[2], 20*time.Millisecond)
		v.work(10 * time.Second)
		v.expectSlow("with two of three equally busy")
	})
}

func TestALoneVerdictOnASiteMateMovesNoRoleUntilItIsUpheld(t *testing.T) {
	for _, lasts := range []bool{false, true} {
		scenario(t, func(t *testing.T, w *world) {
			v := newVenue(w, 4)
			judge := v.mates[0]
			subject := v.mates[1]
			between := func(a, b *host) bool { return a == judge && b == subject || a == subject && b == judge }
			isAccused := func() bool {
				subject.mu.Lock()
				defer subject.mu.Unlock()
				return subject.links[judge.member.Box].current.theirs().accuses
			}
			v.lag(50*time.Millisecond, between)
			for began := time.Now(); !isAccused(); v.work(100 * time.Millisecond) {
				if time.Since(began) > 3*time.Second {
					t.Fatal("there was no verdict")
				}
			}
			if !lasts {
				v.lag(0, between)
			}
			passedOver := false
			for range 20 {
				v.work(100 * time.Millisecond)
				passedOver = passedOver || judge.Link(subject.member.Box).Slow
			}
			if passedOver != lasts {
				t.Errorf("the delay lasts: %v; passed over: %v", lasts, passedOver)
			}
		})
	}
}

func TestOneSiteMatesVerdictHasTheOthersTryTheBox(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		v := newVenue(w, 4)
		v.setCable(v.mates[2], 100*time.Millisecond)
		v.mates[0].Probe(v.mates[2].member.Box)
		time.Sleep(4 * time.Second)
		v.expectSlow("after 4 s", v.mates[2])
	})
}

func TestABadCableIsFoundInABusySite(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		v := newVenue(w, 4)
		v.queueAt(v.mates, 10*time.Millisecond, 10*time.Second, nil)
		v.queueAt(v.mates, 10*time.Millisecond, 3*time.Second, v.mates[2])
		v.expectSlow("after 3 s", v.mates[2])
	})
}

func TestASiteWhoseBoxesAreLateNowAndThenSendsFewProbes(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		const seconds = 30
		v := newVenue(w, 12)
		for i := range 10 * seconds {
			for _, h := range v.mates {
				h.Budget().Earn(budget.Guess, budget.Cost{Messages: 20}) // as its reads would
			}
			v.lag(0, func(a, b *host) bool { return true })
			v.setCable(v.mates[i%len(v.mates)], 30*time.Millisecond)
			v.work(100 * time.Millisecond)
		}
		var pings int64
		for _, h := range v.mates {
			pings += h.pings()
		}
		rate := float64(pings) / seconds / float64(len(v.mates))
		if rate > 4 {
			t.Errorf("a box sent or answered %.1f probes a second", rate)
		}
	})
}
