package workload

import (
	"strings"
	"testing"
)

func TestOnlyVotersAndThoseThatTakePublishesAreTrusted(t *testing.T) {
	network := func(names string) (sites []Site) {
		for _, name := range strings.Fields(names) {
			sites = append(sites, Site{Name: name, Boxes: 4})
		}
		return sites
	}
	for _, c := range []struct {
		name               string
		w                  Workload
		putThrough, killed map[string]bool
		want               string
	}{
		{name: "five sites have a voter each", w: Workload{Sites: network("a b c d e f g")}, want: "a-0 b-0 c-0 d-0 e-0"},
		{name: "two sites share five voters", w: Workload{Sites: network("a b")}, want: "a-0 a-1 a-2 b-0 b-1"},
		{
			name:       "publishers' boxes are among the five",
			w:          Workload{Sites: network("a b c d e f g"), Objects: []Object{{Site: "g"}, {Site: "f"}}},
			putThrough: map[string]bool{"f-2": true},
			want:       "a-0 b-0 c-0 f-2 g-0",
		},
		{
			name:       "a publisher falls back on trusted boxes",
			w:          Workload{Sites: network("a b c d e")},
			putThrough: map[string]bool{"e-3": true},
			killed:     map[string]bool{"e-3": true, "e-0": true, "b-0": true},
			want:       "a-0 b-0 c-0 d-0 e-0 e-1 e-3",
		},
	} {
		if got := strings.Join(c.w.chooseTrusted(c.putThrough, c.killed), " "); got != c.want {
			t.Errorf("%s: got %s, want %s", c.name, got, c.want)
		}
	}
}
