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
	// ShortestGrace is the least silence after which any holder is replaced.
	ShortestGrace = graceWithOneLeft
	// maxFlaps caps the doubling of a flapping box's grace, at eight minutes.
	maxFlaps = 4
	// A box that can't hear most sites is probably the one that is cut off, and the rest are repairing already.
	minorityGraceFactor = 3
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
	Replace               // have a copy made, at a bounded rate: a holder has been silent or unsure too long
	LetGo                 // step back, count, and delete if the count allows
)

// A Situation is what one holder knows about one version.
type Situation struct {
	Self    roster.Box
	Version object.Version
	// Names are the holders that the ledger names, longest named first. NewNames are those added within SpreadTime.
	Names, NewNames []roster.Box
	// NamesFull is set if the record has no room for another.
	NamesFull bool
	// Reports has one entry for this box, and one for each other that is thought to hold a copy that Counts.
	Reports []Report
	// Lineages are the record's. Spares are the named holders that have no Report, since another of their branch counts.
	Lineages object.Lineages
	Spares   []Report
	// Emptied is a holder that was found to have lost its copy without letting it go, if there is one.
	Emptied roster.Box
	// Short is how long this box has seen a repair to be due.
	Short time.Duration
	// Backlog is all that this box sees to be due for repair.
	Backlog Backlog
	// Recruited are the boxes that this one has had make a copy during the present repair.
	Recruited []roster.Box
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
	switch {
	case Whole(vouching) && !slices.Contains(Boxes(plan.Staying), s.Self):
		if s.mayGiveWay(plan.Staying) {
			plan.Action = LetGo
		}
	case Whole(vouching) && len(vouching) == FloorBoxes:
		plan.Action = Rest
	case Whole(vouching): // the surplus copy is another box's
	case s.reportOf(s.Self).CopyState == Rotten:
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

// mayGiveWay reports whether readers will find the boxes that stay, once this one has gone. It is no part of the
// count that keeps the floor whole: a name never vouches for a copy.
func (s Situation) mayGiveWay(staying []roster.Member) bool {
	own := s.reportOf(s.Self)
	if slices.Contains(s.NewNames, s.Self) && own.Standing == Named {
		return false // it may be the destination of a move
	}
	for _, m := range staying {
		if !s.MayGiveWayTo(s.reportOf(m.Box)) {
			return false
		}
	}
	return true
}

// MayGiveWayTo reports whether readers who would have found this box's copy will find another's.
// Only that box's name must have spread, or a liar could hold every move up by adding others.
func (s Situation) MayGiveWayTo(other Report) bool {
	own := s.reportOf(s.Self).Standing
	tooNew := own == Named && slices.Contains(s.NewNames, other.Box)
	return own.MayGiveWayTo(other.Standing) && !tooNew
}

// NamesAreNews reports whether any name has yet to spread.
func (s Situation) NamesAreNews() bool { return len(s.NewNames) > 0 }

// Without is the situation if some holders are not relied on, whatever they say.
func (s Situation) Without(boxes []roster.Box) Situation {
	s.Reports = slices.Clone(s.Reports)
	for i, r := range s.Reports {
		if slices.Contains(boxes, r.Box) {
			s.Reports[i].CopyState = Unsure
		}
	}
	return s
}

// ToName lists the boxes that this one should have the ledger name: those whose copies the floor needs, if it is named itself.
func (s Situation) ToName(p Plan) []roster.Box {
	if s.reportOf(s.Self).Standing != Named {
		return nil
	}
	needed := p.Staying
	if needed == nil {
		needed = p.Vouching
	}
	return slices.DeleteFunc(Boxes(needed), func(box roster.Box) bool {
		return s.reportOf(box).Standing != Sponsored && !s.reportOf(box).Seconded
	})
}

// IsOrphan reports whether this box has a good copy that is not named, and no named holder has one to sponsor it with.
func (s Situation) IsOrphan() bool {
	mayHave := func(r Report) bool {
		catchingUp := r.CopyState == Unsure && r.Silence < ShortestGrace
		return r.Standing == Named && (r.CopyState.Has() || catchingUp)
	}
	return s.reportOf(s.Self).CopyState.Vouches() && len(s.where(mayHave)) == 0
}

// NamesSuffice reports whether named holders make up the floor, and have for long enough that a named box with no copy can be spared.
func (s Situation) NamesSuffice(p Plan) bool {
	unnamed := func(m roster.Member) bool { return s.reportOf(m.Box).Standing != Named }
	return p.Staying != nil && !s.NamesAreNews() && !slices.ContainsFunc(p.Staying, unnamed)
}

// repair says whether a floor that is not whole needs a new copy yet, and how urgently.
func (s Situation) repair(left int) Action {
	mayHold := func(r Report) bool { return r.CopyState.MayHave() }
	presumed := func(r Report) bool {
		pastGrace := r.CopyState.IsUnknown() && r.Silence >= Grace(left, r.Flaps, s.InMinority)
		return mayHold(r) && !pastGrace
	}
	switch {
	case s.Emptied != "" || !Whole(s.where(mayHold)):
		return Restore
	case !Whole(s.where(presumed)):
		return Replace
	}
	return Wait
}

// Grace is how long a holder may be silent or unsure before it is replaced, when so many copies are left.
func Grace(left, flaps int, inMinority bool) time.Duration {
	grace := graceWithTwoLeft
	if left < FloorBoxes-1 {
		grace = graceWithOneLeft
	}
	if inMinority {
		grace *= minorityGraceFactor
	}
	return grace << min(flaps, maxFlaps)
}

// turn is how long this box leaves a repair to others. Named holders go first, since only they can have a new copy named.
// Among them the order differs by version, which shares the work.
//
// It leaves nothing to its own recruits. A box watches the other holders only from when it
// gets its copy, so a recruit's grace for one that is already silent ends long after this box's.
func (s Situation) turn(vouching []roster.Member) time.Duration {
	own := s.reportOf(s.Self).Standing
	ahead := 0
	for _, m := range vouching {
		if slices.Contains(s.Recruited, m.Box) {
			continue
		}
		if cmp.Or(cmp.Compare(s.reportOf(m.Box).Standing, own), cmp.Compare(s.score(s.Self), s.score(m.Box))) < 0 {
			ahead++
		}
	}
	return time.Duration(min(ahead, turns)) * turnLength
}

// whoStays picks the three who stay from a whole floor: those who aren't leaving, and have been named longest. So a
// repair that proves needless is undone, and no newcomer displaces a holder. The unnamed are spread over as many sites as can be.
func (s Situation) whoStays() []roster.Member {
	options := slices.DeleteFunc(slices.Clone(s.Reports), func(r Report) bool { return !r.CopyState.Vouches() })
	lineageOf := func(m roster.Member) roster.Box { return s.Lineages.Of(m.Box) }
	var keep []roster.Member
	for len(keep) < FloorBoxes {
		options = slices.DeleteFunc(options, func(r Report) bool { return !helps(keep, r.Member) })
		keep = append(keep, slices.MinFunc(options, func(a, b Report) int {
			return cmp.Or(
				before(a.CopyState != Leaving, b.CopyState != Leaving),
				cmp.Compare(a.Standing, b.Standing),
				before(!shares(keep, a.Member, lineageOf), !shares(keep, b.Member, lineageOf)),
				before(s.isCountedBeside(keep, a.Box), s.isCountedBeside(keep, b.Box)),
				cmp.Compare(slices.Index(s.Names, a.Box), slices.Index(s.Names, b.Box)),
				before(!shares(keep, a.Member, siteOf), !shares(keep, b.Member, siteOf)),
				cmp.Compare(s.score(b.Box), s.score(a.Box)))
		}).Member)
	}
	return keep
}

func (s Situation) reportOf(box roster.Box) Report {
	for _, r := range s.Reports {
		if r.Box == box {
			return r
		}
	}
	return Report{Standing: Stray}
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
