package rules

import (
	"slices"
	"time"

	"harborline.example/tidewater/internal/roster"
)

// SpreadTime is how long a new name has to reach every box before an older holder may let go. It is
// the time in which any entry of the ledger is promised to be visible.
const SpreadTime = 10 * time.Second

// MayBeNew lists those of a record's names that may have been added since it had others, given that at least one has been.
// A name is added at the end, so those that stayed throughout come first, in their old order.
func MayBeNew(before, now []roster.Box) []roster.Box {
	for len(now) > 1 {
		at := slices.Index(before, now[0])
		if at < 0 {
			break
		}
		before = before[at+1:]
		now = now[1:]
	}
	return now
}

// A Standing is whose word there is, besides a box's own, that it was given a copy.
type Standing uint8

const (
	// Named: the ledger names it, which took the word of a holder.
	Named Standing = iota
	// Sponsored: a named holder had it make its copy, and the ledger has yet to record that.
	Sponsored
	// Stray: there is only its own word. It may have an old disk, or be lying.
	Stray
)

// Counts reports whether a holder of one standing counts a copy of another toward the floor. A named holder never
// counts a stray, so nobody can mask a loss by claiming a copy. The others must, since they may be all that is left.
func (own Standing) Counts(other Standing) bool { return own != Named || other != Stray }

// MayGiveWayTo reports whether a holder of one standing may let its copy go in favour of a holder of another.
// Readers ask only the names, so a named holder gives way only to a name. Nobody gives way to a stray.
func (own Standing) MayGiveWayTo(other Standing) bool {
	return other == Named || other == Sponsored && own != Named
}
