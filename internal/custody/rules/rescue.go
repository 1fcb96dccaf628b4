package rules

import (
	"slices"
	"time"
)

const (
	// confirmLoss gives a copy that the ledger doesn't name the time to be offered to a named holder.
	confirmLoss = 5 * time.Second
	// GraceWithNoneLeft is long, because three holders that fall silent together are far likelier cut off than lost.
	GraceWithNoneLeft = 90 * time.Second
)

// Orphaned reports whether a box that has only a demand copy should have a floor made from it.
// reports are from all who might hold the version,
// unseen is how long no floor copy has been found, and inMinority is as in Situation.
//
// The small side of a cut never does so for silence: it would copy everything that it had ever read.
func Orphaned(reports []Report, unseen time.Duration, inMinority bool) bool {
	switch {
	case slices.ContainsFunc(reports, func(r Report) bool { return r.CopyState.Has() }):
		return false
	case slices.ContainsFunc(reports, func(r Report) bool { return r.CopyState.IsUnknown() }):
		return !inMinority && unseen >= GraceWithNoneLeft
	}
	return unseen >= confirmLoss
}
