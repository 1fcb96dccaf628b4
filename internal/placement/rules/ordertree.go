package rules

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/tidewater/internal/roster"
)

// The boxes that order a series form a tree under its publisher. A box takes as many children as its link can feed
// promptly, and refers the rest to them. A wide link takes the place of a narrow one, so the thin sites end as leaves.

const (
	// sendTime is about what a hop costs. A box feeds as many children as it can in that time, however wide they are.
	sendTime = 10 * time.Millisecond
	// leastFanout keeps a tree's depth logarithmic however thin the links, and MaxFanout bounds a box's work.
	leastFanout = 2
	MaxFanout   = 12
	// SiteFanout is the fanout among site-mates, whose links are all alike. Three levels serve a stadium.
	SiteFanout = 6
	// MaxChildren is the bound on each side of the uplink, with those who insist.
	MaxChildren = MaxFanout + spareChildren
	// spareChildren are taken beyond the fanout, if all to whom they were referred have failed them.
	spareChildren = 2
	// childrenPerSite allows for a site whose lead is changing.
	childrenPerSite = 2
	// widerBy is the least ratio of two links' speeds that is not noise.
	widerBy = 2
	// registrarFanout is how many sites ask one registrar, on average.
	registrarFanout = 16
)

// A Branch is a box in a tree of orders.
type Branch struct {
	Box  roster.Box
	Site roster.Site
	// Speed is its link's in bytes a second, by its own word.
	Speed float64
	// RTT is from the box that chooses among branches.
	RTT time.Duration
}

// A Width judges an uplink's own speed from that of its transfers. A slow one may be the other end's doing, so it rises at once and falls slowly.
type Width struct{ speed, latest float64 }

// Note takes the speed of the latest transfers, and returns the uplink's.
func (w *Width) Note(speed float64) float64 {
	const fallWeight = 1.0 / 32
	if speed != w.latest {
		w.latest = speed
		w.speed = max(speed, w.speed+(speed-w.speed)*fallWeight)
	}
	return w.speed
}

// Fanout is how many children a link should feed with versions of some size: as many as it feeds faster than the widest of them would.
func Fanout(speed float64, size int64, children []Branch) int {
	widest := 1.0
	for _, c := range children {
		widest = max(widest, c.Speed)
	}
	least := float64(leastFanout)
	if IsWider(widest, leastFanout*speed) {
		least = 1 // that one does the rest
	}
	return int(min(MaxFanout, max(least, leastFanout*speed/widest, speed*sendTime.Seconds()/float64(max(1, size)))))
}

// IsOverfull reports whether a box has so many more children than its fanout that they should look for other parents.
func IsOverfull(children, fanout int) bool { return children > fanout+fanout/2 }

// IsWider reports whether one link is clearly faster than another.
func IsWider(speed, than float64) bool { return speed > widerBy*than }

// Admit decides whether a box takes a newcomer as its child, and which child, if any, must make way for it.
func Admit(children []Branch, newcomer Branch, fanout int, insists bool) (admitted bool, displaced roster.Box) {
	if len(children) < fanout || insists && len(children) < fanout+spareChildren {
		return true, ""
	}
	narrowest := slices.MinFunc(children, func(a, b Branch) int { return cmp.Compare(a.Speed, b.Speed) })
	if IsWider(newcomer.Speed, narrowest.Speed) {
		return true, narrowest.Box
	}
	return false, ""
}

// HasItsShare reports whether another site has all the places among a box's children that it may.
func HasItsShare(children []Branch, site roster.Site) bool {
	others := slices.DeleteFunc(slices.Clone(children), func(b Branch) bool { return b.Site == site })
	return len(children)-len(others) >= childrenPerSite
}

// RankParents sorts branches by how soon a version would come from each. Each box breaks ties its own way.
func RankParents(branches []Branch, self roster.Box, size int64) {
	own := roster.Score(self, 0)
	delay := func(b Branch) float64 { return b.RTT.Seconds()/2 + leastFanout*float64(size)/max(1, b.Speed) }
	slices.SortStableFunc(branches, func(a, b Branch) int {
		return cmp.Or(cmp.Compare(delay(a), delay(b)), cmp.Compare(roster.Score(a.Box, own), roster.Score(b.Box, own)))
	})
}

// Registrars lists the sites that a site asks for a parent, in turn, before it asks the publisher. A registrar carries
// no bytes: it introduces those who ask it to each other, so only the first of them goes further. Each is the nearest
// of a set that the key chooses, and each set is a sixteenth of the one before. A small network has none.
func Registrars(sites []roster.Site, self roster.Site, key uint64, rtt func(roster.Site) time.Duration) (registrars []roster.Site) {
	sites = slices.SortedFunc(slices.Values(sites), func(a, b roster.Site) int {
		return cmp.Compare(roster.Score(a, key), roster.Score(b, key))
	})
	own := roster.Score(self, key)
	for size := registrarFanout; 2*size < len(sites); size *= registrarFanout {
		registrars = append(registrars, slices.MinFunc(sites[:size], func(a, b roster.Site) int {
			return cmp.Or(cmp.Compare(rtt(a), rtt(b)), cmp.Compare(roster.Score(a, own), roster.Score(b, own)))
		}))
	}
	slices.Reverse(registrars)
	return registrars
}
