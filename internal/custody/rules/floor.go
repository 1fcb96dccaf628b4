// Package rules holds the rules that keep every version on three boxes in two sites:
// where new copies go, who replaces a lost one, and when a holder may let its own go.
//
// It touches no network, disk or clock. Packages publish and repair carry its decisions out.
package rules

import (
	"slices"

	"harborline.example/tidewater/internal/roster"
)

// The floor: no version may be kept on fewer boxes, or in fewer sites.
const (
	FloorBoxes = 3
	FloorSites = 2
)

// Whole reports whether copies on these boxes make up the floor. A box listed twice counts once.
func Whole(holders []roster.Member) bool {
	return atLeast(FloorBoxes, holders, boxOf) && atLeast(FloorSites, holders, siteOf)
}

func boxOf(m roster.Member) roster.Box   { return m.Box }
func siteOf(m roster.Member) roster.Site { return m.Site }

// atLeast reports whether the members have n different keys.
func atLeast[K comparable](n int, members []roster.Member, key func(roster.Member) K) bool {
	seen := make([]K, 0, FloorBoxes)
	for _, m := range members {
		if len(seen) < n && !slices.Contains(seen, key(m)) {
			seen = append(seen, key(m))
		}
	}
	return len(seen) == n
}

func shares[K comparable](members []roster.Member, m roster.Member, key func(roster.Member) K) bool {
	return slices.ContainsFunc(members, func(other roster.Member) bool { return key(other) == key(m) })
}

// helps reports whether one more copy, on m, brings the holders nearer to the floor.
func helps(holders []roster.Member, m roster.Member) bool {
	if shares(holders, m, boxOf) {
		return false
	}
	lastPlace := len(holders) >= FloorBoxes-1
	return !lastPlace || atLeast(FloorSites, holders, siteOf) || !shares(holders, m, siteOf)
}

// Boxes lists the members' names.
func Boxes(members []roster.Member) []roster.Box {
	boxes := make([]roster.Box, len(members))
	for i, m := range members {
		boxes[i] = m.Box
	}
	return boxes
}

// before orders true ahead of false.
func before(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}
