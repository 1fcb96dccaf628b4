package rules

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
)

func testScales() Scales { return Scales{Idle: 80 * time.Second} } // a half-life of 10 s

func read(times int, bytes int64, at time.Duration) *Demand {
	var d Demand
	for range times {
		d.Add(Use{Side: FromClient, Starts: 1}, bytes, at, testScales())
	}
	return &d
}

func TestHotObjectsGoOnEveryBoxAndWarmOnesOnceInASite(t *testing.T) {
	const bytes = 50_000
	mate, abroad := Trip{Delay: 2 * time.Millisecond}, Trip{Delay: 20 * time.Millisecond, Uplink: true}
	for _, c := range []struct {
		reads int
		trip  Trip
		want  bool
	}{{1, abroad, true}, {1, mate, false}, {2, mate, true}} {
		worth := read(c.reads, bytes, 0).Worth(c.trip, bytes, 0, testScales())
		if got := ShouldClone(worth, 0); got != c.want {
			t.Errorf("%d reads that spare %+v: clone is %v", c.reads, c.trip, got)
		}
	}
}

func TestACopyJustClonedIsFarFromDissolving(t *testing.T) {
	const bytes = 50_000
	d, mate := read(2, bytes, 0), Trip{Delay: 2 * time.Millisecond}
	for at, want := range map[time.Duration]Parting{30 * time.Second: Stays, 60 * time.Second: Worthless, 71 * time.Second: Idle} {
		if got := d.Review(mate, bytes, at, testScales()); got != want {
			t.Errorf("after %v: %v, want %v", at, got, want)
		}
	}
}

func TestMigrationNeedsAClearLastingMajorityThatPays(t *testing.T) {
	for name, c := range map[string]struct {
		rates map[roster.Site]float64
		bytes int64
		want  roster.Box
	}{
		"one far crowd":              {map[roster.Site]float64{"far": 5}, 1e6, "far"},
		"a crowd and a straggler":    {map[roster.Site]float64{"far": 5, "other": 1}, 1e6, "far"},
		"two crowds":                 {map[roster.Site]float64{"far": 5, "other": 4}, 1e6, ""},
		"the incumbent has a bonus":  {map[roster.Site]float64{"far": 5, "home": 2}, 1e6, ""},
		"too few reads for the size": {map[roster.Site]float64{"far": 0.2}, 250e6, ""},
	} {
		var contest Contest
		var to roster.Box
		for now := time.Duration(0); now <= 90*time.Second && to == ""; now += 10 * time.Second {
			for site, rate := range c.rates {
				contest.Add(Claim{roster.Member{Box: roster.Box(site), Site: site}, rate, 30 * time.Millisecond, now})
			}
			if to, _ = contest.Judge("home", c.bytes, now, testScales()); to != "" && now < testScales().Idle {
				t.Errorf("%s: moved after only %v", name, now)
			}
		}
		if to != c.want {
			t.Errorf("%s: moved to %q, want %q", name, to, c.want)
		}
	}
}

func TestOnePriceKeepsWasteToItsShareAndSpendsItWhereItSavesMost(t *testing.T) {
	var far, central Allowance
	var fetched float64
	pulled := map[*Allowance]float64{}
	for range 2000 {
		for _, box := range []struct {
			own, other *Allowance
			best       float64
		}{{&far, &central, 4e-3}, {&central, &far, 4e-4}} {
			box.own.Served(5e6)
			box.own.Fetched(1e6)
			fetched += 1e6
			box.own.Settle(box.other.Books())
			for yield := box.best; box.own.Spend(Pull{Bytes: 10_000, Yield: yield}); yield *= 0.9 {
				pulled[box.own] += 10_000
			}
		}
	}
	if share := (pulled[&far] + pulled[&central]) / fetched; share > 1.25*wasteShare || share < wasteShare/2 {
		t.Errorf("pulled %.3f of what reads fetched", share)
	}
	if pulled[&far] < 5*pulled[&central] {
		t.Errorf("the far box pulled %.0f bytes and the central one %.0f", pulled[&far], pulled[&central])
	}
}

