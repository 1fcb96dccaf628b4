package generate

import (
	"fmt"
	"math/rand/v2"
)

// Manners are how hard one town's riders are to serve. The seed draws each, so that no rule can be fitted to one value.
type manners struct {
	// stopSeconds is how long a train spends at each site.
	stopSeconds float64
	// playSeconds is the gap between a film's ranges. In life that is 2 to 6 s. It can't shrink
	// as the day does, or it would be less than a round trip.
	playSeconds float64
	// trainViewing is how many times likelier a film is to be played on a train than off one.
	trainViewing float64
	// bounceShare of viewers leave after the first range. After any range, seekShare seek.
	bounceShare float64
	seekShare   float64
	// tileShare of the reads are of a map's tiles.
	tileShare float64
	// Films are cut into ranges of leastRangeBytes to four times that.
	leastRangeBytes float64
	// alignedShare of the films are cut at powers of two, and the others each at its own bit rate.
	alignedShare float64
}

func drawManners(rng *rand.Rand) manners {
	return manners{
		stopSeconds:     between(rng, 2.5, 4.5),
		playSeconds:     between(rng, 0.6, 1.4),
		trainViewing:    between(rng, 2, 6),
		bounceShare:     between(rng, 0.3, 0.5),
		seekShare:       between(rng, 0.12, 0.24),
		tileShare:       between(rng, 0.04, 0.1),
		leastRangeBytes: between(rng, 220_000, 330_000),
		alignedShare:    rng.Float64(),
	}
}

func (m manners) String() string {
	return fmt.Sprintf("trains stop for %.1f s, and their riders play %.1f times as much; a range every %.1f s; %.0f%% of plays are dropped at once, and %.0f%% of ranges end in a seek; %.0f%% of reads are tiles",
		m.stopSeconds, m.trainViewing, m.playSeconds, 100*m.bounceShare, 100*m.seekShare, 100*m.tileShare)
}
