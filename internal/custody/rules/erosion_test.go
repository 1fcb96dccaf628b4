package rules

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"harborline.example/tidewater/internal/roster"
)

// BenchmarkErosion counts the distinct trios that hold 200,000 versions on 4,000 boxes, as moves and
// repairs wear the family down. From that follows the chance that 40 disks lost at once held all of something.
//
//	go test ./internal/custody/rules -run '^$' -bench Erosion -benchtime 1x
func BenchmarkErosion(b *testing.B) {
	members := network(500, 8)
	family := NewFamily(roster.New(members))
	random := rand.New(rand.NewPCG(1, 1))
	anyBox := func() roster.Member { return members[random.IntN(len(members))] }
	move := func(share float64) func([]roster.Member) {
		return func(trio []roster.Member) {
			if to := anyBox(); random.Float64() < share && !slices.Contains(trio, to) {
				trio[random.IntN(FloorBoxes)] = to
			}
		}
	}
	dead := func(m roster.Member) bool { return roster.Score(m.Box, 99)%20 == 0 }
	repair := func(recruit func(s Situation, staying []roster.Member) roster.Member) func([]roster.Member) {
		return func(trio []roster.Member) {
			for i := range trio {
				if dead(trio[i]) {
					s := Situation{Reports: []Report{{Member: trio[i], Stance: Silent}}}
					trio[i] = recruit(s, slices.Delete(slices.Clone(trio), i, i+1))
				}
			}
		}
	}
	for _, c := range []struct {
		name string
		wear func(trio []roster.Member)
	}{
		{"no family", func(trio []roster.Member) { trio[0], trio[1], trio[2] = anyBox(), anyBox(), anyBox() }},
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
			trios, pairs := map[[FloorBoxes]roster.Box]bool{}, map[[2]roster.Box]bool{}
			for seed := range uint64(200_000) {
				trio := family.Choose(Need{Seed: seed, Prospect: func(roster.Member) Prospect { return Prospect{} }})
				c.wear(trio)
				t := slices.Sorted(slices.Values(Boxes(trio)))
				trios[[FloorBoxes]roster.Box(t)] = true
				pairs[[2]roster.Box{t[0], t[1]}], pairs[[2]roster.Box{t[0], t[2]}], pairs[[2]roster.Box{t[1], t[2]}] = true, true, true
			}
			oneTrioLost := 40.0 * 39 * 38 / (4000 * 3999 * 3998)
			b.ReportMetric(float64(len(trios)), "trios")
			b.ReportMetric(2*float64(len(pairs))/float64(len(members)), "fellows/box")
			b.ReportMetric(100*(1-math.Pow(1-oneTrioLost, float64(len(trios)))), "%loss")
		})
	}
}
