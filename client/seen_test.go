package client

import "testing"

func TestAnOldVersionInACutIsNotTakenForASitesNewTarget(t *testing.T) {
	seen := sighting{version: 23, rank: 23, tag: `"23-c0ffee11aaaaaaaa"`}
	rerouted := sighting{version: 19, rank: 30, tag: `"19-c0ffee11bbbbbbbb-r30"`}
	for what, c := range map[string]struct {
		isCurrent, follows bool
		sentTag            string
	}{
		"from a box that is in touch":       {isCurrent: true, follows: true},
		"from one that knew what was seen":  {sentTag: seen.tag, follows: true},
		"from one that was told of another": {sentTag: `"19-c0ffee11bbbbbbbb"`},
		"from one that was told nothing":    {},
	} {
		rerouted.isCurrent = c.isCurrent
		rerouted.sentTag = c.sentTag
		if got := rerouted.follows(seen); got != c.follows {
			t.Errorf("%s: follows is %v", what, got)
		}
	}
}
