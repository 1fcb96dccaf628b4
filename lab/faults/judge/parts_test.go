package judge

import (
	"slices"
	"testing"
)

// inParts is blameless, with its second version in two parts. Only the first has a copy in site s2.
func inParts() Record {
	r := blameless()
	r.Writes = append(r.Writes, Write{Kind: Put, Name: "a/b", PartOf: 2}, Write{Kind: Put, Name: "a/b", PartOf: 2})
	r.Holdings = append(r.Holdings[:3],
		held(3, "s0-0", 20), held(3, "s0-1", 20), held(3, "s2-1", 20),
		held(4, "s0-0", 20), held(4, "s0-1", 20), held(4, "s1-0", 20))
	return r
}

func TestEachPartOfALargeVersionIsHeldToTheFloorsRules(t *testing.T) {
	staleInACut := func(r *Record) {
		r.Outages = []Outage{{What: "cut", Sites: []string{"s2"}, Span: at(35, 100)}}
		r.Reads[1].Version = 5
		r.Reads[1].Content = 1
		r.Reads[1].Stale = true
	}
	for name, test := range map[string]struct {
		plant func(*Record)
		want  []Promise
	}{
		"nothing":          {plant: func(*Record) {}},
		"a part on two":    {plant: func(r *Record) { r.Holdings = r.Holdings[:8] }, want: []Promise{Saved}},
		"a part let go":    {plant: func(r *Record) { r.Holdings[8].Possible.To = at(50, 0).From }, want: []Promise{Placement}},
		"one part cut off": {plant: staleInACut},
		"no part cut off": {want: []Promise{Visible}, plant: func(r *Record) {
			staleInACut(r)
			r.Holdings[8].Box = "s2-1"
		}},
	} {
		r := inParts()
		test.plant(&r)
		var got []Promise
		for _, v := range Judge(r).Violations {
			got = append(got, v.Promise)
		}
		if !slices.Equal(got, test.want) {
			t.Errorf("with %s, it found %v, want %v", name, got, test.want)
		}
	}
}
