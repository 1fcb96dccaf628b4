package rules

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"harborline.example/tidewater/internal/roster"
)

// A town is boxes, and the versions on them. Its disks are sized so that the floor is a third of them all.
type town struct {
	members []roster.Member
	sizes   []int64
	holders [][]roster.Member
	floor   map[roster.Box]int64
}

// newTown makes sites of so many boxes, whose disks are in the proportions that weight gives.
func newTown(sites, boxes, versions int, weight func(site int, random *rand.Rand) float64) *town {
	t := &town{members: network(sites, boxes), floor: map[roster.Box]int64{}}
	random := rand.New(rand.NewPCG(1, 1))
	var bytes, weights float64
	for range versions { // menus to clips
		t.sizes = append(t.sizes, int64(min(50e6, 100e3*math.Exp(2*random.NormFloat64()))))
		bytes += float64(t.sizes[len(t.sizes)-1])
	}
	for i := range t.members {
		t.members[i].DiskBytes = int64(1e6 * weight(i/boxes, random))
		weights += float64(t.members[i].DiskBytes)
	}
	for i := range t.members {
		t.members[i].DiskBytes = int64(float64(t.members[i].DiskBytes) / weights * bytes * FloorBoxes * 3)
	}
	return t
}

func alike(int, *rand.Rand) float64           { return 1 }
func patchy(_ int, random *rand.Rand) float64 { return math.Pow(100, random.Float64()) }
func depots(n int) func(int, *rand.Rand) float64 {
	return func(site int, _ *rand.Rand) float64 {
		if site < n {
			return 100
		}
		return 1
	}
}

// publish places every version, all from one office.
func (t *town) publish(choose func(Need) []roster.Member) {
	need := Need{Home: t.members[len(t.members)-1].Site, Candidate: func(m roster.Member) Candidate { return Candidate{FloorBytes: t.floor[m.Box]} }}
	for i, size := range t.sizes {
		need.Bytes = size
		need.Seed = uint64(i)
		t.holders = append(t.holders, choose(need))
		for _, m := range t.holders[i] {
			t.floor[m.Box] += size
		}
	}
}

// fills are the percent of each disk that the floor takes, in order.
func (t *town) fills() (fills []float64) {
	for _, m := range t.members {
		fills = append(fills, 100*float64(t.floor[m.Box])/float64(m.DiskBytes))
	}
	slices.Sort(fills)
	return fills
}

func (t *town) copysets() int {
	distinct := map[uint64]bool{}
	for _, copyset := range t.holders {
		distinct[keyOf(copyset)] = true
	}
	return len(distinct)
}

func TestTheFloorFillsLargeDisksAlikeAndSparesSmallOnesInFewCopysets(t *testing.T) {
	for name, weight := range map[string]func(int, *rand.Rand) float64{"alike": alike, "patchy": patchy, "three depots": depots(3), "two depots": depots(2)} {
		town := newTown(20, 2, 10_000, weight)
		town.publish(NewFamily(roster.New(town.members)).Choose)
		var mean int64
		for _, m := range town.members {
			mean += m.DiskBytes / int64(len(town.members))
		}
		for _, m := range town.members { // an even share is a third
			fill := 100 * town.floor[m.Box] / m.DiskBytes
			if fill == 0 || fill > 42 || m.DiskBytes >= mean/2 && fill < 20 || m.DiskBytes < mean/5 && fill > 10 {
				t.Errorf("%s: a disk of %.2f times the mean is %d%% full", name, float64(m.DiskBytes)/float64(mean), fill)
			}
		}
		if town.copysets() > 4*len(town.members) {
			t.Errorf("%s: %d boxes have %d copysets", name, len(town.members), town.copysets())
		}
		if moved := town.balance(); moved > mean/20 {
			t.Errorf("%s: %d bytes were then moved, though no box had joined", name, moved)
		}
	}
}

func TestSmallObjectsDoNotAllGoToTheEmptiestCopyset(t *testing.T) {
	town := newTown(10, 2, 2000, alike)
	town.sizes = append(town.sizes, slices.Repeat([]int64{1000}, 2000)...)
	town.publish(NewFamily(roster.New(town.members)).Choose)
	town.holders = town.holders[2000:]
	if town.copysets() < 5 {
		t.Errorf("2,000 small objects went to %d copysets", town.copysets())
	}
}

// BenchmarkFill shows how evenly the floor fills disks of many sizes, and in how many copysets, against rivals.
//
//	go test ./internal/custody/rules -run '^$' -bench Fill -benchtime 1x
func BenchmarkFill(b *testing.B) {
	for _, shape := range shapes() {
		for _, rival := range slices.Sorted(maps.Keys(rivals())) {
			b.Run(shape.name+"/"+rival, func(b *testing.B) {
				t := shape.build()
				t.publish(rivals()[rival](t.members))
				t.report(b)
			})
		}
	}
}

