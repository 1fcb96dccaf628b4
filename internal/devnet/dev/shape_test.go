package dev

import (
	"testing"
	"time"
)

func TestRoundTripsSpanThePromisedRangeAtAnySize(t *testing.T) {
	for _, sites := range []int{3, 5, 17, 100} {
		topology := Shape{Sites: sites, Boxes: 1}.topology()
		least := time.Hour
		most := time.Duration(0)
		for i, a := range topology.Sites {
			for _, b := range topology.Sites[:i] {
				least = min(least, topology.RTT(a.Name, b.Name))
				most = max(most, topology.RTT(a.Name, b.Name))
			}
		}
		if least.Round(time.Microsecond) != 5*time.Millisecond || most != 80*time.Millisecond {
			t.Errorf("%d sites are %v to %v apart", sites, least, most)
		}
	}
}

func TestADirectoryKeepsItsShapeAndMayOnlyGrow(t *testing.T) {
	dir := t.TempDir()
	if _, err := (Shape{Sites: 3, Boxes: 4, DiskMB: 7}).settle(dir); err != nil {
		t.Fatal(err)
	}
	if got, err := (Shape{Sites: 4}).settle(dir); err != nil || got != (Shape{Sites: 4, Boxes: 4, DiskMB: 7}) {
		t.Errorf("with one more site: %+v, %v", got, err)
	}
	if _, err := (Shape{Sites: 3}).settle(dir); err == nil {
		t.Error("a site was left out")
	}
}
