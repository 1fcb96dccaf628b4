package serial

import (
	"slices"
	"testing"
)

type saw = map[string][]int

// sound has two writers that overlap, one in doubt, one refused, and then a reader.
func sound() History {
	return History{
		Calls: []Call{
			{Ended: 5, Outcome: Acknowledged, AddsTo: []string{"list", "left"}, Saw: saw{"list": {}, "right": {}}},
			{Ended: 5, Outcome: Acknowledged, AddsTo: []string{"list", "right"}, Saw: saw{"list": {0}, "left": {0}}},
			{Ended: 5, Outcome: InDoubt, AddsTo: []string{"list", "left"}},
			{Ended: 5, Outcome: Refused, AddsTo: []string{"right"}},
			{Began: 6, Ended: 7, Outcome: Acknowledged, Saw: saw{"list": {0, 1}, "left": {0}, "right": {1}}},
		},
		Final: map[string]Collection{"list": {IDs: []int{0, 1, 2}, IsOrdered: true}, "left": {IDs: []int{2, 0}}, "right": {IDs: []int{1}}},
	}
}

func TestASoundHistoryPassesThoughACallInDoubtTookEffectLate(t *testing.T) {
	if found := Judge(sound()); found != nil {
		t.Error(found)
	}
}

func TestEachPlantedViolationIsCaught(t *testing.T) {
	ends := func(name string, ids ...int) func(History) {
		return func(h History) { h.Final[name] = Collection{IDs: ids} }
	}
	sees := func(id int, name string, ids ...int) func(History) {
		return func(h History) { h.Calls[id].Saw[name] = ids }
	}
	for name, planted := range map[string]struct {
		rule  Rule
		plant func(History)
	}{
		"a lost append":               {Kept, ends("right")},
		"half of a call in doubt":     {Whole, ends("left", 0)},
		"a retry that counts twice":   {Once, ends("right", 1, 1)},
		"a refused call that wrote":   {Honest, ends("right", 1, 3)},
		"a write from nowhere":        {Honest, ends("right", 1, 99)},
		"a read of a refused write":   {Lasting, sees(4, "right", 1, 3)},
		"a list that changed order":   {Lasting, sees(4, "list", 1, 0)},
		"a write on an outdated read": {Ordered, sees(1, "list")},
		"a read of half a call":       {Ordered, sees(4, "left", 0, 2)},
		"a consistent but stale read": {Ordered, func(h History) { h.Calls[4].Saw = saw{"list": {0}, "left": {0}, "right": {}} }},
		"a write before its call":     {Ordered, func(h History) { h.Calls[0] = Call{Began: 8, AddsTo: h.Calls[0].AddsTo} }},
		"write skew over listings": {Ordered, func(h History) {
			clear(h.Calls)
			h.Calls[0] = Call{Ended: 5, Outcome: Acknowledged, AddsTo: []string{"left"}, Saw: saw{"right": {}}}
			h.Calls[1] = Call{Ended: 5, Outcome: Acknowledged, AddsTo: []string{"right"}, Saw: saw{"left": {}}}
			ends("left", 0)(h)
			ends("list")(h)
		}},
	} {
		h := sound()
		planted.plant(h)
		if found := Judge(h); !slices.ContainsFunc(found, func(v Violation) bool { return v.Rule == planted.rule }) {
			t.Errorf("%s: found %v, and no breach of %q", name, found, planted.rule)
		}
	}
}
