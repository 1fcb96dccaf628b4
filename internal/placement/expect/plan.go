package expect

import (
	"maps"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
)

// A plan is what a site expects, and which of its boxes hold it, as one box sees that. It is never modified.
type plan struct {
	// declared has each prefix's DeclaredBytes.
	declared map[string]int64
	// checks has each prefix's latest Check, or that of a prefix over it.
	checks map[string]int64
	// holders are the site's boxes that are not away. A piece falls to its lead among them, which is where its reads go.
	holders []roster.Member
}

func (p *plan) equal(other *plan) bool {
	return maps.Equal(p.declared, other.declared) && maps.Equal(p.checks, other.checks) && p.division() == other.division()
}

// division is a hash of all that decides which box a piece falls to.
func (p *plan) division() (hash uint64) {
	for _, m := range p.holders {
		hash = roster.Score(m.Box, hash+uint64(m.DiskBytes))
	}
	return hash
}

// innermost is the longest of the prefixes that a name begins with, or empty.
func (p *plan) innermost(name object.Name) (longest string) {
	for prefix := range p.declared {
		if len(prefix) > len(longest) && strings.HasPrefix(string(name), prefix) {
			longest = prefix
		}
	}
	return longest
}

// holderOf is the box that a piece falls to, if it were not for one box, which may be empty.
func (p *plan) holderOf(name object.Name, piece int, without roster.Box) roster.Box {
	lead, _ := placement.Lead(p.holders, name.LeadKey(piece), func(box roster.Box) bool { return box == without })
	return lead.Box
}

// An allowance is the room that is left for what is expected: of the whole site's, and of this box's.
type allowance struct{ site, box int64 }

// allowanceOf takes the site's boxes to be as full of floor copies as this one, which has so much room for demand.
// That is only an estimate, so it never takes back what the site was found to have room for.
func (p *plan) allowanceOf(self roster.Box, room int64) allowance {
	var siteDisks, ownDisk int64
	for _, m := range p.holders {
		siteDisks += m.DiskBytes
		if m.Box == self {
			ownDisk = m.DiskBytes
		}
	}
	siteRoom := float64(room) * float64(siteDisks) / float64(max(1, ownDisk))
	return allowance{
		site: max(int64(placement.ExpectedShare*siteRoom), sizeOfUnion(p.declared)),
		box:  int64(placement.MostExpectedShare * float64(room)),
	}
}

// holdersAmong leaves out the boxes that are away.
func holdersAmong(site []roster.Member, isAway func(roster.Box) bool) []roster.Member {
	return slices.DeleteFunc(slices.Clone(site), func(m roster.Member) bool { return isAway(m.Box) })
}
