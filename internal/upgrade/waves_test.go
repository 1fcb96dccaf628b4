package upgrade

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/roster"
)

// newView has sites of five boxes. The first box of each of the first five sites is a voter.
func newView(sites int, random *rand.Rand) view {
	v := view{isLongGone: func(roster.Box) bool { return false }}
	for i := range sites * 5 {
		b := diagnosis.Box{Name: roster.Box(fmt.Sprint("b", i)), Site: roster.Site(fmt.Sprint("s", i/5)), Trusted: i%5 == 0 && i < 25}
		b.Health = &diagnosis.Health{Ready: true, Fresh: true, Upgrade: &diagnosis.Upgrade{Arch: "amd64"}}
		v.boxes = append(v.boxes, b)
		if b.Trusted {
			v.voters = append(v.voters, b.Name)
		}
	}
	for id := range 2 * len(v.boxes) {
		set := object.Copyset{ID: object.CopysetID(id), Versions: 1}
		for _, i := range random.Perm(len(v.boxes))[:3] {
			set.Holders = append(set.Holders, v.boxes[i].Name)
		}
		v.copysets = append(v.copysets, set)
	}
	return v
}

func (v view) upgrade(o Order) {
	for _, b := range v.boxes {
		if slices.Contains(o.Wave, b.Name) {
			b.Health.Upgrade.Program = o.Program
		}
	}
}

func TestNoWaveTakesASecondBoxOfASiteACopysetOrTheVotersWhileOthersComeAndGo(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		v := newView(40, random)
		groups := [][]roster.Box{v.voters}
		for site := range slices.Chunk(v.boxes, 5) {
			groups = append(groups, []roster.Box{site[0].Name, site[1].Name, site[2].Name, site[3].Name, site[4].Name})
		}
		for _, set := range v.copysets {
			groups = append(groups, set.Holders)
		}
		o := Order{State: Running, Request: Request{Program: "new", WavePercent: 10}}
		for step := 0; o.State == Running && step < 1000; step++ {
			silent := &v.boxes[random.IntN(len(v.boxes))]
			health := silent.Health
			silent.Health = nil
			o = o.next(v)
			silent.Health = health
			for _, group := range groups {
				changing := slices.DeleteFunc(slices.Clone(group), func(b roster.Box) bool { return !slices.Contains(o.Wave, b) })
				if len(o.Wave) > 20 || len(changing) > 1 || len(changing) == 1 && slices.Contains(group, silent.Name) {
					t.Fatalf("seed %d: with %s silent, wave %v takes too much of %v", seed, silent.Name, o.Wave, group)
				}
			}
			v.upgrade(o)
			if len(o.Wave) == 0 {
				o = o.next(v)
				v.upgrade(o)
			}
		}
		if o.State != Done || o.Upgraded != len(v.boxes) {
			t.Errorf("seed %d: it ended as %+v", seed, o)
		}
	}
}

func TestAnUpgradeNamesTheBoxesThatItLeavesOutAndWaitsForAShortFloor(t *testing.T) {
	v := newView(5, rand.New(rand.NewPCG(1, 0)))
	v.copysets = nil
	v.isLongGone = func(roster.Box) bool { return true }
	v.boxes[1].Health = nil
	v.boxes[2].Health.Upgrade = nil
	v.boxes[3].Health.Upgrade.Arch = "arm64"
	v.boxes[4].Health.BelowFloor = 1
	o := Order{State: Running, Request: Request{Program: "new", Arch: "amd64", WavePercent: 100}}
	run := func() {
		for range 20 {
			o = o.next(v)
			v.upgrade(o)
		}
	}
	run()
	if o.State != Running || !strings.Contains(o.Note, "b4") {
		t.Errorf("with a floor short it is %+v", o)
	}
	v.boxes[4].Health.BelowFloor = 0
	run()
	if o.State != Done || o.Upgraded != 22 || o.Boxes != 25 || !strings.Contains(o.Note, "architecture: b3") || !strings.Contains(o.Note, "--upgrade-key: b2") || !strings.HasSuffix(o.Note, ": b1") {
		t.Errorf("it ended as %+v", o)
	}
}
