package rules

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

const (
	// A silent holder is given time to restart before its copies are made again: less, if only one is left.
	graceWithTwoLeft = 30 * time.Second
	graceWithOneLeft = 20 * time.Second
	// ShortestGrace is the silence before which no version needs a thought.
	ShortestGrace = graceWithOneLeft
	// maxFlaps caps the doubling of a flapping box's grace, at eight minutes.
	maxFlaps = 4
	// A box that can't hear most sites is probably the one that is cut off, and the rest are repairing already.
	outnumberedGraceFactor = 3
	// turnLength is how long each holder waits for those ahead of it to make a repair.
	turnLength = 10 * time.Second
	// turns bounds that wait when there are many holders.
	turns = 2
)

// An Action is what a holder should do next about one version.
type Action uint8

const (
	Rest    Action = iota // the floor is whole, with no surplus
	Wait                  // something is amiss, but it is too soon, or another box's turn
	Heal                  // fetch the bytes again, over this box's own rotten copy
	Restore               // have a copy made at once: one is known to be gone
	Replace               // have a copy made, at a bounded rate: a holder has been silent too long
	LetGo                 // step back, count, and delete if the count allows
)

// A Situation is what one holder knows about one version.
type Situation struct {
	Self    roster.Box
	Version object.Version
	// Hint lists the first holders.
	Hint []roster.Box
	// Reports has one entry for this box, and one for each other that is thought to hold a copy.
	Reports []Report
	// Emptied is a holder that was found to have lost its copy without letting it go, if there is one.
	Emptied roster.Box
	// Short is how long this box has seen a repair to be due.
	Short time.Duration
	// InMinority is set if most of the sites with which this box shares any version are silent.
	InMinority bool
}

// A Plan is an Action, and the grounds for it.
type Plan struct {
	Action Action
	// Vouching are the boxes that count toward the floor now.
	Vouching []roster.Member
	// Staying are the three of them who should stay, if they make a floor.
	Staying []roster.Member
	// Due is set if a repair is due, whoever's turn it is.
	Due bool
}

// Decide says what a holder should do. Holders who know the same things agree on who acts.
// When they don't, the worst that follows is a surplus copy, or a count that fails.
func Decide(s Situation) Plan {
	vouching := s.where(func(r Report) bool { return r.CopyState.Vouches() })
	plan := Plan{Action: Wait, Vouching: vouching}
	if Whole(vouching) {
		plan.Staying = s.whoStays()
	}
	rotten := len(s.where(func(r Report) bool { return r.Box == s.Self && r.CopyState == Rotten })) > 0
	switch {
	case Whole(vouching) && !slices.Contains(Boxes(plan.Staying), s.Self):
		plan.Action = LetGo
	case Whole(vouching) && len(vouching) == FloorBoxes:
		plan.Action = Rest
	case Whole(vouching):
	case rotten:
		plan.Action = Heal
	default:
		repair := s.repair(len(vouching))
		plan.Due = repair != Wait
		if s.Short >= s.turn(vouching) {
			plan.Action = repair
		}
	}
	return plan
}

// repair says whether a floor that is not whole needs a new copy yet, and how urgently.
func (s Situation) repair(left int) Action {
	mayHold := func(r Report) bool { return r.CopyState != Lacks && r.CopyState != Rotten }
	presumed := func(r Report) bool {
		return mayHold(r) && (r.CopyState != Silent || r.Silence < Grace(left, r.Flaps, s.InMinority))
	}
	switch {
	case s.Emptied != "" || !Whole(s.where(mayHold)):
		return Restore
	case !Whole(s.where(presumed)):
		return Replace
	}
	return Wait
}

// Grace is how long a holder may be silent before it is replaced, when so many copies are left.
func Grace(left, flaps int, inMinority bool) time.Duration {
	grace := graceWithTwoLeft
	if left < FloorBoxes-1 {
		grace = graceWithOneLeft
	}
	if inMinority {
		grace *= outnumberedGraceFactor
	}
	return grace << min(flaps, maxFlaps)
}

// turn is how long this box leaves a repair to others. The order differs by version, which shares the work.
func (s Situation) turn(vouching []roster.Member) time.Duration {
	ahead := 0
	for _, m := range vouching {
		if s.score(m.Box) > s.score(s.Self) {
			ahead++
		}
	}
	return time.Duration(min(ahead, turns)) * turnLength
}

// whoStays picks the three who stay from a whole floor: those who aren't leaving, in as many sites
// as can be. First holders come ahead of stand-ins, so that a repair that proves needless is undone.
func (s Situation) whoStays() []roster.Member {
	options := slices.DeleteFunc(slices.Clone(s.Reports), func(r Report) bool { return !r.CopyState.Vouches() })
	var keep []roster.Member
	for len(keep) < FloorBoxes {
		options = slices.DeleteFunc(options, func(r Report) bool { return !helps(keep, r.Member) })
		keep = append(keep, slices.MinFunc(options, func(a, b Report) int {
			return cmp.Or(
				before(a.CopyState != Leaving, b.CopyState != Leaving),
				before(!shares(keep, a.Member, siteOf), !shares(keep, b.Member, siteOf)),
				before(slices.Contains(s.Hint, a.Box), slices.Contains(s.Hint, b.Box)),
				cmp.Compare(s.score(b.Box), s.score(a.Box)))
		}).Member)
	}
	return keep
}

func (s Situation) score(box roster.Box) uint64 { return roster.Score(box, uint64(s.Version)) }

func (s Situation) where(match func(Report) bool) []roster.Member {
	var members []roster.Member
	for _, r := range s.Reports {
		if match(r) {
			members = append(members, r.Member)
		}
	}
	return members
}
