package rules

import "math/bits"

// News fades with distance. A site ranks the others by round trip into rings, each twice the size of the last.
const (
	firstRingSites = 4
	// CopyRings hear of copies. Beyond them a floor copy is usually as near.
	CopyRings = 3
	// CopySites is how many sites that is.
	CopySites = firstRingSites * (1<<CopyRings - 1)
	// Rings hear of demand: 124 sites.
	Rings = 5
)

// Ring is the ring of the site that has rank others nearer than itself.
func Ring(rank int) int { return bits.Len(uint(rank/firstRingSites+1)) - 1 }
