package generate

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"
)

// The timetable runs some thirty times faster than life, so that a run of two minutes holds an hour of travel.
const (
	hopSeconds     = 4.0
	headwaySeconds = 10.0
	// lingerSeconds is the mean stay at the end of a trip.
	lingerSeconds = 25.0
	// headStartSeconds of travel come before the clock starts, so that trains are already full.
	headStartSeconds = 60.0

	partiesPerBox  = 10
	ridersPerParty = 75 // 3 million riders on 4,000 boxes
)

// A party is riders who travel together and follow the same topic.
type party struct {
	line  int
	topic int
	since []float64 // it is at sites[i] from since[i] seconds
	sites []int
}

// where gives the party's site at time t, and the site that it will be at next.
func (p *party) where(t float64) (now, next int) {
	i := max(0, sort.SearchFloat64s(p.since, t)-1)
	return p.sites[i], p.sites[min(i+1, len(p.sites)-1)]
}

// nextAt is when, from t on, the party first comes to one of some sites.
func (p *party) nextAt(sites []bool, t float64) float64 {
	for i := sort.SearchFloat64s(p.since, t); i < len(p.since); i++ {
		if sites[p.sites[i]] {
			return p.since[i]
		}
	}
	return math.Inf(1)
}

// An attraction is how strongly a site draws riders at a time, for its size.
type attraction func(site int, t float64) float64

// travel plans every party's trips until end.
func travel(rng *rand.Rand, town *town, boxes, topics int, end float64, pull attraction) []party {
	bySize := weigh(len(town.sites), func(s int) float64 { return float64(town.sites[s].boxes) })
	byTopic := zipf(topics, 0.5)
	parties := make([]party, boxes*partiesPerBox)
	for i := range parties {
		p := &parties[i]
		at := bySize.draw(rng)
		t := -headStartSeconds
		p.line = town.sites[at].line
		if at == hub {
			p.line = rng.IntN(len(town.lines))
		}
		// Each line's riders rank the topics differently.
		p.topic = (byTopic.draw(rng) + p.line*topics/len(town.lines)) % topics
		p.since = []float64{t}
		p.sites = []int{at}
		for t += rng.ExpFloat64() * lingerSeconds; t < end; t += rng.ExpFloat64() * lingerSeconds {
			to := weigh(len(town.sites), func(s int) float64 {
				w := float64(town.sites[s].boxes) * pull(s, t)
				if s != hub && town.sites[s].line != p.line {
					w /= float64(len(town.lines)) // most riders keep to their own line
				}
				return w
			}).draw(rng)
			if at != hub && to != hub && town.sites[at].line != town.sites[to].line {
				t = p.ride(town, t, at, hub)
				at = hub
			}
			t = p.ride(town, t, at, to)
			at = to
		}
	}
	return parties
}

// ride takes the next train between two sites of one line, and returns the time of arrival.
func (p *party) ride(town *town, t float64, from, to int) float64 {
	if from == to {
		return t
	}
	l := max(town.sites[from].line, town.sites[to].line)
	stops := town.lines[l]
	if slices.Index(stops, from) > slices.Index(stops, to) {
		stops = slices.Clone(stops)
		slices.Reverse(stops)
	}
	first := slices.Index(stops, from)
	last := slices.Index(stops, to)
	// Long lines run faster, or a party would spend the whole run on one trip.
	hop := hopSeconds * min(1, 12/float64(len(stops)))
	offset := float64(first)*hop + habit(l, stops[0])*headwaySeconds
	t = offset + math.Ceil((t-offset)/headwaySeconds)*headwaySeconds
	for _, s := range stops[first+1 : last+1] {
		t += hop
		p.since = append(p.since, t)
		p.sites = append(p.sites, s)
	}
	return t
}
