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
	stolen, honest []roster.Box
}

func newTheft() theft {
	all := network(500, 4)
	th := theft{members: roster.New(slices.Clone(all))}
	for i, m := range all {
		if i%100 == 0 {
			th.stolen = append(th.stolen, m.Box)
		} else if i%100 >= 4 {
			th.honest = append(th.honest, m.Box)
		}
	}
	return th
}

// whileSilent is a copyset as the leader leaves it, when some boxes are silent.
func (th theft) whileSilent(set object.Copyset, boxes ...roster.Box) object.Copyset {
	l := Layout{Roster: th.members, Fill: map[roster.Box]int64{}, Silent: map[roster.Box]bool{}}
	for _, box := range boxes {
		l.Silent[box] = true
	}
	a, _ := l.Assign(set, "")
	return set.After(a, set.ChangedAt+1)
}

// expectChance gives thieves a copyset's third place, and lets them prepare in as many ways as they have boxes. An honest
// holder then dies. It fails if any way would win them its place too, far more often than by chance.
func (th theft) expectChance(t *testing.T, prepare func(set object.Copyset, tried roster.Box) object.Copyset) {
	const trials = 200
	won := 0
	for trial := range trials {
		home := []roster.Box{th.honest[trial*9], th.honest[trial*9+8], th.stolen[0]}
		wins := func(tried roster.Box) bool {
			set := prepare(object.Copyset{ID: object.CopysetID(trial + 1), Home: home, Holders: home, Versions: 1, Bytes: 1000}, tried)
			return slices.Contains(th.stolen, th.whileSilent(set, home[0]).Holders[0])
		}
		if slices.ContainsFunc(th.stolen[2:], wins) {
			won++
		}
	}
	if won > trials/25 {
		t.Errorf("with one box in a hundred, the thieves can have theirs chosen for %d copysets of %d", won, trials)
	}
}

func TestThievesGainNothingByWhichOfThemHolds(t *testing.T) {
	newTheft().expectChance(t, func(set object.Copyset, tried roster.Box) object.Copyset {
		set.Home = []roster.Box{set.Home[0], set.Home[1], tried}
		set.Holders = set.Home
		return set
	})
}

func TestThievesGainNothingByWhomTheyName(t *testing.T) {
	th := newTheft()
	th.expectChance(t, func(set object.Copyset, tried roster.Box) object.Copyset {
		accomplice, _ := th.members.Lookup(tried)
		a, isAllowed := Move(set, 1, th.stolen[0], accomplice, th.members)
		if !isAllowed {
			t.Fatalf("the rover may not move its copy to %s", tried)
		}
		set.Pinned = true
		return set.After(a, 1)
	})
}

func TestThievesGainNothingByFallingSilentAndComingBack(t *testing.T) {
	th := newTheft()
	th.expectChance(t, func(set object.Copyset, tried roster.Box) object.Copyset {
		return th.whileSilent(th.whileSilent(set, th.stolen[0], tried))
	})
}
