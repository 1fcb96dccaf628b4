package judge

import (
	"testing"
	"time"
)

func TestSitesBehindNATReachEachOtherOnlyWhileBothReachARoutedBox(t *testing.T) {
	minute := Span{From: 0, To: time.Minute}
	for name, c := range map[string]struct {
		outages []Outage
		want    bool
	}{
		"no fault":                  {want: true},
		"cut off together":          {outages: []Outage{{Sites: []string{"s2", "s3"}, Span: minute}}},
		"cut off with a routed box": {outages: []Outage{{Sites: []string{"s0"}, Span: minute}}, want: true},
		"which is dead":             {outages: []Outage{{Sites: []string{"s0"}, Span: minute}, {Box: "s1-0", Span: minute}}},
	} {
		j := judge{Record: Record{Routed: []string{"s0-0", "s1-0"}, Outages: c.outages}}
		if j.reaches("s2-0", "s3-0", minute) != c.want || !j.reaches("s2-0", "s2-1", minute) {
			t.Errorf("%s: want %t between the sites, and true inside one", name, c.want)
		}
	}
}
