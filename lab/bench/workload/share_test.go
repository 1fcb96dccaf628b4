package workload_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/lab/bench/workload"
)

func TestAShareHasItsOwnReadsEveryOtherEventAndBothEnds(t *testing.T) {
	var events []workload.Event
	for i, e := range []struct {
		op  workload.Op
		box string
	}{{"get", "a-0"}, {"get", "a-0"}, {"get", "a-1"}, {"put", "a-0"}, {"get", "a-0"}, {"get", "a-0"}} {
		events = append(events, workload.Event{
			At:     time.Duration(i) * time.Second,
			Op:     e.op,
			Box:    e.box,
			Object: "b/k",
			Arg:    map[workload.Op]string{"put": "5"}[e.op],
		})
	}
	w := &workload.Workload{Sites: []workload.Site{{Name: "a", Boxes: 2, UplinkMbit: 1, BoxMbit: 1, DiskMB: 1}},
		RTTs: []workload.RTT{{A: "a", B: "a"}}, Events: workload.List(events)}
	dir := t.TempDir()
	if err := w.Write(dir); err != nil {
		t.Fatal(err)
	} else if err := w.WriteShares(dir, map[string]string{"a-0": "first", "a-1": "second"}); err != nil {
		t.Fatal(err)
	}
	share, err := workload.LoadShare(dir, filepath.Join(dir, "second"))
	if err != nil {
		t.Fatal(err)
	}
	var got []workload.Event
	for e := range share.Events {
		got = append(got, e)
	}
	if want := []workload.Event{events[0], events[2], events[3], events[5]}; !slices.Equal(got, want) {
		t.Errorf("got %v, and not %v", got, want)
	}
}
