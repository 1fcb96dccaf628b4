package player

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/lab/bench/catalogue"
	"harborline.example/tidewater/lab/bench/outage"
	"harborline.example/tidewater/lab/bench/workload"
)

func TestALateMachineSkipsTheRequestsThatItMissedButNotTheFaults(t *testing.T) {
	w := &workload.Workload{Sites: []workload.Site{{Name: "dock", Boxes: 2}}}
	w.Events = workload.List([]workload.Event{
		{At: time.Second, Op: workload.Get, Box: "dock-0", Object: "things/a"},
		{At: time.Second, Op: workload.Get, Box: "dock-1", Object: "things/a"},
		{At: 2 * time.Second, Op: workload.Kill, Box: "dock-0"},
	})
	var injected []workload.Op
	p := New(Config{
		Workload:  w,
		Catalogue: catalogue.New(),
		State:     outage.NewState(w),
		Clock:     func() time.Duration { return 3 * time.Second },
		Boxes:     []string{"dock-0"},
		Inject:    func(e workload.Event) { injected = append(injected, e.Op) },
	})
	p.MissedUntil = p.Clock()
	err := p.Play(t.Context())
	if err != nil || p.Missed != 1 || p.Fired.Load() != 0 || !slices.Equal(injected, []workload.Op{workload.Kill}) {
		t.Errorf("it missed %d, fired %d and injected %v: %v", p.Missed, p.Fired.Load(), injected, err)
	}
}
