package rules

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
)

// member makes the box "a1" in the site "a".
func member(name string) roster.Member {
	return roster.Member{Box: roster.Box(name), Site: roster.Site(name[:1])}
}

// reports reads "a1 b1:back c1:40s", where a duration is a silence and no mark is Holds.
func reports(text string) (all []Report) {
	copyStates := map[string]CopyState{"": Holds, "back": SteppedBack, "rotten": Rotten, "lacks": Lacks, "unsure": Unsure, "unread": Holds}
	for _, field := range strings.Fields(text) {
		name, mark, _ := strings.Cut(field, ":")
		r := Report{Member: member(name), CopyState: copyStates[mark], Verified: mark != "unread"}
		if _, err := time.ParseDuration(mark); err == nil {
			r.CopyState = Silent
		}
		all = append(all, r)
	}
	return all
}

func network(sites, boxes int) (members []roster.Member) {
	for i := range sites * boxes {
		members = append(members, roster.Member{Box: roster.Box(fmt.Sprintf("s%d-%d", i/boxes, i%boxes)), Site: roster.Site(fmt.Sprint("s", i/boxes)), DiskBytes: 1e9})
	}
	return members
}

func TestOnlyThreeFreshWitnessesInTwoSitesLetACopyGo(t *testing.T) {
	for answers, want := range map[string]bool{
		"a2 a3 b1": true, "a2 b1 c1": true,
		"a2 a3 a4": false, "a1 b1 c1": false, "b1 b1 c1": false,
		"b1 c1 d1:back": false, "b1 c1 d1:rotten": false, "b1 c1 d1:unread": false, "b1 c1 d1:unsure": false, "b1 c1 d1:1s": false,
	} {
		if got := MayLetGo("a1", reports(answers), time.Second); got != want {
			t.Errorf("%s: %v", answers, got)
		}
	}
	if MayLetGo("a1", reports("b1 c1 d1"), AnswerLifetime+1) {
		t.Error("old answers were counted")
	}
}

func TestTheFamilySpreadsOverSitesAndBarelyChangesWhenABoxJoins(t *testing.T) {
	members := network(40, 5)
	old := NewFamily(roster.New(members[1:]))
	grown := NewFamily(roster.New(members))
	changed := 0
	for _, copyset := range grown.Copysets() {
		if !atLeast(FloorBoxes, copyset[:], siteOf) {
			t.Fatalf("%v shares a site", copyset)
		}
		if !slices.Contains(old.Copysets(), copyset) {
			changed++
		}
	}
	if len(grown.Copysets()) != FloorBoxes*len(members) || changed > 5*FloorBoxes {
		t.Errorf("%d of %d copysets changed", changed, len(grown.Copysets()))
	}
}

func TestASiteKeepsWhatItPublishesUnlessItPublishesForEveryone(t *testing.T) {
	const (
		sites   = 12
		objects = 3000
	)
	members := network(sites, 2)
	family := NewFamily(roster.New(members))
	// atHome is the share of objects that have a floor copy in their publisher's site.
	atHome := func(publishers int) (share float64) {
		floor := map[roster.Box]int64{}
		need := Need{Bytes: 1e5, Candidate: func(m roster.Member) Candidate { return Candidate{FloorBytes: floor[m.Box]} }}
		for need.Seed = range uint64(objects) {
			need.Home = members[int(need.Seed)%publishers].Site
			for _, m := range family.Choose(need) {
				floor[m.Box] += need.Bytes
				if m.Site == need.Home {
					share += 1.0 / objects
				}
			}
		}
		return share
	}
	if each, office := atHome(len(members)), atHome(1); each < 0.7 || office > 1.2*FloorBoxes/sites {
		t.Errorf("%.2f stay at home when every site publishes, and %.2f when one does", each, office)
	}
}

func TestChooseFindsAFloorWheneverThereIsOne(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 2000 {
		members := network(1+random.IntN(4), 1+random.IntN(4))
		prospects := map[roster.Box]Candidate{}
		var possible []roster.Member
		for _, m := range members {
			prospects[m.Box] = Candidate{FloorBytes: random.Int64N(1e9), Suspect: random.IntN(2) == 0, RuledOut: random.IntN(2) == 0}
			if !prospects[m.Box].RuledOut {
				possible = append(possible, m)
			}
		}
		need := Need{Bytes: 5e8, Seed: random.Uint64(), Have: possible[:min(len(possible), random.IntN(3))], Candidate: func(m roster.Member) Candidate { return prospects[m.Box] }}
		chosen := NewFamily(roster.New(members)).Choose(need)
		if Whole(slices.Concat(need.Have, chosen)) != Whole(possible) || slices.ContainsFunc(chosen, func(m roster.Member) bool { return prospects[m.Box].RuledOut }) {
			t.Fatalf("with %v, of %v, it chose %v", Boxes(need.Have), Boxes(possible), Boxes(chosen))
		}
	}
}
