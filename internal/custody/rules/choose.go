package rules

import (
	"cmp"
	"iter"
	"math"
	"math/rand/v2"
	"slices"

	"harborline.example/tidewater/internal/roster"
)

const (
	// drawnCopysets is how many of the family compete for one version.
	drawnCopysets = 32
	// Among more than warmBoxes, most holders would need a handshake. So a publisher keeps to workingCopysets at a time.
	warmBoxes       = 64
	workingCopysets = 8
	// Each of those is the best of workingChoices. They take equal turns, since new versions are the ones that most sites fetch.
	workingChoices = 4
	// A box is neither short nor overloaded by what it takes while it is in a working copyset: workingBytes, or workingShare of a small disk.
	// Otherwise each publish would make another choice the best, and need its handshakes.
	workingBytes = 4 << 20
	workingShare = 1.0 / 32
	// drawnBoxes is how many compete to stand in for a holder. That is asked most often when the publisher is overloaded,
	// so it must cost no more than the first choice did, however large the network.
	drawnBoxes = FloorBoxes * drawnCopysets
	// Within leeway of its part, a box's floor is left to chance. Otherwise every small object would go to whichever
	// three boxes were emptiest. Either way, it is less than the gap at which copies are moved.
	leeway = 0.07
	// slowPrice is how much further over its part a box that is half full may go, so that a slow one can be avoided.
	slowPrice = 0.25
)

// A Need is a version that lacks first holders.
type Need struct {
	Bytes int64
	// Home is the publisher's site.
	Home roster.Site
	// Have are the boxes that have taken it already.
	Have []roster.Member
	Seed uint64
	// Rotation, unless zero, picks the publisher's working copysets. Each step changes one of them.
	Rotation uint64
	// Cost, if set, chooses among copysets that are equally good for the disks: the least sum over their boxes' sites wins.
	Cost func(roster.Site) int
	// MayUseLeaving lets a box that is being drained take it, if no other can.
	MayUseLeaving bool
	// Candidate says what the publisher believes about a box.
	Candidate func(roster.Member) Candidate
}

// A Candidate is a belief about a box. Only RuledOut is certain: a box that is believed
// to be dead or full is still asked, when there is no other.
type Candidate struct {
	FloorBytes int64
	Suspect    bool
	// Slow boxes are avoided, but not at the price of filling other disks.
	Slow bool
	// RuledOut is set once the box has been asked for this version, and has failed.
	RuledOut bool
}

// Choose returns the boxes that complete n.Have to a floor, or nil if there are none.
// It keeps to the working copysets when it can, then to the family, and otherwise takes any boxes that will do.
func (f *Family) Choose(n Need) (chosen []roster.Member) {
	if len(n.Have) > 0 {
		return f.complete(n)
	}
	if n.Rotation != 0 && len(f.members) > warmBoxes {
		for turn := uint64(0); chosen == nil && turn < workingCopysets; turn++ {
			working := n.Rotation + (n.Seed+turn)%workingCopysets
			chosen = f.draw(n, working*workingChoices, workingChoices, workingBytes)
		}
	}
	if chosen == nil {
		chosen = f.draw(n, roster.Score("draw", n.Seed), min(drawnCopysets, 2*len(f.copysets)), 0)
	}
	if chosen == nil {
		chosen = f.complete(n)
	}
	return chosen
}

// distance is a copyset's Cost. With none, it is whether every copy would cross the publisher's uplink.
func (n Need) distance(copyset *Copyset) (sum int) {
	if n.Cost == nil {
		if shares(copyset[:], roster.Member{Site: n.Home}, siteOf) {
			return 0
		}
		return 1
	}
	for _, m := range copyset {
		sum += n.Cost(m.Site)
	}
	return sum
}

