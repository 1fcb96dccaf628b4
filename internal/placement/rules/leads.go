package rules

import (
	"math"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// Lead is the box that fetches and keeps the pieces with a key for its site, so that they cross the uplink once and
// take room once. It is found by rendezvous hashing, weighted by the size of the disks, among those that skip allows.
func Lead(site []roster.Member, key object.LeadKey, skip func(roster.Box) bool) (lead roster.Member, ok bool) {
	var (
		best      = -1
		bestScore = uint64(0)
	)
	for i := range site {
		score := roster.Score(site[i].Box, uint64(key))
		// Most sites' disks are alike, and then the logarithms can be spared.
		beats := best < 0 || score > bestScore
		if best >= 0 && site[i].DiskBytes != site[best].DiskBytes {
			beats = draw(score, site[i].DiskBytes) < draw(bestScore, site[best].DiskBytes)
		}
		if beats && (skip == nil || !skip(site[i].Box)) {
			best = i
			bestScore = score
		}
	}
	if best < 0 {
		return lead, false
	}
	return site[best], true
}

// draw is exponentially distributed at a rate of weight, so the least of several falls to each in proportion to that.
func draw(score uint64, weight int64) float64 {
	return -math.Log((float64(score)+1)/(1<<64)) / float64(max(1, weight))
}
