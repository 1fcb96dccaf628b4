package rules

import (
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A Digest stands for a set of versions. Two boxes watch all that they hold in common by comparing one.
// The zero Digest is the empty set, and the order of changes doesn't matter.
type Digest uint64

// Toggle adds a version that isn't in the set, or removes one that is.
func (d *Digest) Toggle(v object.Version) { *d ^= Digest(roster.Score("digest", uint64(v))) }
