package mesh

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/mesh/splice"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

func TestBoxesBehindNATAreReachedByEveryBoxAndNeverDialled(t *testing.T) {
	for _, warmBoxes := range []int{DefaultWarmBoxes, 4} {
		synctest.Test(t, func(t *testing.T) {
			v := newVenues(t, 8, 2, warmBoxes, everySecond)
			for _, h := range v.all {
				site := siteNumber(h.member.Site)
				reach := v.reachOf(h.member.Box)
				hasAll := reach.Hidden && reach.Observed == fmt.Sprint("203.0.113.", site) && reach.NATRelays[1] != ""
				if everySecond(site) && !hasAll || !everySecond(site) && reach != (roster.Reach{}) {
					t.Errorf("%s is listed as %+v", h.member.Box, reach)
				}
			}
			time.Sleep(tick)
			v.mustAllTalk()
			time.Sleep(3 * time.Minute)
			v.mustAllTalk()
			for _, h := range v.all {
				for _, other := range v.all {
					bothHidden := h.hidden.Load() && other.hidden.Load() && h.member.Site != other.member.Site
					if c := h.current(other.member.Box); c != nil && c.spliced != bothHidden {
						t.Errorf("between %s and %s, spliced is %v", h.member.Box, other.member.Box, c.spliced)
					}
					if r := h.routes(other.member.Box)[0]; other.hidden.Load() && h.member.Site != other.member.Site && r.addr != "" {
						t.Errorf("%s would dial %s", h.member.Box, r.addr)
					}
				}
			}
		})
	}
}

func TestARoutedNetworkListsNothingAndHasNoNATRelays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVenues(t, 8, 2, DefaultWarmBoxes, func(int) bool { return false })
		v.box("s3-0").siteCut.Store(true)
		time.Sleep(time.Minute)
		v.box("s3-0").siteCut.Store(false)
		time.Sleep(time.Minute)
		for _, h := range v.all {
			for _, sent := range h.Stats().Sent {
				if sent.Kind >= peer.KindIntroduce && sent.Kind <= peer.KindDialMe {
					t.Errorf("%s sent %d messages of kind %d", h.member.Box, sent.Messages, sent.Kind)
				}
			}
		}
		if entries := v.entries.Load(); entries != 0 {
			t.Errorf("it made %d entries", entries)
		}
	})
}

func TestNATRelaysAreTheNearestBoxesThatCanBeDialledInTwoSites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVenues(t, 9, 2, DefaultWarmBoxes, everySecond)
		time.Sleep(time.Minute)
		for _, h := range v.all {
			if site := siteNumber(h.member.Site); everySecond(site) {
				natRelays := v.reachOf(h.member.Box).NATRelays
				first := siteNumber(v.box(natRelays[0]).member.Site)
				second := siteNumber(v.box(natRelays[1]).member.Site)
				if min(first, second) != site-1 || max(first, second) != site+1 {
					t.Errorf("the NAT relays of %s are %v", h.member.Box, natRelays)
				}
			}
		}
		before := v.entries.Load()
		time.Sleep(10 * time.Minute)
		if more := v.entries.Load() - before; more != 0 {
			t.Errorf("with nothing changed, there were %d more entries", more)
		}
	})
}

func TestASitesRoundTripIsThatOfThePathThroughTheNATRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVenues(t, 5, 1, DefaultWarmBoxes, func(site int) bool { return site >= 2 })
		time.Sleep(time.Minute)
		// s3 and s4 are neighbours, but must go by way of s1.
		if rtt, _ := v.box("s3-0").RTT("s4"); rtt != 5*stepRTT {
			t.Errorf("it is %v, want %v", rtt, 5*stepRTT)
		}
	})
}

func TestAPairOfHiddenBoxesEndsUpOnTheBestOfTheirFourNATRelays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Both NAT relays of s2 and of s3 lie behind them, as seen from s9, but one of its own is on the way.
		v := newVenues(t, 10, 2, DefaultWarmBoxes, func(site int) bool { return site > 1 && site != 8 })
		time.Sleep(2 * time.Minute)
		for _, box := range []roster.Box{"s2-0", "s2-1", "s3-0", "s3-1"} {
			h := v.box(box)
			want := time.Duration(9-siteNumber(h.member.Site)) * stepRTT
			if c := h.current("s9-0"); c.path().RTT != want {
				t.Errorf("%s goes by %s in %v, and could in %v", box, c.natRelay, c.path().RTT, want)
			}
		}
	})
}

