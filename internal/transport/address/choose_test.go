package address

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
)

func chooseAmong(self roster.Box, members []roster.Member, ms map[roster.Site]float64, declines roster.Box, present ...roster.Box) [2]roster.Box {
	rtt := func(site roster.Site) (time.Duration, bool) {
		return time.Duration(ms[site] * float64(time.Millisecond)), ms[site] > 0
	}
	listed := roster.New(members).WithVenues(map[roster.Site]roster.Venue{"metered": {Metered: true}})
	return choose(candidates(self, listed, present, rtt, func(roster.Box) bool { return true }), func(box roster.Box) bool { return box != declines })
}

func TestNATRelaysAreNearWillingAndApartAndAreKeptUnlessAnotherIsClearlyNearer(t *testing.T) {
	members := []roster.Member{
		{Box: "hidden", Site: "hidden", Reach: roster.Reach{Hidden: true}.Pack()},
		{Box: "metered", Site: "metered"},
		{Box: "draining", Site: "a", Draining: true},
		{Box: "a", Site: "a"}, {Box: "b", Site: "b"}, {Box: "c", Site: "c"}, {Box: "far", Site: "far"},
	}
	ms := map[roster.Site]float64{"hidden": 1, "metered": 1, "a": 10, "b": 11, "c": 14, "far": 60}
	for _, c := range []struct {
		declines roster.Box
		present  []roster.Box
		want     [2]roster.Box
	}{
		{want: [2]roster.Box{"a", "b"}},
		{declines: "a", want: [2]roster.Box{"b", "c"}},
		{present: []roster.Box{"b", "c"}, want: [2]roster.Box{"b", "c"}},
		{present: []roster.Box{"b", "a"}, want: [2]roster.Box{"b", "a"}},
		{present: []roster.Box{"c", "far"}, want: [2]roster.Box{"c", "a"}},
		{present: []roster.Box{"metered", "revoked"}, want: [2]roster.Box{"a", "b"}},
	} {
		if got := chooseAmong("self", members, ms, c.declines, c.present...); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestHiddenBoxesSpreadOverTheBoxesOfTheirNearestSite(t *testing.T) {
	var members []roster.Member
	for i := range 8 {
		members = append(members, roster.Member{Box: roster.Box(fmt.Sprint("hub-", i)), Site: "hub"})
	}
	wards := map[roster.Box]int{}
	for i := range 400 {
		for _, natRelay := range chooseAmong(roster.Box(fmt.Sprint("venue-", i)), members, map[roster.Site]float64{"hub": 5}, "") {
			wards[natRelay]++
		}
	}
	for _, m := range members {
		if n := wards[m.Box]; n < 70 || n > 130 {
			t.Errorf("%s has %d wards, and its share is 100", m.Box, n)
		}
	}
}

func TestABoxBehindAThinOrMeteredUplinkIsTheLastChoiceOfNATRelay(t *testing.T) {
	members := roster.New([]roster.Member{
		{Box: "metered", Site: "metered", Trusted: true}, {Box: "thin", Site: "thin"}, {Box: "a", Site: "a"}, {Box: "b", Site: "b"},
	}).WithVenues(map[roster.Site]roster.Venue{"metered": {Metered: true}, "thin": {UplinkMbit: 1}, "b": {UplinkMbit: 100}})
	rtt := func(site roster.Site) (time.Duration, bool) {
		return map[roster.Site]time.Duration{"metered": 1, "thin": 2, "a": 30, "b": 40}[site] * time.Millisecond, true
	}
	for i := range 20 {
		ward := roster.Box(fmt.Sprint("venue-", i))
		chosen := candidates(ward, members, []roster.Box{"metered", "a"}, rtt, func(roster.Box) bool { return true })
		for _, natRelays := range [][]roster.Member{chosen, members.NATRelays(ward, [2]roster.Box{})} {
			if len(natRelays) != 4 || natRelays[2].Box != "thin" || natRelays[3].Box != "metered" {
				t.Fatalf("%s would try %v", ward, natRelays)
			}
		}
	}
}
