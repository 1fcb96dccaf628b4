package judge

import (
	"slices"
	"testing"
)

// A deploy's file is saved, the answer is lost, and the file is sent again. Site s0 is then cut off, and refuses a read of it.
func TestOnlyTheUploadThatAReleaseMayLinkIsOwedToAReader(t *testing.T) {
	var (
		inReach      = []string{"s0-0", "s2-0", "s3-1"}
		onAMate      = []string{"s0-1", "s2-1", "s3-0"}
		beyondTheCut = []string{"s1-1", "s2-1", "s3-0"}
	)
	for name, scene := range map[string]struct {
		first, second  []string
		collected      []string // the boxes that later let go of the second
		healthy, blame bool
	}{
		"one upload, in reach":             {first: inReach, blame: true},
		"two, and one is out of reach":     {first: inReach, second: beyondTheCut},
		"two, and both are in reach":       {first: inReach, second: onAMate, blame: true},
		"two, with no cut":                 {first: inReach, second: beyondTheCut, healthy: true, blame: true},
		"the other never had a floor":      {first: inReach, second: beyondTheCut[:2], blame: true},
		"the other is collected as unused": {first: inReach, second: beyondTheCut, collected: beyondTheCut, blame: true},
	} {
		r := Record{End: at(0, 200).To, Writes: []Write{{Kind: Put, Name: IndexName}}}
		r.Orders = []Order{{Files: map[string]int{IndexName: 1}, Box: "s2-1", Span: at(0, 2), Release: 7}}
		r.Visits = []Visit{{Read: Read{Name: IndexName, Box: "s0-0", Memory: Nothing, Status: 503, Span: at(45, 46)}}}
		if !scene.healthy {
			r.Outages = []Outage{{What: "cut", Sites: []string{"s0"}, Span: at(30, 60)}}
		}
		for upload, boxes := range map[string][]string{"first": scene.first, "second": scene.second} {
			for _, box := range boxes {
				r.Holdings = append(r.Holdings, held(1, box, 1))
				r.Changes = append(r.Changes, Change{Write: 1, Upload: upload, Box: box, Came: true, At: at(0, 1).To})
			}
		}
		for _, box := range scene.collected {
			r.Changes = append(r.Changes, Change{Write: 1, Upload: "second", Box: box, At: at(0, 100).To})
		}
		violations := Judge(r).Violations
		blamed := slices.ContainsFunc(violations, func(v Violation) bool { return v.Promise == Visible })
		if blamed != scene.blame {
			t.Errorf("%s: blamed is %t, with %v", name, blamed, violations)
		}
	}
}
