package generate

import (
	"slices"
	"testing"

	"harborline.example/tidewater/lab/bench/workload"
)

func TestNeighboursFailTogetherUnlessFailuresAreSpread(t *testing.T) {
	site := workload.Site{Name: "arena", Boxes: 6}
	b := site.BoxNames()
	for spread, want := range map[bool][]string{false: {b[0], b[1], b[2]}, true: {b[0], b[2], b[4]}} {
		if got := racks([]workload.Site{site}, 2, spread); !slices.Equal(got[0], want) {
			t.Errorf("with spread %v, the machines have %v", spread, got)
		}
	}
}