func TestLosingBothNATRelaysNeedsNoEntryAndNewOnesAreListedLater(t *testing.T) {
	for _, warmBoxes := range []int{DefaultWarmBoxes, 4} {
		synctest.Test(t, func(t *testing.T) {
			v := newVenues(t, 10, 2, warmBoxes, everySecond)
			time.Sleep(2 * time.Minute)
			before := v.entries.Load()
			lost := v.reachOf("s3-0").NATRelays
			for _, natRelay := range lost {
				v.box(natRelay).stop()
			}
			time.Sleep(5 * time.Second)
			v.mustAllTalk()
			if more := v.entries.Load() - before; more != 0 {
				t.Errorf("it took %d entries", more)
			}
			time.Sleep(3 * time.Minute)
			for _, natRelay := range v.reachOf("s3-0").NATRelays {
				if natRelay == "" || natRelay == lost[0] || natRelay == lost[1] {
					t.Errorf("%v are dead, and %q is listed", lost, natRelay)
				}
			}
		})
	}
}

func TestACutOfSitesBehindNATHealsQuicklyAndWithNoEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVenues(t, 8, 2, DefaultWarmBoxes, everySecond)
		time.Sleep(time.Minute)
		before := v.entries.Load()
		for _, cut := range []bool{true, false} {
			for _, h := range v.all {
				h.siteCut.Store(cut && h.hidden.Load())
				h.Moved() // as traffic would, it shows which connections are dead
			}
			if cut {
				time.Sleep(5 * time.Minute)
			}
		}
		if took := v.box("s1-0").timeToReach("s7-1"); took > 4*time.Second {
			t.Errorf("two hidden boxes met after %v", took)
		}
		time.Sleep(2 * time.Minute)
		v.mustAllTalk()
		if more := v.entries.Load() - before; more != 0 {
			t.Errorf("it took %d entries", more)
		}
	})
}

func TestANATRelayThatDropsWhatItCarriesIsGoneRoundInSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVenues(t, 6, 1, DefaultWarmBoxes, everySecond)
		time.Sleep(time.Minute)
		a := v.box("s1-0")
		v.box(a.current("s5-0").natRelay).swallows.Store(true)
		var lost time.Duration
		for range 120 {
			lost += a.timeToReach("s5-0") - 4*stepRTT
			time.Sleep(time.Second)
		}
		if lost > 7*time.Second {
			t.Errorf("in two minutes, calls were held up for %v", lost)
		}
	})
}

func TestANATRelayThatHoldsUpWhatItCarriesIsLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVenues(t, 6, 1, DefaultWarmBoxes, everySecond)
		time.Sleep(2 * time.Minute)
		a := v.box("s1-0")
		natRelay := v.box(a.current("s5-0").natRelay)
		for range 30 {
			v.mu.Lock()
			for _, p := range v.dialled {
				if p.other.host == natRelay && p.other.ticketed.Load() {
					p.other.mu.Lock()
					p.other.lag = 300 * time.Millisecond
					p.other.mu.Unlock()
				}
			}
			v.mu.Unlock()
			_ = a.echo("s5-0")
			time.Sleep(time.Second)
		}
		if c := a.current("s5-0"); c.natRelay == natRelay.member.Box {
			t.Errorf("it still goes by %s", c.natRelay)
		}
	})
}

func TestEachNewPublicAddressIsListedAndReachedWithinFifteenSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVenues(t, 8, 2, DefaultWarmBoxes, everySecond)
		time.Sleep(time.Minute)
		for change := range 10 {
			public := fmt.Sprint("198.51.100.", 1+change)
			v.natted.Store(roster.Site("s3"), public)
			v.mu.Lock()
			for _, p := range v.dialled {
				if (p.host.member.Site == "s3") != (p.other.host.member.Site == "s3") {
					p.dead.Store(true)
					p.other.dead.Store(true)
				}
			}
			v.mu.Unlock()
			time.Sleep(15 * time.Second)
			if seen := v.reachOf("s3-1").Observed; seen != public {
				t.Fatalf("after a move to %s it is listed at %s", public, seen)
			}
			v.mustAllTalk()
		}
	})
}

