package bounds

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/lab/bench/workload"
)

// station has one reading box with so much disk. The floor is 50 ms away, on disks so large that it all goes there.
// Links are fast enough that a wait is a round trip.
func station(t *testing.T, diskMB float64, objects []workload.Object, events []workload.Event) *Demand {
	t.Helper()
	w := &workload.Workload{
		Objects: objects,
		Events:  workload.List(events),
		Sites:   []workload.Site{{Name: "s", Boxes: 1, UplinkMbit: 1e9, BoxMbit: 1e9, DiskMB: diskMB}},
	}
	for _, far := range []string{"x", "y", "z"} {
		w.Sites = append(w.Sites, workload.Site{Name: far, Boxes: 1, UplinkMbit: 1e9, BoxMbit: 1e9, DiskMB: 1e9})
		w.RTTs = append(w.RTTs, workload.RTT{A: "s", B: far, Time: 50 * time.Millisecond})
	}
	d, err := NewDemand(w)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func get(name, span string) workload.Event {
	return workload.Event{Op: workload.Get, Box: "s-0", Object: name, Arg: span}
}

func TestOnlyThePlannerIsAheadOfAFirstRead(t *testing.T) {
	objects := []workload.Object{{Name: "b/old", Bytes: 10_000}, {Name: "b/new", Bytes: 10_000}}
	d := station(t, 1, objects, []workload.Event{
		{Op: workload.Phase, Arg: workload.Warmup}, get("b/old", ""),
		{Op: workload.Phase, Arg: "day"}, get("b/old", ""), get("b/new", ""), get("b/new", ""), get("b/new", ""),
	})
	if got, want := d.LinksAlone(), (Bound{P99Ms: 50, LeftSite: 0.25, IntersiteBytes: 10_000}); got != want {
		t.Errorf("the links alone: %+v, and not %+v", got, want)
	}
	if got, want := Within(d.Plans(), 10_000), (Bound{P99Ms: 0, LeftSite: 0, IntersiteBytes: 10_000}); got != want {
		t.Errorf("the planner: %+v, and not %+v", got, want)
	}
}

func TestThePlannerGivesUpWaitsToKeepWithinItsBytes(t *testing.T) {
	// The disk has room for one popular clip, or for its start and the starts of three that are read once.
	objects := []workload.Object{{Name: "b/hit", Bytes: 1_024_000}}
	events := []workload.Event{}
	for i := range 3 {
		objects = append(objects, workload.Object{Name: fmt.Sprint("b/", i), Bytes: 1_024_000})
		events = append(events, get(fmt.Sprint("b/", i), ""), get("b/hit", ""), get("b/hit", ""))
	}
	plans := station(t, 1.03, objects, events).Plans()
	if got, want := Within(plans, 1e9), (Bound{P99Ms: 0, LeftSite: 0, IntersiteBytes: 3*1_024_000 + 256_000 + 6*768_000}); got != want {
		t.Errorf("with bytes to spare: %+v, and not %+v", got, want)
	}
	if got, want := Within(plans, 5e6), (Bound{P99Ms: 50, LeftSite: 1.0 / 3, IntersiteBytes: 4 * 1_024_000}); got != want {
		t.Errorf("with few: %+v, and not %+v", got, want)
	}
}

func TestANewVersionIsFetchedAgain(t *testing.T) {
	later := get("b/o", "0-99")
	later.At = 2 * currentAfter
	d := station(t, 1, []workload.Object{{Name: "b/o", Bytes: 100}}, []workload.Event{
		get("b/o", ""), {Op: workload.Put, Box: "x-0", Object: "b/o", Arg: "100"}, get("b/o", ""), get("b/o", "100-199"), later})
	if got := d.LinksAlone().LeftSite; got != 2.0/3 {
		t.Errorf("%v of the reads left the site: it should be the first of each version, and the one past the end is no read", got)
	}
}
