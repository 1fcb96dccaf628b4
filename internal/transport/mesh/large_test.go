package mesh

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// mostSockets is maxConnections, for DefaultWarmBoxes.
const mostSockets = 176

// A city is sites scattered over a plane, 5 to 80 ms apart.
type city struct {
	members []roster.Member
	places  map[roster.Site][2]float64
}

// newCity has mostly stations, a mall in every ten sites, and a stadium in every hundred.
func newCity(boxes int) city {
	random := rand.New(rand.NewPCG(1, 2))
	c := city{places: map[roster.Site][2]float64{}}
	for s := 1; len(c.members) < boxes; s++ {
		site := roster.Site(fmt.Sprint("s", s))
		size := 2 + random.IntN(7)
		if s%100 == 50 {
			size = 50 + random.IntN(101)
		} else if s%10 == 0 {
			size = 8 + random.IntN(13)
		}
		c.places[site] = [2]float64{random.Float64(), random.Float64()}
		for i := range min(size, boxes-len(c.members)) {
			c.members = append(c.members, roster.Member{Box: roster.Box(fmt.Sprint(site, "-", i)), Site: site})
		}
	}
	return c
}

func (c city) rtt(a, b roster.Site) time.Duration {
	if a == b {
		return 2 * time.Millisecond
	}
	p := c.places[a]
	q := c.places[b]
	return time.Duration((5 + 53*math.Hypot(p[0]-q[0], p[1]-q[1])) * float64(time.Millisecond))
}

func (c city) neighbours(of roster.Site) (near []peer.Neighbour) {
	for site := range c.places {
		if site != of {
			near = append(near, peer.Neighbour{Site: site, RTT: c.rtt(of, site)})
		}
	}
	slices.SortFunc(near, func(a, b peer.Neighbour) int { return cmp.Compare(a.RTT, b.RTT) })
	return near
}

func TestPlansInALargeNetworkMostlyChooseEachOtherAndReachNearSites(t *testing.T) {
	sizes := []int{500}
	if os.Getenv("TIDEWATER_LONG") != "" {
		sizes = append(sizes, 4000)
	}
	for _, boxes := range sizes {
		c := newCity(boxes)
		members := roster.New(c.members)
		plans := map[roster.Box][]roster.Box{}
		reaches := map[[2]roster.Site]bool{}
		for _, site := range members.Sites() {
			near := c.neighbours(site)
			for _, self := range members.In(site) {
				plans[self.Box] = plan(self, members, near, DefaultWarmBoxes)
				if len(plans[self.Box]) >= mostSockets {
					t.Fatalf("%s plans %d connections", self.Box, len(plans[self.Box]))
				}
				for _, box := range plans[self.Box] {
					other, _ := members.Lookup(box)
					reaches[[2]roster.Site{site, other.Site}] = true
				}
			}
			for _, n := range near[:nearSites(DefaultWarmBoxes)] {
				if !reaches[[2]roster.Site{site, n.Site}] {
					t.Errorf("no box in %s plans to reach its neighbour %s", site, n.Site)
				}
			}
		}
		mutual := 0
		all := 0
		for self, chosen := range plans {
			for _, other := range chosen {
				all++
				if slices.Contains(plans[other], self) {
					mutual++
				}
			}
		}
		sites := len(members.Sites())
		t.Logf("%d boxes in %d sites: %d%% of choices are mutual, and %d%% of pairs of sites have a warm connection", boxes, sites, 100*mutual/all, 100*len(reaches)/(sites*sites))
		if 100*mutual/all < 75 {
			t.Error("too few are mutual")
		}
	}
}

// This makes some 15,000 real handshakes, so it runs only when asked for.
func TestALargeNetworkSettlesWithinItsBudgetAndThenStopsDialling(t *testing.T) {
	if os.Getenv("TIDEWATER_LONG") == "" {
		t.Skip("set TIDEWATER_LONG=1")
	}
	scenario(t, func(t *testing.T, w *world) {
		c := newCity(260)
		w.oneWay = func(a, b roster.Site) time.Duration { return c.rtt(a, b) / 2 }
		var hosts []*host
		for _, m := range c.members {
			hosts = append(hosts, w.start(w.enrol(m.Box, m.Site), nil))
		}
		began := time.Now()
		w.settle(hosts...)
		t.Logf("settled after %v and %d dials", time.Since(began), w.dials.Load())
		time.Sleep(20 * time.Second)
		dials := w.dials.Load()
		time.Sleep(20 * time.Second)
		if more := w.dials.Load() - dials; more > 0 {
			t.Errorf("%d more dials, after %d", more, dials)
		}
		for _, h := range hosts {
			if n := h.sockets.Load(); n > mostSockets {
				t.Errorf("%s has %d sockets", h.member.Box, n)
			}
			if got, want := h.Neighbours(), c.neighbours(h.member.Site); len(got) != len(want) || got[0].Site != want[0].Site {
				t.Errorf("%s has the neighbours %v, and not %v", h.member.Box, got, want)
			}
		}
		// Calling every box takes the first past its budget.
		for _, m := range c.members {
			if err := hosts[0].echo(m.Box); err != nil {
				t.Error(err)
			}
		}
		time.Sleep(inUseSpan + time.Second)
		if n := hosts[0].sockets.Load(); n != mostSockets {
			t.Errorf("after calling everyone it has %d sockets", n)
		}
	})
}