func TestNoIdleLaneOutlastsANATsMemoryOfIt(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		w.window = firstWindow
		w.inline = func(*host, roster.Member, peer.Message) {}
		a, b := w.pair(nil)
		(&venues{world: w}).list("a", roster.Reach{Hidden: true}.Pack())
		a.sendChunks(b, peer.Urgent, 1)
		time.Sleep(time.Second)
		opened := a.Stats().Lanes
		time.Sleep(20 * time.Second)
		if left := a.Stats().Lanes; opened == 0 || left > 0 || a.echo("b") != nil {
			t.Errorf("of %d lanes, %d are left", opened, left)
		}
	})
}

func TestABoxWhosePortIsOpenedStopsBeingHidden(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVenues(t, 6, 1, DefaultWarmBoxes, everySecond)
		v.natted.Delete(roster.Site("s3"))
		time.Sleep(time.Minute)
		if reach := v.reachOf("s3-0"); reach != (roster.Reach{}) {
			t.Errorf("it is listed as %+v", reach)
		}
		for _, other := range []roster.Box{"s1-0", "s5-0"} {
			if c := v.box("s3-0").current(other); c == nil || c.spliced {
				t.Errorf("it has no direct connection to %s", other)
			}
		}
	})
}

func TestASiteMatesLocalAddressThatLeadsElsewhereCostsLittle(t *testing.T) {
	for name, local := range map[string]string{"another box": "s0-2", "nowhere": "s1-0"} {
		synctest.Test(t, func(t *testing.T) {
			v := newVenues(t, 2, 3, DefaultWarmBoxes, everySecond)
			v.list("s0-1", roster.Reach{Local: local}.Pack())
			a := v.box("s0-0")
			routes := a.routes("s0-1")
			began := time.Now()
			err := a.connect(t.Context(), "s0-1")
			if took := time.Since(began); len(routes) != 2 || err != nil || took > 2*localHeadStart {
				t.Errorf("%s: by %v it took %v: %v", name, routes, took, err)
			}
		})
	}
}

func TestOneBoxCannotTakeAllOfANATRelaysSplices(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVenues(t, 4, 1, DefaultWarmBoxes, everySecond)
		time.Sleep(time.Minute)
		natRelay := v.box("s2-0")
		before := natRelay.Stats().Splices
		ask := func(from roster.Box) error {
			request := introduction{To: "s3-0", Ticket: splice.NewTicket(), Splice: true}
			_, err := wire.Ask[summonsResult](context.Background(), v.box(from), "s2-0", peer.KindIntroduce, peer.Urgent, request)
			return err
		}
		for range 3 * maxSplicesPerAsker {
			go ask("s0-0")
			time.Sleep(time.Millisecond)
		}
		if taken := natRelay.Stats().Splices - before; taken != maxSplicesPerAsker {
			t.Errorf("it took %d", taken)
		}
		if err := ask("s1-0"); err != nil {
			t.Errorf("another box was refused: %v", err)
		}
		time.Sleep(2 * handshakeTimeout)
		if left := natRelay.Stats().Splices - before; left != 0 {
			t.Errorf("%d that nobody used are still held", left)
		}
	})
}

func TestThePlansOfFourThousandHiddenBoxesFitTheirFewNATRelays(t *testing.T) {
	const natRelays = 10
	c := newCity(4000)
	for i := range c.members[natRelays:] {
		c.members[natRelays+i].Reach = roster.Reach{Hidden: true}.Pack()
	}
	members := roster.New(c.members)
	self := c.members[len(c.members)/2]
	spliced := 0
	for _, box := range plan(self, members, c.neighbours(self.Site), DefaultWarmBoxes) {
		if other, _ := members.Lookup(box); other.Hidden() && other.Site != self.Site {
			spliced++
		}
	}
	if all := spliced * len(c.members); spliced == 0 || all > natRelays*maxSplices/2 {
		t.Errorf("one plans %d splices, which for all comes to %d", spliced, all)
	}
}
