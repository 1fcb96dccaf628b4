package rules

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"harborline.example/tidewater/internal/roster"
)

// A largeNetwork is 4,000 boxes, and what has been published to them.
type largeNetwork struct {
	*Family
	floors map[roster.Box]int64
	random *rand.Rand
}

func newLargeNetwork() largeNetwork {
	var members []roster.Member
	for i := range 4000 {
		members = append(members, roster.Member{Box: roster.Box(fmt.Sprint("b", i)), Site: roster.Site(fmt.Sprint("s", i/8)), DiskBytes: 1 << 30})
	}
	return largeNetwork{Family: NewFamily(roster.New(members)), floors: map[roster.Box]int64{}, random: rand.New(rand.NewPCG(1, 2))}
}

func (l largeNetwork) publish(n Need) []roster.Member {
	n.Seed = l.random.Uint64()
	n.Candidate = func(m roster.Member) Candidate { return Candidate{FloorBytes: l.floors[m.Box]} }
	holders := l.Choose(n)
	for _, m := range holders {
		l.floors[m.Box] += n.Bytes
	}
	return holders
}

// load fills a tenth of the disks, with objects of 1 KB to 8 MB.
func (l largeNetwork) load() {
	for published := int64(0); published < 140e9; {
		bytes := int64(1000 * math.Pow(8000, l.random.Float64()))
		l.publish(Need{Bytes: bytes, Rotation: 1 + uint64(published>>22)})
		published += bytes
	}
}

func TestABusyPublishersNewVersionsAreSpreadOverManyBoxesAndNeedFewHandshakes(t *testing.T) {
	for _, isLoaded := range []bool{false, true} {
		for _, cost := range []func(roster.Site) int{nil, func(roster.Site) int { return 1 }} {
			l := newLargeNetwork()
			if isLoaded {
				l.load()
			}
			const (
				rotations            = 100
				publishesPerRotation = 64
				idleAfter            = 100 // publishes, after which a connection has been closed
			)
			busiest := 0
			handshakes := 0
			lastUsed := map[roster.Box]int{}
			for rotation := range rotations {
				taken := map[roster.Box]int{}
				for i := range publishesPerRotation {
					now := idleAfter + rotation*publishesPerRotation + i
					for _, m := range l.publish(Need{Bytes: 20_000, Rotation: 1<<40 + uint64(rotation), Cost: cost}) {
						taken[m.Box]++
						if now-lastUsed[m.Box] >= idleAfter {
							handshakes++
						}
						lastUsed[m.Box] = now
					}
				}
				busiest += slices.Max(slices.Collect(maps.Values(taken)))
			}
			const publishes = rotations * publishesPerRotation
			t.Logf("loaded %t, ordered %t: the busiest box takes %d%%, and a publish %.2f handshakes", isLoaded, cost != nil, 100*busiest/publishes, float64(handshakes)/publishes)
			if busiest > publishes/4 || handshakes > publishes/10 {
				t.Fail()
			}
		}
	}
}

func TestABulkLoadByWorkingCopysetsFillsNoDiskFarAboveTheRest(t *testing.T) {
	l := newLargeNetwork()
	l.load()
	floors := slices.Sorted(maps.Values(l.floors))
	ratio := float64(floors[len(floors)-1]) / float64(floors[len(floors)/2])
	t.Logf("the fullest has %.2f times the median", ratio)
	if ratio > 1.5 {
		t.Fail()
	}
}
