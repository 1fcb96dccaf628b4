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

// reports reads "a1 b1:leaving c1:40s", where a duration is a silence and no mark is Holds.
func reports(text string) (all []Report) {
	copyStates := map[string]CopyState{"": Holds, "leaving": Leaving, "back": SteppedBack, "rotten": Rotten, "lacks": Lacks, "unsure": Unsure, "unread": Holds}
	for _, field := range strings.Fields(text) {
		name, mark, _ := strings.Cut(field, ":")
		r := Report{Member: member(name), CopyState: copyStates[mark], Verified: mark != "unread"}
		if silence, err := time.ParseDuration(mark); err == nil {
			r.CopyState = Silent
			r.Silence = silence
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
		"a2 a3 b1": true, "a2 b1:leaving c1": true,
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

func TestWhatAHolderDoes(t *testing.T) {
	for known, want := range map[string]Action{
		"a1 b1 c1": Rest, "a1 b1 c1 d1:5m": Rest,
		"a1 b1": Restore, "a1 a2 a3": Restore, "a1 b1 c1:rotten": Restore,
		"a1 b1 c1:29s": Wait, "a1 b1 c1:30s": Replace, "a1 b1:20s c1:20s": Replace,
		"a1 b1 c1:unsure": Wait, "a1 b1 c1:back": Wait,
		"a1:rotten b1 c1": Heal, "a1:rotten b1 c1 d1": LetGo,
		"a1:leaving b1 c1": Rest, "a1:leaving b1 c1 d1": LetGo, "a1:leaving b1 b2 b3": Wait, "a1 b1 c1 d1:leaving": Wait,
	} {
		if got := Decide(Situation{Self: "a1", Reports: reports(known), Short: time.Minute}).Action; got != want {
			t.Errorf("%s: action %d, not %d", known, got, want)
		}
	}
}

func TestANamedHolderGivesWayOnlyToNamesThatHaveSpread(t *testing.T) {
	for name, c := range map[string]struct {
		own, successor Standing
		news           bool
		want           Action
	}{
		"a name that has spread":      {own: Named, successor: Named, want: LetGo},
		"a name that is news":         {own: Named, successor: Named, news: true, want: Wait},
		"a copy that is not named":    {own: Named, successor: Sponsored, want: Wait},
		"neither is named":            {own: Sponsored, successor: Sponsored, news: true, want: LetGo},
		"nobody speaks for the other": {own: Sponsored, successor: Stray, want: Wait},
	} {
		s := Situation{Self: "a1", Reports: reports("a1:leaving b1 c1 d1")}
		if c.news {
			s.NewNames = []roster.Box{"d1"}
		}
		s.Reports[0].Standing = c.own
		s.Reports[3].Standing = c.successor
		got := Decide(s).Action
		if got != c.want {
			t.Errorf("%s: action %d, not %d", name, got, c.want)
		}
	}
}

func TestHoldersWhoKnowTheSameAgreeOnWhoStaysAndWhoRepairs(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		members := network(1+random.IntN(4), 4)
		random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
		members = members[:1+random.IntN(len(members))]
		s := Situation{Version: 7, Names: Boxes(members[:random.IntN(len(members))])}
		for _, m := range members {
			s.Reports = append(s.Reports, Report{Member: m, CopyState: Holds + CopyState(random.IntN(2))})
		}
		var staying []roster.Member
		repairing := 0
		for _, m := range members {
			random.Shuffle(len(s.Reports), func(i, j int) { s.Reports[i], s.Reports[j] = s.Reports[j], s.Reports[i] })
			s.Self = m.Box
			action := Decide(s).Action
			if action != LetGo {
				staying = append(staying, m)
			}
			if action == Restore {
				repairing++
			}
		}
		if Whole(members) && (!Whole(staying) || len(staying) != FloorBoxes) || !Whole(members) && (repairing != 1 || len(staying) != len(members)) {
			t.Fatalf("of %v, %v stay and %d repair", s.Reports, Boxes(staying), repairing)
		}
	}
}

func TestAHolderLeavesNoTurnToItsOwnRecruit(t *testing.T) {
	s := Situation{Self: "a1", Reports: reports("a1 b1 c1:30s d1:30s")}
	for s.score("b1") < s.score("a1") { // find a version for which b1 goes first
		s.Version++
	}
	if Decide(s).Action != Wait {
		t.Fatal("it did not leave the first turn to b1")
	}
	s.Recruited = []roster.Box{"b1"}
	got := Decide(s).Action
	if got != Replace {
		t.Errorf("action %d, not %d", got, Replace)
	}
}

func TestRecruitsAreTheBoxThatLostItThenATrustedHoldersSiteMateThenANewSite(t *testing.T) {
	for trusted, want := range map[bool][]roster.Box{true: {"e1", "c2", "d1", "a2"}, false: {"e1", "d1", "c2", "a2"}} {
		var all []roster.Member
		for _, name := range strings.Fields("a1 a2 b1 c1 c2 d1 e1") {
			m := member(name)
			m.Trusted = trusted && name == "c1"
			all = append(all, m)
		}
		s := Situation{Reports: reports("a1 b1 c1:1m"), Emptied: "e1"}
		got := Boxes(s.Recruits([]roster.Member{member("a1"), member("b1")}, all, func(roster.Member) bool { return true }))
		if !slices.Equal(got, want) {
			t.Errorf("if c1 is trusted (%v): %v, not %v", trusted, got, want)
		}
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

func TestThePaceHoldsAndTheLastCopyDoesNotQueue(t *testing.T) {
	var pace Pace
	var bytes int64
	for now := time.Minute; now < 2*time.Minute; now += time.Second {
		for pace.Allow(now, 100_000, 2) {
			bytes += 100_000
		}
	}
	if bytes < 60*bytesPerSWithTwoLeft || bytes > 66*bytesPerSWithTwoLeft || !pace.Allow(time.Minute, 1, 1) {
		t.Errorf("%d bytes were allowed in a minute", bytes)
	}
}

func TestReplacingAHolderCostsNoMoreInALargeNetwork(t *testing.T) {
	members := network(500, 8)
	family := NewFamily(roster.New(members))
	chosen := map[roster.Box]bool{}
	for seed := range uint64(400) {
		considered := 0
		need := Need{Bytes: 1000, Seed: seed, Have: []roster.Member{members[0], members[100]}}
		need.Candidate = func(m roster.Member) Candidate {
			considered++
			return Candidate{Suspect: roster.Score(m.Site, 0)%2 == 0}
		}
		added := family.Choose(need)
		if considered > 100 || len(added) != 1 || need.Candidate(added[0]).Suspect {
			t.Fatalf("it looked at %d of %d boxes, and chose %v", considered, len(members), Boxes(added))
		}
		chosen[added[0].Box] = true
	}
	if len(chosen) < 300 {
		t.Errorf("400 replacements fell on only %d boxes", len(chosen))
	}
}
