package voting

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/roster"
)

const (
	// MaxVoters can lose any two and carry on.
	MaxVoters = 5
	// MinVoters can lose any one. A network begins with no fewer, and the dead lose their seats down to it.
	MinVoters = 3
)

// A health is how much the leader wants to keep a seat, from most to least.
type health uint8

const (
	healthy  health = iota
	draining        // its box is leaving
	dead            // silent for too long
	departed        // its box has left the network: the seat will never be used again
)

// A member is a seat as the leader sees it.
type member struct {
	catalog.Seat
	site   roster.Site
	health health
	// mayReturn is set for a dead seat that has been silent no longer than a short cut lasts.
	mayReturn bool
	caughtUp  bool
	leads     bool
	order     catalog.Op // to remove or revoke its box, if one is waiting for the seat to go
}

type action uint8

const (
	rest    action = iota
	recruit        // seat the candidate, as a learner
	promote
	dismiss
)

// plan picks the next single change of seats. candidate is the site of the best
// trusted box that has no seat, or empty if there is none.
//
// A replacement catches up first. Then the seat that it replaces goes, and only then does
// it get its vote: in that order no step needs more live voters than the one before.
func plan(members []member, candidate roster.Site) (action, member) {
	voters := slices.DeleteFunc(slices.Clone(members), func(m member) bool { return m.Learner })
	if seat, found := makeWayForOrder(members); found {
		return dismiss, seat
	}
	if at := slices.IndexFunc(members, func(m member) bool { return m.Learner }); at >= 0 {
		learner := members[at]
		worst, replace := weakest(voters, learner.site)
		switch {
		case learner.health != healthy:
			return dismiss, learner
		case !learner.caughtUp:
			return rest, member{}
		case len(voters) < MaxVoters:
			return promote, learner
		case replace:
			return dismiss, worst
		default: // whoever it was to replace has come back
			return dismiss, learner
		}
	}
	worst, replace := weakest(voters, candidate)
	switch {
	case candidate != "" && len(voters) < MaxVoters:
		return recruit, member{}
	case worst.health == departed && len(voters) > 1:
		return dismiss, worst
	case candidate != "" && replace:
		return recruit, member{}
	case worst.health == dead && len(voters) > MinVoters && !isWorthAwaiting(voters, worst, ""): // so that the rest can do without one more; it gets a new seat if it returns
		return dismiss, worst
	default:
		return rest, member{}
	}
}

// makeWayForOrder picks the seat to dismiss so that a box can leave. A revocation waits for no replacement, since the box may be stolen.
// A removal does, if it would leave too few. If the dead would then outvote the living, they go first. The last voter can't go.
func makeWayForOrder(members []member) (member, bool) {
	leaving := slices.DeleteFunc(slices.Clone(members), func(m member) bool {
		leavesTooFew := !m.Learner && len(votersAfter(members, dismiss, m)) < MinVoters
		return m.order == 0 || m.order == catalog.OpRemove && leavesTooFew
	})
	if len(leaving) == 0 {
		return member{}, false
	}
	// The leader goes last, as the orders for the others are in its hands.
	next := slices.MaxFunc(leaving, func(a, b member) int {
		return cmp.Or(cmp.Compare(a.health, b.health), compareBools(b.leads, a.leads))
	})
	left := votersAfter(members, dismiss, next)
	gone := slices.DeleteFunc(slices.Clone(members), func(m member) bool { return m.health < dead || !slices.Contains(left, m.Seat) })
	switch {
	case len(left)-len(gone) > len(left)/2:
		return next, true
	case len(gone) > 0:
		return gone[0], true
	default:
		return member{}, false
	}
}

// votersAfter lists the seats that would have a vote once one has been promoted or dismissed.
func votersAfter(members []member, a action, changed member) []catalog.Seat {
	var voters []catalog.Seat
	for _, m := range members {
		votes := !m.Learner
		if m.ID == changed.ID {
			votes = a == promote
		}
		if votes {
			voters = append(voters, m.Seat)
		}
	}
	return voters
}

// weakest returns the voter that is most worth replacing, and whether a box in a given site would be better.
func weakest(voters []member, site roster.Site) (member, bool) {
	crowd := crowding(voters)
	worst := slices.MaxFunc(voters, func(a, b member) int {
		return cmp.Or(cmp.Compare(a.health, b.health), cmp.Compare(crowd[a.site], crowd[b.site]), compareBools(b.leads, a.leads))
	})
	isBetter := worst.health != healthy || crowd[worst.site] > crowd[site]+1
	return worst, isBetter && !isWorthAwaiting(voters, worst, site)
}

// isWorthAwaiting reports whether a silent voter should keep its seat, rather than lose it to a box in some site, or to none.
// It should if the ledger would then stop with any one site, and if meanwhile it can lose another voter anyway.
func isWorthAwaiting(voters []member, silent member, site roster.Site) bool {
	crowd := crowding(voters)
	living := 0
	for _, count := range crowd {
		living += count
	}
	if !silent.mayReturn || living-1 <= len(voters)/2 {
		return false
	}
	return outlastsAnySite(crowd, silent.site) && !outlastsAnySite(crowd, site)
}

// outlastsAnySite reports whether some sites' voters, with one more in a site unless that is empty, keep a majority whichever site they lose.
func outlastsAnySite(crowd map[roster.Site]int, oneMore roster.Site) bool {
	total := 0
	most := 0
	if oneMore != "" {
		total = 1
		most = crowd[oneMore] + 1
	}
	for _, count := range crowd {
		total += count
		most = max(most, count)
	}
	return total-most > total/2
}

// crowding counts each site's healthy seats.
func crowding(members []member) map[roster.Site]int {
	crowd := map[roster.Site]int{}
	for _, m := range members {
		if m.health == healthy {
			crowd[m.site]++
		}
	}
	return crowd
}

func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	default:
		return -1
	}
}

// shortlist orders boxes for a seat: those in sites with the fewest voters; then in the
// largest sites, which have the best uplinks; then those nearest the leader.
func shortlist(boxes []roster.Member, members []member, all *roster.Roster, rtt func(roster.Site) (time.Duration, bool)) []roster.Member {
	crowd := crowding(members)
	distance := func(site roster.Site) time.Duration {
		if d, ok := rtt(site); ok {
			return d
		}
		return time.Hour
	}
	slices.SortStableFunc(boxes, func(a, b roster.Member) int {
		if a.Site == b.Site {
			return 0
		}
		return cmp.Or(
			cmp.Compare(crowd[a.Site], crowd[b.Site]),
			cmp.Compare(len(all.In(b.Site)), len(all.In(a.Site))),
			cmp.Compare(distance(a.Site), distance(b.Site)),
			cmp.Compare(a.Site, b.Site),
		)
	})
	// One from each site, so that a site that is cut off costs one question and not a round of them.
	return slices.CompactFunc(boxes, func(a, b roster.Member) bool { return a.Site == b.Site })
}
