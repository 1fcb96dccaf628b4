package rules

import (
	"slices"
	"testing"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A theft is one box in a hundred of a large network, each in a site of its own.
type theft struct {
	members        *roster.Roster
	stolen, honest []roster.Member
}

func newTheft() theft {
	all := network(500, 4)
	th := theft{members: roster.New(slices.Clone(all))}
	for i, m := range all {
		if i%100 == 0 {
			th.stolen = append(th.stolen, m)
		} else if i%100 >= 4 {
			th.honest = append(th.honest, m)
		}
	}
	return th
}

// beside is how an honest holder sees a version that has only a thief besides, which has had an accomplice named.
func (th theft) beside(holder, thief, accomplice roster.Member) Situation {
	return Situation{
		Self:     holder.Box,
		Names:    []roster.Box{holder.Box, thief.Box, accomplice.Box},
		Lineages: object.Lineages{{Box: accomplice.Box, Senior: thief.Box}},
		Reports:  []Report{{Member: holder, CopyState: Holds}, {Member: thief, CopyState: Holds}},
		Spares:   []Report{{Member: accomplice, CopyState: Holds}},
	}
}

func (th theft) isStolen(m roster.Member) bool { return slices.Contains(Boxes(th.stolen), m.Box) }

// expectChance tries every stolen box in some part, for each of many holders, and fails if one would do far more often than by chance.
func (th theft) expectChance(t *testing.T, chosen func(trial int, holder, tried roster.Member) roster.Member) {
	const trials = 200
	won := 0
	for trial := range trials {
		wins := func(tried roster.Member) bool { return th.isStolen(chosen(trial, th.honest[trial*9], tried)) }
		if slices.ContainsFunc(th.stolen[2:], wins) {
			won++
		}
	}
	if won > trials/25 {
		t.Errorf("with one box in a hundred, the thieves can have theirs chosen for %d versions of %d", won, trials)
	}
}

func (th theft) standIn(s Situation) roster.Member {
	staying := []roster.Member{s.Reports[0].Member, s.Reports[1].Member}
	return s.Recruits(staying, s.Candidates(th.members, staying, 0), func(roster.Member) bool { return true })[0]
}

func TestThievesGainNothingByWhomTheyName(t *testing.T) {
	th := newTheft()
	th.expectChance(t, func(_ int, holder, tried roster.Member) roster.Member {
		return th.standIn(th.beside(holder, th.stolen[0], tried))
	})
}

func TestThievesGainNothingByWhichOfThemHolds(t *testing.T) {
	th := newTheft()
	th.expectChance(t, func(_ int, holder, tried roster.Member) roster.Member {
		return th.standIn(th.beside(holder, tried, th.stolen[1]))
	})
}

func TestThievesGainNothingByWhomTheyEnterInALot(t *testing.T) {
	th := newTheft()
	th.expectChance(t, func(trial int, holder, tried roster.Member) roster.Member {
		s := th.beside(holder, th.stolen[0], tried)
		s.Version = object.Version(trial + 1)
		return append(s.Lot(th.members, nil), holder)[0]
	})
}
