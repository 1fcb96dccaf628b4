package object

import (
	"slices"
	"testing"

	"harborline.example/tidewater/internal/roster"
)

// In family, a has named x and z, x has named y, and y has named w. Nobody has named b.
var (
	familyNames = []roster.Box{"a", "b", "x", "y", "z", "w"}
	family      = Lineages{}.With("x", "a").With("y", "x").With("z", "a").With("w", "y")
)

func TestAHolderTakesOnlyItsOwnWordAndThatOfThoseAboveIt(t *testing.T) {
	for holder, want := range map[roster.Box]string{"a": "abxxzx", "b": "abaaaa", "x": "abxyzy", "y": "abxyzw", "z": "abxxzx"} {
		got := ""
		for _, box := range familyNames {
			got += string(family.Branch(holder, box))
		}
		if got != want {
			t.Errorf("%s puts %v in the branches %s, not %s", holder, familyNames, got, want)
		}
	}
}

func TestABranchIsSplitOnlyByAWordFromOutsideIt(t *testing.T) {
	for name, c := range map[string]struct {
		after Lineages
		want  []roster.Box
	}{
		"seconded from within":        {family.Seconded(familyNames, "y", "w"), []roster.Box{"w", "y", "x", "a"}},
		"seconded by the next branch": {family.Seconded(familyNames, "y", "z"), []roster.Box{"w", "y", "a"}},
		"seconded by another lineage": {family.Seconded(familyNames, "y", "b"), []roster.Box{"w", "y"}},
		"its top resigns":             {family.Among([]roster.Box{"a", "b", "y", "z", "w"}), []roster.Box{"w", "y", "a"}},
	} {
		if got := c.after.Line("w"); !slices.Equal(got, c.want) {
			t.Errorf("%s: the line is %v, not %v", name, got, c.want)
		}
	}
}

func TestAnEarlierBuildFindsEachJuniorsHeadInItsFirstEntry(t *testing.T) {
	for _, l := range []Lineages{family, family.Seconded(familyNames, "x", "b"), family.Among(familyNames[1:])} {
		for _, junior := range l {
			first := l[slices.IndexFunc(l, func(j Junior) bool { return j.Box == junior.Box })]
			if first.Senior != l.Of(junior.Box) {
				t.Errorf("in %v it would take %s for the head of %s", l, first.Senior, junior.Box)
			}
		}
	}
}

func TestASeniorThatHasGoneLeavesAVacancyThatNoJuniorFills(t *testing.T) {
	names := familyNames[1:]
	after := family.Among(names)
	if after.Branch("z", "y") != "x" || after.Branch("x", "z") != "z" {
		t.Errorf("in %v, x and z do not count each other as they did", after)
	}
	if after.Branch("b", "x") != after.Branch("b", "z") {
		t.Errorf("%v has split the lineage", after)
	}
	if again := after.Among(names); !slices.Equal(again, after) {
		t.Errorf("%v has become %v, with the same names", after, again)
	}
	if last := after.Among([]roster.Box{"b", "z"}); len(last) > 0 {
		t.Errorf("with one branch left, the lineages are %v", last)
	}
}
