package rules

import (
	"slices"
	"testing"

	"harborline.example/tidewater/internal/roster"
)

func TestARecruitGoesByWhatItHearsItself(t *testing.T) {
	for name, c := range map[string]struct {
		asker, recruit roster.Box
		heard          string
		want           Verdict
	}{
		"a holder replaces one that is dead":         {asker: "a1", recruit: "d1", heard: "a1 b1 c1:1s", want: Needed},
		"a holder can't hear one that is well":       {asker: "a1", recruit: "d1", heard: "a1 b1 c1", want: Needless},
		"or a stand-in that has no name":             {asker: "a1", recruit: "d1", heard: "a1 b1 c1:1s e1", want: Needless},
		"a holder denies its own copy":               {asker: "a1", recruit: "d1", heard: "a1:lacks b1 c1", want: Needless},
		"a holder moves its copy":                    {asker: "a1", recruit: "d1", heard: "a1:leaving b1 c1", want: OnCredit},
		"a stranger orders a fourth":                 {asker: "e1", recruit: "d1", heard: "a1 b1 c1 e1:leaving", want: Needless},
		"a stranger orders a third":                  {asker: "e1", recruit: "d1", heard: "a1 b1 c1:1s e1:lacks", want: OnCredit},
		"a stranger gives a named box its copy back": {asker: "e1", recruit: "c1", heard: "a1:lacks b1:lacks e1", want: Needed},
	} {
		order := Order{Asker: c.asker, Recruit: c.recruit, Names: []roster.Box{"a1", "b1", "c1"}, Reports: reports(c.heard)}
		if got := order.Verdict(); got != c.want {
			t.Errorf("%s: verdict %d, not %d", name, got, c.want)
		}
	}
}

func TestOnlyTheNamesOfThoseWhoStayMustHaveSpread(t *testing.T) {
	for newName, want := range map[roster.Box]Action{"a1": Wait, "b1": Wait, "d1": Wait, "e1": LetGo} {
		s := Situation{Self: "a1", Reports: reports("a1:leaving b1 c1 d1"), NewNames: []roster.Box{newName}}
		if got := Decide(s).Action; got != want {
			t.Errorf("with %s new: action %d, not %d", newName, got, want)
		}
	}
}

func TestANameThatMayHaveGoneAndComeBackIsNew(t *testing.T) {
	boxes := func(text string) (all []roster.Box) {
		for _, name := range text {
			all = append(all, roster.Box(name))
		}
		return all
	}
	for now, want := range map[string]string{"abcd": "d", "abcde": "de", "bcd": "d", "abc": "c", "bcad": "ad", "cab": "ab", "": ""} {
		if got := MayBeNew(boxes("abc"), boxes(now)); !slices.Equal(got, boxes(want)) {
			t.Errorf("from abc to %s, %v are new, not %s", now, got, want)
		}
	}
}
