package rules

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A rider who is playing a clip asks for its next range at the next station. Sites tell their neighbours which ranges
// were just read, so a site can see that a range begins where a neighbour's ended: somebody has arrived. Riders come by the
// trainload, so the neighbour's other unfinished ranges are then likely to go on here too. Nobody is identified, and a range
// is forgotten in minutes. What lasts is a few counts for each neighbour.

const (
	// maxSources bounds the sites that are listened to, and maxOpenRanges what is remembered of each.
	maxSources    = 32
	maxOpenRanges = 1024
	// maxNeighbours is how many sites are told of every range: both ways along three lines.
	maxNeighbours = 6
	// A site's arrivals fade over arrivalMemory of the ranges read here, and it is a neighbour while they exceed leastArrivals.
	// So one arrival earns it a trial, and one in every few hundred ranges keeps it.
	arrivalMemory = 512
	leastArrivals = 0.5
	// trialRanges is how many ranges another site is told of when it is tried out.
	trialRanges = 64

	// The gap between one range and the next is averaged over the last few dozen, and taken to be firstGap until then.
	gapWeight = 1.0 / 32
	firstGap  = 2 * time.Second
	// A range is open for openGaps, and its age is told apart in ageSteps.
	openGaps = 3
	ageSteps = 4
	// countedArrivals is how many arrivals each make an open range likelier to follow.
	countedArrivals = 2
	// predictionDecay makes a record of predictions cover its last few hundred.
	predictionDecay = 1 - 1.0/512
	// Each record begins as if so many predictions had been made, at firstChance.
	priorPredictions = 8
	firstChance      = 0.2
)

// A Range is what a client has just read of a version.
type Range struct {
	Version object.Version
	Span    object.Span
	Trail   Trail
}

func (r *Range) precedes(next Range) bool {
	return r.Version == next.Version && r.Span.End() == next.Span.Offset
}

// A Prediction is the chance that a range that was read in another site will go on in this one.
type Prediction struct {
	Range
	Chance float64
}

// An openRange is one whose next has not been read yet.
type openRange struct {
	Range
	heard time.Duration
	// ages has the age step at which each of its predictions was made.
	ages        [countedArrivals]uint8
	predictions uint8
}

// A source is a site whose ranges are heard of.
type source struct {
	site roster.Site
	open []openRange // oldest first
	// riding has those that are no longer open, and have not been seen to go on. trails has what became of its ranges.
	riding []openRange
	trails [256]record
	// arrivals is how many of its ranges have lately gone on here.
	arrivals float64
	// Of the predictions at its ranges, expected should have come true if it were like any other site, and followed did.
	expected float64
	followed float64
}

// Trains is one site's knowledge of the riders who come from its neighbours. It is not safe for concurrent use.
type Trains struct {
	here    source
	sources []*source
	gap     time.Duration
	// records has what became of predictions, by how many arrivals there had been since the range, and by its age.
	records [countedArrivals][ageSteps]record
	// trial is the site that is being tried out, until trialLeft more ranges have been read here.
	trial     roster.Site
	trialLeft int
	// read counts the ranges that were read here.
	read   int
	random *rand.Rand
}

// NewTrains makes a Trains that knows nothing.
func NewTrains(seed uint64) *Trains {
	return &Trains{gap: firstGap, random: rand.New(rand.NewPCG(seed, 2))}
}

// Travels reports whether a read is of the kind that may go on in another site: a segment of something longer.
func Travels(rec object.Record, span object.Span) bool {
	return span.Length < rec.Size && !span.IsShort()
}

// Heard notes a range that was read in another site. It gives the chance of its going on here, or zero if that is too little to pass on.
func (t *Trains) Heard(site roster.Site, r Range, now time.Duration) (chance float64) {
	s := t.source(site)
	s.expire(now, t.gap)
	s.close(r)
	s.add(r, now)
	chance = s.follow(r.Trail)
	if chance < leastStrength {
		return 0
	}
	return chance
}

// Read notes a range that was read in this site, and returns it with its Trail.
// If its reader has just arrived, it predicts the reads of those who came with it.
func (t *Trains) Read(r Range, now time.Duration) (_ Range, predictions []Prediction) {
	r.Trail, predictions = t.trace(r, now)
	t.here.add(r, now)
	return r, predictions
}

// trace finds the range that one goes on from.
func (t *Trains) trace(r Range, now time.Duration) (Trail, []Prediction) {
	t.here.expire(now, t.gap)
	previous, stayed := t.here.close(r)
	t.read++
	t.trialLeft--
	for _, s := range t.sources {
		s.arrivals *= 1 - 1.0/arrivalMemory
		s.expire(now, t.gap)
	}
	if stayed {
		t.gap += time.Duration(float64(now-previous.heard-t.gap) * gapWeight)
		return previous.Trail.next(), nil
	}
	for _, s := range t.sources {
		if previous, arrived := s.close(r); arrived {
			t.credit(s, previous)
			return trailFrom(s.site), t.predict(s, now)
		}
	}
	return t.endRide(r, now), nil
}

