package generate

import (
	"fmt"
	"math"
	"math/rand/v2"
)

const (
	insideSiteRTTMs = 2
	minRTTMs        = 5
	maxRTTMs        = 80
	// acrossTownMs is what distance alone costs between the two ends of a line.
	acrossTownMs = 75
	// detourShare of pairs of sites are routed badly, so that a path through a third site is shorter.
	detourShare = 0.06
	hub         = 0 // the site at the centre, where all lines meet
)

type site struct {
	name       string
	kind       string // station, mall, stadium or far
	boxes      int
	line       int     // -1 for the hub
	x, y       float64 // the town is a disc of diameter 1
	accessMs   float64 // what its own connection adds to every round trip
	uplinkMbit float64 // what was bought for it, before demand is known
}

// A town is sites strung along railway lines that cross at the hub.
type town struct {
	sites []site
	lines [][]int // each line's sites, from end to end
	rttMs [][]float64
}

func newTown(rng *rand.Rand, shape string, boxes int, fullSize bool) (*town, error) {
	sites, err := drawSites(rng, shape, boxes, fullSize)
	if err != nil {
		return nil, err
	}
	t := &town{sites: sites}
	t.layLines(rng)
	t.measure(rng, acrossTownMs)
	return t, nil
}

// drawSites shares out the boxes. The hub comes first.
func drawSites(rng *rand.Rand, shape string, boxes int, fullSize bool) ([]site, error) {
	skew := 2.0 // favours the small sites of each kind
	if fullSize {
		skew = 0.6 // puts 4,000 boxes in about 500 sites
	}
	var sites []site
	left := boxes
	// add spends a share of all the boxes on sites of one kind. No site has over a third of them.
	add := func(kind string, share float64, fewest, most int, uplinksMbit ...float64) {
		for budget, i := min(left, int(share*float64(boxes))), 0; budget > 0; i++ {
			n := min(fewest+int(float64(most-fewest+1)*math.Pow(rng.Float64(), skew)), boxes/3, left)
			if i > 0 && n > 2*budget {
				return
			}
			budget -= n
			left -= n
			sites = append(sites, site{kind: kind, boxes: n, uplinkMbit: oneOf(rng, uplinksMbit...)})
		}
	}
	// A real stadium has 50 to 150 boxes, which would swallow a small network.
	stadium := min(50, max(2, boxes/8))
	switch shape {
	case "city":
		add("stadium", 0.14, stadium, min(150, max(stadium*4/3, boxes/25)), 5000)
		add("mall", 0.2, min(8, stadium), min(20, max(2, boxes/10)), 1000, 1000, 2000)
		for left > 0 {
			add("station", 1, 2, min(8, max(2, boxes/20)), 100, 200, 200, 500, 1000)
		}
	case "venues":
		add("stadium", 0.35, stadium, min(150, 2*stadium), 5000)
		add("mall", 0.4, min(8, stadium), min(20, stadium), 1000, 2000)
		for left > 0 {
			add("station", 1, min(5, stadium), min(8, stadium), 200, 500, 1000)
		}
	case "metro":
		add("stadium", 2.5/float64(boxes), 2, 2, 5000)
		for left > 0 {
			add("station", 0.1+1/float64(boxes), 2, 2, 200, 500, 1000)
			add("station", 0.25, 1, 1, 100, 100, 200, 500)
		}
	default:
		return nil, fmt.Errorf("no shape is called %q: choose from %v", shape, Shapes())
	}
	rng.Shuffle(len(sites), func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
	for i := range sites {
		busier := sites[i].kind == "station" && (sites[hub].kind != "station" || sites[i].boxes > sites[hub].boxes)
		if fullSize {
			busier = sites[i].boxes > sites[hub].boxes // where eleven lines meet, one rider in twelve is changing trains
		}
		if busier {
			sites[hub], sites[i] = sites[i], sites[hub]
		}
	}
	sites[hub].uplinkMbit = max(sites[hub].uplinkMbit, 2000)
	counts := map[string]int{}
	for i := range sites {
		counts[sites[i].kind]++
		sites[i].name = fmt.Sprintf("%s%d", sites[i].kind, counts[sites[i].kind])
	}
	return sites, nil
}

// layLines deals the sites out to the two arms of each line. Stops are closer together near the centre.
func (t *town) layLines(rng *rand.Rand) {
	lines := max(1, int(math.Sqrt(float64(len(t.sites)))/2+0.5))
	arms := 2 * lines
	stops := (len(t.sites) - 2 + arms) / arms
	t.lines = make([][]int, lines)
	for l := range t.lines {
		t.lines[l] = []int{hub}
	}
	t.sites[hub].line = -1
	for i := 1; i < len(t.sites); i++ {
		arm := (i - 1) % arms
		stop := (i-1)/arms + 1
		angle := (float64(arm) + between(rng, -0.15, 0.15)) * 2 * math.Pi / float64(arms)
		radius := 0.5 * math.Pow((float64(stop)-0.4*rng.Float64())/float64(stops), 1.3)
		s := &t.sites[i]
		s.line = arm % lines
		s.x = radius * math.Cos(angle)
		s.y = radius * math.Sin(angle)
		if arm < lines {
			t.lines[s.line] = append(t.lines[s.line], i)
		} else {
			t.lines[s.line] = append([]int{i}, t.lines[s.line]...)
		}
	}
}

func (t *town) measure(rng *rand.Rand, acrossMs float64) {
	t.rttMs = make([][]float64, len(t.sites))
	for a := range t.sites {
		t.rttMs[a] = make([]float64, len(t.sites))
		t.sites[a].accessMs = between(rng, 0.5, 3)
		if t.sites[a].kind == "station" && a != hub && rng.Float64() < 0.1 {
			t.sites[a].accessMs = between(rng, 6, 10) // on a radio link
		}
		t.rttMs[a][a] = insideSiteRTTMs
		for b := range a {
			from := t.sites[a]
			to := t.sites[b]
			ms := from.accessMs + to.accessMs + acrossMs*math.Hypot(from.x-to.x, from.y-to.y)*between(rng, 0.9, 1.2)
			if rng.Float64() < detourShare {
				ms += between(rng, 10, 35)
			}
			ms = math.Round(min(maxRTTMs, max(minRTTMs, ms)))
			t.rttMs[a][b] = ms
			t.rttMs[b][a] = ms
		}
	}
}

// fromCentre is 0 at the hub and about 1 at the end of a line.
func (t *town) fromCentre(s int) float64 { return 2 * math.Hypot(t.sites[s].x, t.sites[s].y) }

func (t *town) boxName(s, index int) string { return fmt.Sprintf("%s-%d", t.sites[s].name, index) }

// largest is the site with the most boxes.
func (t *town) largest() int {
	best := 0
	for s := range t.sites {
		if t.sites[s].boxes > t.sites[best].boxes {
			best = s
		}
	}
	return best
}
