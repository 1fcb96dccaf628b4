package outage_test

import (
	"strings"
	"testing"

	"harborline.example/tidewater/lab/bench/outage"
	"harborline.example/tidewater/lab/bench/workload"
)

func TestWhichBoxesAreLive(t *testing.T) {
	w := &workload.Workload{Sites: []workload.Site{{Name: "a", Boxes: 1}, {Name: "b", Boxes: 1}, {Name: "c", Boxes: 2}}}
	state := outage.NewState(w)
	for _, step := range []struct {
		op           workload.Op
		target, live string
	}{
		{op: workload.Pause, target: "c-*", live: "a-0 b-0"},
		{op: workload.Kill, target: "c-0", live: "a-0 b-0"},
		{op: workload.Resume, target: "c-*", live: "a-0 b-0 c-1"},
		{op: workload.Start, target: "c-0", live: "a-0 b-0 c-0 c-1"},
		{op: workload.Cut, target: "a", live: "b-0 c-0 c-1"},
		{op: workload.Cut, target: "a+c", live: "a-0 c-0 c-1"},
		{op: workload.Cut, target: "c", live: ""},
		{op: workload.Heal, target: "", live: "a-0 b-0 c-0 c-1"},
	} {
		state.Apply(workload.Event{Op: step.op, Box: step.target, Arg: step.target})
		var live []string
		for _, box := range []string{"a-0", "b-0", "c-0", "c-1"} {
			if state.Live(box) {
				live = append(live, box)
			}
		}
		if got := strings.Join(live, " "); got != step.live {
			t.Errorf("after %s %s, live boxes are %q, want %q", step.op, step.target, got, step.live)
		}
	}
}