// Audience lists the sites to tell of the ranges that are read here. Trains run both ways, so those are the ones that
// riders come from. One more is tried out, from among the nearest: if riders go there, it will begin to tell of its own.
func (t *Trains) Audience(nearest func() []roster.Site) []roster.Site {
	sites := t.neighbours()
	if t.read < arrivalMemory { // a quiet site would take minutes over each trial, so it begins with the nearest
		for _, near := range nearest() {
			if len(sites) < maxNeighbours && !slices.Contains(sites, near) {
				sites = append(sites, near)
			}
		}
	}
	if t.trialLeft <= 0 {
		t.beginTrial(nearest())
	}
	if t.trial != "" && !slices.Contains(sites, t.trial) {
		sites = append(sites, t.trial)
	}
	return sites
}

func (t *Trains) beginTrial(nearest []roster.Site) {
	if len(nearest) == 0 {
		return
	}
	// The square favours the nearest, as railways do.
	share := math.Pow(t.random.Float64(), 2)
	t.trial = nearest[int(share*float64(len(nearest)))]
	t.trialLeft = trialRanges
}

func (t *Trains) neighbours() []roster.Site {
	slices.SortStableFunc(t.sources, func(a, b *source) int { return cmp.Compare(b.arrivals, a.arrivals) })
	var sites []roster.Site
	for _, s := range t.sources[:min(len(t.sources), maxNeighbours)] {
		if s.arrivals >= leastArrivals {
			sites = append(sites, s.site)
		}
	}
	return sites
}

// source finds a site's, or makes one in place of the one that has sent the fewest riders.
func (t *Trains) source(site roster.Site) *source {
	if i := slices.IndexFunc(t.sources, func(s *source) bool { return s.site == site }); i >= 0 {
		return t.sources[i]
	}
	if len(t.sources) < maxSources {
		t.sources = append(t.sources, &source{site: site})
		return t.sources[len(t.sources)-1]
	}
	s := slices.MinFunc(t.sources, func(a, b *source) int { return cmp.Compare(a.arrivals, b.arrivals) })
	*s = source{site: site}
	return s
}

// credit notes that a source's range has gone on here.
func (t *Trains) credit(s *source, r openRange) {
	s.arrivals++
	s.trails[r.Trail].Followed++
	s.followed += float64(r.predictions)
	for n, age := range r.ages[:r.predictions] {
		t.records[n][age].Followed++
	}
}

// predict gives a chance to each open range of a source that somebody has just arrived from.
func (t *Trains) predict(s *source, now time.Duration) (predictions []Prediction) {
	const priorFollowed = priorPredictions * firstChance
	// A stadium has many more open ranges than a halt, and no more of them are on one train.
	likelier := (s.followed + priorFollowed) / (s.expected + priorFollowed)
	for i := range s.open {
		r := &s.open[i]
		if r.predictions == countedArrivals {
			continue
		}
		age := min(ageSteps-1, ageSteps*(now-r.heard)/(openGaps*t.gap+1))
		past := &t.records[r.predictions][age]
		usual := float64(past.Followed+priorFollowed) / float64(past.Given+priorPredictions)
		past.give(predictionDecay)
		s.expected = s.expected*predictionDecay + usual
		s.followed *= predictionDecay
		r.ages[r.predictions] = uint8(age)
		r.predictions++
		if chance := min(1, usual*likelier); chance >= leastStrength {
			predictions = append(predictions, Prediction{Range: r.Range, Chance: chance})
		}
	}
	return predictions
}

func (s *source) add(r Range, now time.Duration) {
	if len(s.open) == maxOpenRanges {
		s.open = s.open[1:]
	}
	s.open = append(s.open, openRange{Range: r, heard: now})
}

// expire takes the ranges that are overdue, by the usual gap between two, to be riding, and forgets those whose ride is over.
func (s *source) expire(now, gap time.Duration) {
	for len(s.open) > 0 && now-s.open[0].heard > openGaps*gap {
		s.riding = append(s.riding, s.open[0])
		s.open = s.open[1:]
	}
	for len(s.riding) > maxOpenRanges || len(s.riding) > 0 && now-s.riding[0].heard > longestRide {
		s.riding = s.riding[1:]
	}
}

// close removes the latest open range that ends where next begins.
func (s *source) close(next Range) (openRange, bool) {
	for i, r := range slices.Backward(s.open) {
		if r.precedes(next) {
			s.open = slices.Delete(s.open, i, i+1)
			return r, true
		}
	}
	return openRange{}, false
}