func TestWithTooManySitesToMeasureABoxStillFindsItsNearest(t *testing.T) {
	if os.Getenv("TIDEWATER_LONG") == "" {
		t.Skip("set TIDEWATER_LONG=1")
	}
	scenario(t, func(t *testing.T, w *world) {
		c := newCity(5000)
		w.oneWay = func(a, b roster.Site) time.Duration { return c.rtt(a, b) / 2 }
		var hosts []*host
		for site := range c.places {
			hosts = append(hosts, w.start(w.enrol(roster.Box(site), site), nil))
		}
		w.settle(hosts...)
		time.Sleep(5 * time.Second)
		missed := 0
		for _, h := range hosts {
			for _, near := range c.neighbours(h.member.Site)[:8] {
				if _, measured := h.RTT(near.Site); !measured {
					missed++
				}
			}
		}
		t.Logf("in %d sites, %d of the boxes' 8 nearest were missed", len(hosts), missed)
		if missed > len(hosts)*8/100 {
			t.Error("that is over one in a hundred")
		}
	})
}

func TestAFullPlanOfSilentBoxesIsTriedInTurn(t *testing.T) {
	const mates = DefaultWarmBoxes - 4
	const lap = (mates + maxRedials) * tick
	scenario(t, func(t *testing.T, w *world) {
		w.start(w.enrol("dark", "nowhere"), nil).cut.Store(true)
		a := w.start(w.enrol("a", "here"), nil)
		members := slices.Clone(w.members.Load().Members())
		for i := range mates {
			members = append(members, roster.Member{Box: roster.Box(fmt.Sprint("mate-", i)), Site: "here", Addr: "dark"})
		}
		w.members.Store(roster.New(members))
		time.Sleep(20 * time.Second)

		began := time.Now()
		before := a.Stats().Dials
		time.Sleep(lap)
		if dials := a.Stats().Dials - before; float64(dials) > 4*lap.Seconds() {
			t.Errorf("%d dials in %v", dials, lap)
		}
		a.mu.Lock()
		defer a.mu.Unlock()
		for _, l := range a.links {
			if l.planned && l.dialledAt.Before(began) {
				t.Errorf("%s has not been tried for %v", l.box, time.Since(l.dialledAt))
			}
		}
	})
}

func TestABoxWhosePlanIsSilentDialsLittleAndSoonHasItAllBack(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		var mates []*host
		for i := range 40 {
			mates = append(mates, w.start(w.enrol(roster.Box(fmt.Sprint("mate-", i)), "here"), nil))
		}
		w.settle(mates...)
		a := mates[0]
		a.cut.Store(true)
		time.Sleep(40 * time.Second)
		before := a.Stats()
		time.Sleep(10 * time.Second)
		if perSecond := (a.Stats().Dials - before.Dials) / 10; perSecond > 4 || before.Warm > 0 {
			t.Errorf("%d dials a second, with %d connections", perSecond, before.Warm)
		}
		a.cut.Store(false)
		time.Sleep(2 * time.Second)
		if after := a.Stats(); after.Warm != len(mates)-1 || after.Suspect > 0 {
			t.Errorf("2 s after the heal it has %d connections and %d suspects", after.Warm, after.Suspect)
		}
	})
}

func TestABoxThatMoreKeepCallingThanItHasRoomForShakesHandsWithEachOnce(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		w.warmBoxes = 4
		leader := w.start(w.enrol("leader", "centre"), nil)
		var callers []*host
		for i := range 3 * maxConnections(w.warmBoxes) {
			callers = append(callers, w.start(w.enrol(roster.Box(fmt.Sprint("caller", i)), roster.Site(fmt.Sprint("site", i))), nil))
		}
		time.Sleep(30 * time.Second)
		round := func() {
			for _, h := range callers {
				if err := h.echo(leader.member.Box); err != nil {
					t.Fatal(err)
				}
			}
		}
		round()
		round()
		before := leader.Stats().Handshakes
		for range 10 {
			round()
		}
		if more := leader.Stats().Handshakes - before; more > 0 {
			t.Errorf("%d more handshakes", more)
		}
		time.Sleep(inUseSpan + time.Second)
		if leader.Stats().Warm > maxConnections(w.warmBoxes) {
			t.Errorf("%d connections are left open", leader.Stats().Warm)
		}
	})
}