func (t *town) report(b *testing.B) {
	fills := t.fills()
	b.ReportMetric(fills[len(fills)/20], "%p5")
	b.ReportMetric(fills[len(fills)/2], "%p50")
	b.ReportMetric(fills[len(fills)-1], "%top")
	b.ReportMetric(float64(t.copysets()), "copysets")
	b.ReportMetric(0, "ns/op")
}

type shape struct {
	name  string
	build func() *town
}

func shapes() []shape {
	return []shape{
		{"400 alike", func() *town { return newTown(100, 4, 100_000, alike) }},
		{"400 patchy", func() *town { return newTown(100, 4, 100_000, patchy) }},
		{"60 with 3 depots", func() *town { return newTown(30, 2, 20_000, depots(3)) }},
		{"60 with 2 depots", func() *town { return newTown(30, 2, 20_000, depots(2)) }},
	}
}

func rivals() map[string]func([]roster.Member) func(Need) []roster.Member {
	return map[string]func([]roster.Member) func(Need) []roster.Member{
		"chosen": func(members []roster.Member) func(Need) []roster.Member { return NewFamily(roster.New(members)).Choose },
		"blind to fill": func(members []roster.Member) func(Need) []roster.Member {
			copysets := NewFamily(roster.New(members)).copysets
			return func(n Need) []roster.Member { return copysets[roster.Score("", n.Seed)%uint64(len(copysets))][:] }
		},
		"unweighted ring": func(members []roster.Member) func(Need) []roster.Member {
			f := NewFamily(roster.New(members))
			even := slices.Clone(members)
			for i := range even {
				even[i].DiskBytes = 1
			}
			f.copysets = NewFamily(roster.New(even)).copysets
			for i := range f.copysets {
				for j, m := range f.copysets[i] {
					f.copysets[i][j] = members[slices.Index(even, m)]
				}
			}
			return f.Choose
		},
		"no family": func(members []roster.Member) func(Need) []roster.Member {
			return NewFamily(roster.New(members)).complete
		},
	}
}

// balance has every box hand copies on, as package repair would, until none can. It returns the bytes moved.
func (t *town) balance() (moved int64) {
	family := NewFamily(roster.New(t.members))
	recipients := map[uint64][]roster.Member{}
	order := rand.New(rand.NewPCG(1, 1)).Perm(len(t.holders))
	for was := int64(-1); was != moved; {
		was = moved
		slices.SortFunc(order, func(a, b int) int { return cmp.Compare(keyOf(t.holders[a]), keyOf(t.holders[b])) }) // a copyset at a time
		for _, v := range order {
			copyset := t.holders[v]
			for i, giver := range copyset {
				key := keyOf(copyset) + roster.Score(giver.Box, 1)
				if _, known := recipients[key]; !known {
					recipients[key] = family.Recipients(giver.Box, slices.Delete(slices.Clone(copyset), i, i+1))
				}
				for _, recipient := range recipients[key] {
					ceiling := family.CeilingAt(recipient, giver, Ceiling(t.floor[giver.Box], giver.DiskBytes))
					if size := t.sizes[v]; t.floor[recipient.Box]+size <= recipient.DiskBytes/100*int64(ceiling) {
						copyset[i] = recipient
						moved += size
						t.floor[giver.Box] -= size
						t.floor[recipient.Box] += size
						break
					}
				}
			}
		}
	}
	return moved
}

// BenchmarkGrowth publishes everything before some of the boxes have joined, and then lets the disks even out.
//
//	go test ./internal/custody/rules -run '^$' -bench Growth -benchtime 1x
func BenchmarkGrowth(b *testing.B) {
	for _, shape := range shapes()[:3] {
		for _, oneIn := range []int{math.MaxInt, 20, 2} {
			b.Run(fmt.Sprint(shape.name, "/", 100/oneIn, "% join"), func(b *testing.B) {
				t := shape.build()
				var early []roster.Member
				for i, m := range t.members {
					if i%oneIn != oneIn-1 {
						early = append(early, m)
					}
				}
				t.publish(NewFamily(roster.New(early)).Choose)
				moved := t.balance()
				all := int64(0)
				for _, bytes := range t.floor {
					all += bytes
				}
				t.report(b)
				b.ReportMetric(t.fills()[0], "%least")
				b.ReportMetric(100*float64(moved)/float64(all), "%moved")
			})
		}
	}
}
