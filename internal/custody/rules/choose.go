package rules

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"harborline.example/tidewater/internal/roster"
)

const (
	// drawnTrios is how many of the family compete for one version.
	drawnTrios = 64
	// halfFullMsPerMB is the price of a megabyte on three half-full disks, in Reach's milliseconds.
	// It outweighs Reach for a clip and is nothing for a menu, so small objects
	// go where they are quick to read and large ones level the disks.
	halfFullMsPerMB = 50.0
	// sparedMsPerMB is what a megabyte would earn in a site that had all the readers. A floor copy spares its
	// site a fetch, so large objects lean toward large sites, whose caches can also best afford the room.
	sparedMsPerMB = 300.0
	// maxLean times the usual fullness is where a box stops being favoured, or one stadium would serve every cold read.
	maxLean = 2
	// What is published in a site is often read there, and a copy there crosses no uplink. So a trio with a box at
	// home earns homeMs and homeMsPerMB: little, in case one office publishes for all, and only up to maxHomeLean.
	homeMs, homeMsPerMB, maxHomeLean = 2.0, 10.0, 1.1
	// A copy takes memory and a file, however small it is. A box that has crowdedCopies costs crowdedMs, about
	// what the best place gains over the worst. The price goes as the square, so a few thousand cost nothing.
	crowdedCopies, crowdedMs = 25_000, 10.0
)

// A Need is a version that lacks first holders.
type Need struct {
	Bytes int64
	// Home is the publisher's site.
	Home roster.Site
	// Have are the boxes that have taken it already.
	Have []roster.Member
	Seed uint64
	// Prospect says what the publisher believes about a box.
	Prospect func(roster.Member) Prospect
	// Reach is how far readers would be from a trio, in milliseconds. If nil, all are equal.
	Reach func(trio []roster.Member, bytes int64) float64
}

// A Prospect is a belief about a box. Only RuledOut is certain: a box that is believed
// to be dead or full is still asked, when there is no other.
type Prospect struct {
	FloorBytes, FloorCopies int64
	Suspect                 bool
	// RuledOut is set once the box has been asked for this version, and has failed.
	RuledOut bool
}

// Choose returns the boxes that complete n.Have to a floor, or nil if there are none.
// It keeps to the family when it can, and otherwise takes any boxes that will do.
func (f *Family) Choose(n Need) []roster.Member {
	if len(n.Have) == 0 {
		if trio := f.draw(n); trio != nil {
			return trio
		}
	}
	return f.complete(n)
}

func (f *Family) draw(n Need) []roster.Member {
	random := rand.New(rand.NewPCG(n.Seed, 0))
	type candidate struct {
		trio      *Trio
		prospects [FloorBoxes]Prospect
	}
	drawn, usual := make([]candidate, min(drawnTrios, 2*len(f.trios))), 0.0
	for i := range drawn {
		c := &drawn[i]
		c.trio = &f.trios[random.IntN(len(f.trios))]
		for j, m := range c.trio {
			c.prospects[j] = n.Prospect(m)
			usual += n.fullness(m, c.prospects[j]) / float64(FloorBoxes*len(drawn))
		}
	}
	var best []roster.Member
	bestCost := math.Inf(1)
	for _, c := range drawn {
		cost, home := 0.0, false
		for j, m := range c.trio {
			p := c.prospects[j]
			if p.RuledOut || p.Suspect || !n.fits(m, p) {
				cost = math.Inf(1)
			}
			cost += n.price(m, p)
			if n.fullness(m, p) < maxLean*usual {
				cost -= sparedMsPerMB * float64(n.Bytes) / 1e6 * f.shares[m.Site]
			}
			home = home || m.Site == n.Home && n.fullness(m, p) < maxHomeLean*usual
		}
		if home {
			cost -= homeMs + homeMsPerMB*float64(n.Bytes)/1e6
		}
		if cost < bestCost && n.Reach != nil {
			cost += n.Reach(c.trio[:], n.Bytes)
		}
		if cost < bestCost {
			best, bestCost = c.trio[:], cost
		}
	}
	return slices.Clone(best)
}

func (f *Family) complete(n Need) []roster.Member {
	type option struct {
		roster.Member
		Prospect
	}
	options := make([]option, 0, len(f.members))
	for _, m := range f.members {
		if p := n.Prospect(m); !p.RuledOut && (m.DiskBytes == 0 || m.DiskBytes >= n.Bytes) {
			options = append(options, option{m, p})
		}
	}
	holders := slices.Clone(n.Have)
	for len(holders) < FloorBoxes {
		options = slices.DeleteFunc(options, func(o option) bool { return !helps(holders, o.Member) })
		if len(options) == 0 {
			return nil
		}
		holders = append(holders, slices.MinFunc(options, func(a, b option) int {
			return cmp.Or(
				before(!a.Suspect, !b.Suspect),
				before(n.fits(a.Member, a.Prospect), n.fits(b.Member, b.Prospect)),
				before(!shares(holders, a.Member, siteOf), !shares(holders, b.Member, siteOf)),
				cmp.Compare(n.price(a.Member, a.Prospect), n.price(b.Member, b.Prospect)),
				cmp.Compare(roster.Score(a.Box, n.Seed), roster.Score(b.Box, n.Seed)))
		}).Member)
	}
	return holders[len(n.Have):]
}

// A box that has not said how large its disk is, is taken to have room.
func (n Need) fits(m roster.Member, p Prospect) bool {
	return m.DiskBytes == 0 || p.FloorBytes+n.Bytes <= m.DiskBytes
}

// price is one box's share of halfFullMsPerMB, and its crowding. The first rises ever faster as
// the disk fills, because the last free bytes are the ones that demand copies need most.
func (n Need) price(m roster.Member, p Prospect) float64 {
	fullness, crowding := n.fullness(m, p), float64(p.FloorCopies)/crowdedCopies
	return halfFullMsPerMB/FloorBoxes*float64(n.Bytes)/1e6*fullness/max(1-fullness, 0.01) + crowdedMs*crowding*crowding
}

// fullness is the share of a box's disk that its floor would take, with this version.
func (n Need) fullness(m roster.Member, p Prospect) float64 {
	if m.DiskBytes == 0 {
		return 0
	}
	return float64(p.FloorBytes+n.Bytes) / float64(m.DiskBytes)
}
