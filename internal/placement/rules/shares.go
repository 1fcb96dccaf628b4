package rules

import (
	"slices"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

const (
	// ExpectedShare of a site's room for demand copies may go to what is expected. The rest follows its readers.
	ExpectedShare = 0.5
	// MostExpectedShare of one box's room may, since hashing is uneven, and a box stands in for a site-mate that is away.
	MostExpectedShare = 0.875
	// maxShareBytes is more than any site has, and keeps a liar's figures from overflowing a sum.
	maxShareBytes = 1 << 50
)

// A Share is what one box's last survey found of what its site expects.
type Share struct {
	// Position is where the ledger was as the survey began. IsOutdated says that something under a prefix has changed since.
	Position   object.Version `cbor:"1,keyasint"`
	IsOutdated bool           `cbor:"2,keyasint,omitempty"`
	// Division is a hash of the Boxes among which it took the pieces to be divided.
	Division uint64 `cbor:"3,keyasint"`
	Boxes    int    `cbor:"4,keyasint"`
	// Prefixes has each one's amounts by its PrefixKey, and under AllPrefixes those of them all.
	Prefixes map[uint64]Amounts `cbor:"5,keyasint"`
	// CannotWrite says that the box has asked its site-mates to hold its part.
	CannotWrite bool `cbor:"6,keyasint,omitempty"`
}

// AllPrefixes is the key for all that a site expects.
const AllPrefixes uint64 = 0

// PrefixKey stands for a prefix in a Share, which observers may see who have no right to a private bucket's names.
func PrefixKey(prefix string) uint64 { return max(1, roster.Score(prefix, 0)) }

// Amounts are bytes of disk. The whole site needs Needed. Of a box's or a site's part, Held is there, and NoRoom won't be fetched.
type Amounts struct {
	Needed int64 `cbor:"1,keyasint,omitempty" json:"needed_bytes"`
	Held   int64 `cbor:"2,keyasint,omitempty" json:"held_bytes"`
	NoRoom int64 `cbor:"3,keyasint,omitempty" json:"no_room_bytes"`
	// Lacking is yet to be fetched.
	Lacking int64 `cbor:"4,keyasint,omitempty" json:"lacking_bytes"`
	// LackingSince is the position before which nothing that is Lacking had a name. Zero says nothing.
	LackingSince object.Version `cbor:"5,keyasint,omitempty" json:"-"`
	// IsUnverified is set while some that is Held may be bad: it has yet to be hashed since a start, or since another copy was lost.
	IsUnverified bool `cbor:"6,keyasint,omitempty" json:"-"`
}

// Add adds the amounts of other names.
func (a *Amounts) Add(more Amounts) {
	if more.Lacking > 0 && (a.Lacking == 0 || more.LackingSince < a.LackingSince) {
		a.LackingSince = more.LackingSince
	}
	a.IsUnverified = a.IsUnverified || more.IsUnverified
	a.Needed += more.Needed
	a.Held += more.Held
	a.NoRoom += more.NoRoom
	a.Lacking += more.Lacking
}

func (a Amounts) isPossible() bool {
	return min(a.Needed, a.Held, a.NoRoom, a.Lacking) >= 0 && max(a.Needed, a.Held, a.NoRoom, a.Lacking) <= maxShareBytes
}

// A FillState is how far a site has got with what it expects.
type FillState string

// The FillStates.
const (
	Silent   FillState = "silent"   // none of its boxes answered
	Counting FillState = "counting" // its boxes have yet to survey or hash it, or to agree on who holds what
	Filling  FillState = "filling"
	NoRoom   FillState = "no room" // the content has outgrown the site's room, or that has shrunk
	Whole    FillState = "whole"
)

// A Fill is how much a site has of what it expects.
type Fill struct {
	State FillState `json:"state"`
	Amounts
}

// FillOf adds up the shares of the boxes of a site that answered, which are nil for those that have made no survey.
// It is Whole only if they agree that they are the ones to hold it, and each has all of its part: as of a
// position, or if that is zero, with no change since. A box that can't write counts only if none can.
func FillOf(shares []*Share, key uint64, asOf object.Version) Fill {
	if len(shares) == 0 {
		return Fill{State: Silent}
	}
	able := slices.DeleteFunc(slices.Clone(shares), func(s *Share) bool { return s != nil && s.CannotWrite })
	if len(able) > 0 {
		shares = able
	}
	var sum Amounts
	isCounted := true
	for _, share := range shares {
		if share == nil {
			isCounted = false
			continue
		}
		part, isKnown := share.Prefixes[key]
		if !isKnown || !part.isPossible() {
			isCounted = false
			continue
		}
		needed := max(sum.Needed, part.Needed)
		sum.Add(part)
		sum.Needed = needed
		isCurrent := share.Position >= asOf && (asOf != 0 || !share.IsOutdated)
		isCounted = isCounted && isCurrent && share.Boxes == len(shares) && share.Division == shares[0].Division
	}
	sum.Held = min(sum.Held, sum.Needed) // two boxes may both count a piece, until they agree
	isOnlyLaterLacking := asOf != 0 && sum.LackingSince > asOf
	switch {
	case sum.Lacking > 0 && !isOnlyLaterLacking:
		return Fill{State: Filling, Amounts: sum}
	case !isCounted || sum.IsUnverified:
		return Fill{State: Counting, Amounts: sum}
	case sum.NoRoom > 0:
		return Fill{State: NoRoom, Amounts: sum}
	}
	return Fill{State: Whole, Amounts: sum}
}
