package judge

import (
	"slices"
	"testing"
	"time"
)

func TestACopyThatNoLookReadCountsOnlyIfItsReleaseOvertookTheLook(t *testing.T) {
	for name, c := range map[string]struct {
		came, released, went time.Duration
		isSaved              bool
	}{
		"released during the look":          {came: 10, released: 20, went: 40, isSaved: true},
		"it came after the look":            {came: 35, released: 20, went: 40},
		"it went before the release":        {came: 10, released: 20, went: 15},
		"the look had the time, and missed": {came: 10, released: 35, went: 40},
	} {
		r := Record{End: 100, Writes: []Write{
			{Kind: Put, Name: "a/b", Span: Span{From: 1, To: 10}, Status: 201, Version: 1},
			{Kind: Release, Name: "a/b", Span: Span{From: c.released, To: 45}, Status: 204, Target: 1, Version: 2},
		}}
		for _, box := range []string{"s0-0", "s1-0"} {
			r.Holdings = append(r.Holdings, Holding{Write: 1, Box: box, Possible: Span{To: 50}, Certain: Span{From: 30, To: 10}})
		}
		r.Changes = []Change{{Write: 1, Box: "s2-0", Came: true, At: c.came}, {Write: 1, Box: "s2-0", At: c.went}}
		if slices.ContainsFunc(Judge(r).Violations, func(v Violation) bool { return v.Promise == Saved }) == c.isSaved {
			t.Errorf("%s: saved should be %v", name, c.isSaved)
		}
	}
}