// draw is consistent hashing with bounded loads. It takes the first copyset that is as good as any, avoiding boxes that the
// version would overload and seeking those that are short. Among equals it prefers the least distance.
// It draws count copysets, from the place first in an endless random sequence of them. Differences of up to slackBytes are passed over.
func (f *Family) draw(n Need, first uint64, count int, slackBytes float64) []roster.Member {
	if len(f.copysets) == 0 {
		return nil
	}
	type candidate struct {
		copyset *Copyset
		loads   [FloorBoxes]float64
		slow    [FloorBoxes]bool
		tight   bool // one of its boxes would be over half full
	}
	var drawn []candidate
	var bytes, parts float64
	for turn := range uint64(count) {
		c := candidate{copyset: &f.copysets[roster.Score("copyset", first+turn)%uint64(len(f.copysets))]}
		usable := true
		for i, m := range c.copyset {
			p := n.Candidate(m)
			c.loads[i] = f.load(n, m, p)
			c.slow[i] = p.Slow && !m.Metered // if one of the family is metered, all are, and all seem slow
			c.tight = c.tight || m.DiskBytes != 0 && p.FloorBytes+n.Bytes > m.DiskBytes/2
			if p.RuledOut || p.Suspect || !n.fits(m, p) {
				usable = false
			}
			bytes += float64(p.FloorBytes + n.Bytes)
			parts += f.parts[m.Box]
		}
		if usable {
			drawn = append(drawn, c)
		}
	}
	isSlow := func(c candidate) bool { return slices.Contains(c.slow[:], true) }
	if !slices.ContainsFunc(drawn, func(c candidate) bool { return !isSlow(c) }) {
		return nil
	}
	if slices.ContainsFunc(drawn, func(c candidate) bool { return !isSlow(c) && !c.tight }) {
		drawn = slices.DeleteFunc(drawn, isSlow)
	}
	usual := bytes / parts
	cost := func(c candidate) (sum float64) {
		for i, load := range c.loads {
			m := c.copyset[i]
			slack := max(leeway*usual, min(slackBytes, workingShare*float64(capacity(m)))/f.parts[m.Box])
			sum += math.Dim(load, usual+slack)
			if c.slow[i] {
				sum += slowPrice * usual
			} else if load < usual-slack {
				sum -= leeway * usual // the same however far short, so that all such boxes take turns
			}
		}
		return sum
	}
	return slices.Clone(slices.MinFunc(drawn, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(cost(a), cost(b)), cmp.Compare(n.distance(a.copyset), n.distance(b.copyset)))
	}).copyset[:])
}

// complete adds to n.Have one box at a time, in or out of the family, and returns those that it added.
func (f *Family) complete(n Need) []roster.Member {
	type option struct {
		roster.Member
		Candidate
	}
	var options []option
	available := slices.Clone(n.Have) // the holders and the options that have room, which should be able to make a floor
	groups := [][]roster.Member{f.members, f.reserves}
	if n.MayUseLeaving {
		groups = append(groups, f.leaving)
	}
	for _, members := range groups {
		enough := len(options) + drawnBoxes
		for m := range shuffled(members, n.Seed) {
			tooSmall := m.DiskBytes != 0 && m.DiskBytes < n.Bytes
			if tooSmall || !helps(n.Have, m) {
				continue
			}
			candidate := n.Candidate(m)
			if candidate.RuledOut {
				continue
			}
			options = append(options, option{Member: m, Candidate: candidate})
			if n.fits(m, candidate) {
				available = append(available, m)
			}
			if len(options) >= enough && Whole(available) {
				break
			}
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
				before(!a.Draining, !b.Draining),
				before(!a.Suspect, !b.Suspect),
				before(n.fits(a.Member, a.Candidate), n.fits(b.Member, b.Candidate)),
				before(!a.Metered, !b.Metered),
				before(!a.Slow, !b.Slow),
				before(f.admits(holders, a.Member), f.admits(holders, b.Member)),
				cmp.Compare(f.load(n, a.Member, a.Candidate), f.load(n, b.Member, b.Candidate)),
				cmp.Compare(roster.Score(a.Box, n.Seed), roster.Score(b.Box, n.Seed)))
		}).Member)
	}
	return holders[len(n.Have):]
}

// shuffled yields every member once, in an order that the seed decides, and takes time only for those that it yields.
func shuffled(members []roster.Member, seed uint64) iter.Seq[roster.Member] {
	return func(yield func(roster.Member) bool) {
		random := rand.New(rand.NewPCG(seed, 1))
		moved := map[int]int{} // Fisher and Yates's swaps, without the array
		at := func(place int) int {
			if index, ok := moved[place]; ok {
				return index
			}
			return place
		}
		for left := len(members); left > 0; left-- {
			place := random.IntN(left)
			if !yield(members[at(place)]) {
				return
			}
			moved[place] = at(left - 1)
		}
	}
}

// A box that has not said how large its disk is, is taken to have room.
func (n Need) fits(m roster.Member, p Candidate) bool {
	return m.DiskBytes == 0 || p.FloorBytes+n.Bytes <= m.DiskBytes
}

// load is how large all versions together would be, if a box that took this one held just its part of them.
func (f *Family) load(n Need, m roster.Member, p Candidate) float64 {
	return float64(p.FloorBytes+n.Bytes) / f.parts[m.Box]
}