func TestAColdNetworkFillsAtOnceButACalmSpellIsNotSavedUp(t *testing.T) {
	var a Allowance
	// pulled plays some seconds in which waste is no limit, and returns the share of served bytes that was pulled.
	pulled := func(seconds int, best float64) (share float64) {
		for range seconds {
			a.Served(5e6)
			a.Spared(2e6)
			a.Settle(Books{})
			for yield := best; a.Spend(Pull{Bytes: 10_000, Yield: yield}); yield *= 0.95 {
				share += 10_000 / (5e6 * float64(seconds))
			}
		}
		return share
	}
	if share := pulled(15, 4e-3); share < 2*aheadShare {
		t.Errorf("a cold box pulled only %.3f of what it served", share)
	}
	pulled(600, 0)
	if share := pulled(60, 4e-3); share > 1.4*aheadShare || share < aheadShare/2 {
		t.Errorf("after ten calm minutes it pulled %.3f", share)
	}
}

func TestADiskThatTheFloorHasCrowdedPaysForItsRepeatsByPullingLess(t *testing.T) {
	price := func(floorShare float64) (price float64) {
		var a Allowance
		for range 60 {
			a.Served(5e6)
			a.Fetched(2e6)
			a.Refetched(2e5, floorShare)
			price = a.Settle(Books{})
		}
		return price
	}
	if roomy, crowded := price(0.02), price(0.6); roomy > parPrice || crowded != mostWastePrice {
		t.Errorf("the price is %g with little floor, and %g with much", roomy, crowded)
	}
}

func TestASupersededVersionIsOutbidButStaysWhereThereIsRoom(t *testing.T) {
	s, trip := Scales{Idle: DefaultIdle}, Trip{Delay: 20 * time.Millisecond, Uplink: true}
	var old, other Demand
	for range 8 {
		old.Add(Use{Starts: 1}, 50_000, time.Second, s)
	}
	other.Add(Use{Starts: 1}, 50_000, time.Second, s)
	old.Supersede()
	if old.Worth(trip, 50_000, time.Minute, s) >= other.Worth(trip, 50_000, time.Minute, s) || old.Review(trip, 50_000, time.Minute, s) != Stays {
		t.Error("it should be the poorer of the two, and still pay the least rent")
	}
}

func TestADoubtfulShortcutIsTakenOnlyForFewBytesFromFarAway(t *testing.T) {
	const hop, near, far = 2 * time.Millisecond, 6 * time.Millisecond, 30 * time.Millisecond
	for _, c := range []struct {
		trip     time.Duration
		bytes    int64
		mistaken float64
		want     bool
	}{{far, 5_000, 0.5, true}, {near, 5_000, 0.5, false}, {far, 250_000, 0.5, false}, {far, 250_000, 0.03, true}} {
		if ShouldShortcut(c.trip, hop, c.bytes, c.mistaken) != c.want {
			t.Errorf("%+v", c)
		}
	}
}

func TestASpreadFloorIsNearerThanAHuddledOne(t *testing.T) {
	sites := []roster.Site{"a", "b", "c", "d", "e", "f", "g", "h", "i"}
	var views []Viewpoint
	for i := range sites {
		view := Viewpoint{Weight: 1, RTT: map[roster.Site]time.Duration{}}
		for j, site := range sites {
			view.RTT[site] = (time.Duration(i-j) * 8 * time.Millisecond).Abs()
		}
		views = append(views, view)
	}
	spread := Reach([]roster.Member{{Site: "b"}, {Site: "e"}, {Site: "h"}}, views)
	huddled := Reach([]roster.Member{{Site: "d"}, {Site: "e"}, {Site: "f"}}, views)
	if spread >= 8*time.Millisecond || huddled <= 2*spread {
		t.Errorf("spread %v, huddled %v", spread, huddled)
	}
}

func TestRingsDouble(t *testing.T) {
	for rank, want := range map[int]int{0: 0, 3: 0, 4: 1, 11: 1, 12: 2, CopySites - 1: CopyRings - 1, CopySites: CopyRings, 123: 4, 124: Rings} {
		if got := Ring(rank); got != want {
			t.Errorf("the site ranked %d is in ring %d, want %d", rank, got, want)
		}
	}
}
