package rules

import (
	"math"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// Lead is the box that fetches and keeps the pieces with a key for its site, so that they cross the uplink once and
// take room once. It is found by rendezvous hashing, weighted by the size of the disks, among those that skip allows.
func Lead(site []roster.Member, key object.LeadKey, skip func(roster.Box) bool) (lead roster.Member, ok bool) {
	return Contenders{Members: site}.Lead(key, skip)
}

// Contenders are the boxes that may lead. With only Members set they are ready.
type Contenders struct {
	Members []roster.Member
	// hashes is nil, or has each member's. areDisksAlike is set only if that has been checked.
	hashes        []roster.NameHash
	areDisksAlike bool
}

// NewContenders is for boxes whose leads are sought again and again. A search then reads eight bytes of each.
func NewContenders(site []roster.Member) Contenders {
	c := Contenders{Members: site, hashes: make([]roster.NameHash, len(site)), areDisksAlike: true}
	for i, m := range site {
		c.hashes[i] = roster.HashOf(m.Box)
		c.areDisksAlike = c.areDisksAlike && m.DiskBytes == site[0].DiskBytes
	}
	return c
}

// Lead is the function of that name.
func (c Contenders) Lead(key object.LeadKey, skip func(roster.Box) bool) (lead roster.Member, ok bool) {
	var (
		site      = c.Members
		best      = -1
		bestScore = uint64(0)
	)
	for i := range site {
		var hash roster.NameHash
		if c.hashes != nil {
			hash = c.hashes[i]
		} else {
			hash = roster.HashOf(site[i].Box)
		}
		score := hash.Score(uint64(key))
		// Most sites' disks are alike, and then the logarithms can be spared.
		beats := best < 0 || score > bestScore
		if !c.areDisksAlike && best >= 0 && site[i].DiskBytes != site[best].DiskBytes {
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
