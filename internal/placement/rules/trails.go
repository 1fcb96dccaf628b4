package rules

import (
	"slices"
	"time"

	"harborline.example/tidewater/internal/roster"
)

// Between stations a rider may be out of reach for minutes, and then a whole train asks at once: too late to learn from the
// first who arrives. But a viewer who came from the west is likely to go on east. So a range carries where its run came from,
// and each site learns what share of a neighbour's ranges with that trail go on in its own.

const (
	// trailSteps is how many ranges since a run's arrival are told apart.
	trailSteps = 8
	// longestRide is how long a range that has not gone on is remembered.
	longestRide = 5 * time.Minute
	// A trail's record covers its last few dozen ranges, and begins as if priorTrails had led nowhere.
	trailKeeps  = 1 - 1.0/64
	priorTrails = 2
)

// A Trail has a hash of the site that a run of ranges came from, or zero if it began here, above a count of its ranges since. It names no client.
type Trail uint8

func trailFrom(site roster.Site) Trail {
	return Trail(1+roster.Score(site, 0)%(256/trailSteps-1)) * trailSteps
}

func (t Trail) next() Trail { return min(t, t|(trailSteps-1)-1) + 1 }

// follow counts a range that was read at the source, and gives the chance that it will go on here.
func (s *source) follow(trail Trail) (chance float64) {
	past := &s.trails[trail]
	chance = min(1, float64(past.Followed/(past.Given+priorTrails)))
	past.give(trailKeeps)
	return chance
}

// endRide finds where a range's reader was before it went out of reach, if anywhere, and gives the run's new trail.
// A popular range is read all over, so the likeliest is taken.
func (t *Trains) endRide(r Range, now time.Duration) Trail {
	var from *source
	var at int
	var likeliest float64
	for _, s := range t.sources {
		for i := range s.riding {
			ride := &s.riding[i]
			if !ride.precedes(r) {
				continue
			}
			past := s.trails[ride.Trail]
			// Half an arrival lets a trail that has had none yet have its first.
			share := float64((past.Followed + 0.5) / (past.Given + priorTrails))
			if odds := share / float64(now-ride.heard+longestRide/16); odds > likeliest {
				from = s
				at = i
				likeliest = odds
			}
		}
	}
	if from == nil {
		return 0
	}
	from.arrivals++
	from.trails[from.riding[at].Trail].Followed++
	from.riding = slices.Delete(from.riding, at, at+1)
	return trailFrom(from.site)
}
