package rules

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"harborline.example/tidewater/internal/roster"
)

// BenchmarkErosion counts the distinct copysets that hold 200,000 versions on 4,000 boxes, as moves and
// repairs wear the family down. From that follows the chance that 40 disks lost at once held all of something.
//
//	go test ./internal/custody/rules -run '^$' -bench Erosion -benchtime 1x
func BenchmarkErosion(b *testing.B) {
	members := network(500, 8)
	family := NewFamily(roster.New(members))
	random := rand.New(rand.NewPCG(1, 1))
	anyBox := func() roster.Member { return members[random.IntN(len(members))] }
	move := func(share float64) func([]roster.Member) {
		return func(copyset []roster.Member) {
			if to := anyBox(); random.Float64() < share && !slices.Contains(copyset, to) {
				copyset[random.IntN(FloorBoxes)] = to
			}
		}
	}
	dead := func(m roster.Member) bool { return roster.Score(m.Box, 99)%20 == 0 }
	repair := func(recruit func(s Situation, staying []roster.Member) roster.Member) func([]roster.Member) {
		return func(copyset []roster.Member) {
			for i := range copyset {
				if dead(copyset[i]) {
					s := Situation{Reports: []Report{{Member: copyset[i], CopyState: Silent}}}
					copyset[i] = recruit(s, slices.Delete(slices.Clone(copyset), i, i+1))
				}
			}
		}
	}
	for _, c := range []struct {
		name string
		wear func(copyset []roster.Member)
	}{
		{"no family", func(copyset []roster.Member) {
			copyset[0] = anyBox()
			copyset[1] = anyBox()
			copyset[2] = anyBox()
		}},
		{"as published", move(0)},
		{"1% moved", move(0.01)},
		{"10% moved", move(0.1)},
		{"50% moved", move(0.5)},
		{"5% of boxes replaced at random", repair(func(Situation, []roster.Member) roster.Member { return anyBox() })},
		{"5% of boxes replaced by Recruits", repair(func(s Situation, staying []roster.Member) roster.Member {
			return s.Recruits(staying, members, func(m roster.Member) bool { return !dead(m) })[0]
		})},
	} {
		b.Run(c.name, func(b *testing.B) {
			copysets := map[[FloorBoxes]roster.Box]bool{}
			pairs := map[[2]roster.Box]bool{}
			for seed := range uint64(200_000) {
				copyset := family.Choose(Need{Seed: seed, Candidate: func(roster.Member) Candidate { return Candidate{} }})
				c.wear(copyset)
				t := slices.Sorted(slices.Values(Boxes(copyset)))
				copysets[[FloorBoxes]roster.Box(t)] = true
				pairs[[2]roster.Box{t[0], t[1]}] = true
				pairs[[2]roster.Box{t[0], t[2]}] = true
				pairs[[2]roster.Box{t[1], t[2]}] = true
			}
			oneCopysetLost := 40.0 * 39 * 38 / (4000 * 3999 * 3998)
			b.ReportMetric(float64(len(copysets)), "copysets")
			b.ReportMetric(2*float64(len(pairs))/float64(len(members)), "co-holders/box")
			b.ReportMetric(100*(1-math.Pow(1-oneCopysetLost, float64(len(copysets)))), "%loss")
		})
	}
}
