package figures

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/workload"
)

func TestWorkIsDividedByRoleAndASilentVoterStaysAVoter(t *testing.T) {
	const step = StepLength
	uses := []history.BoxUse{
		{To: step, Box: "a-0", Counted: step, Trusted: true, Voter: true, Leader: true, Leads: 2},
		{To: step, Box: "a-1", Counted: step, Trusted: true, Voter: true},
		{From: step, To: 2 * step, Box: "a-1", Trusted: true},
		{To: step, Box: "b-0", Counted: step, Messages: 50, Kinds: map[peer.Kind]int64{peer.KindPing: 50}},
		{From: step, To: 2 * step, Box: "b-0", Counted: step, Messages: 500},
	}
	record := history.Record{
		Faults: []history.Fault{{Began: step, Op: workload.SlowCPU, Box: "b-0"}},
		BoxUses: func(yield func(history.BoxUse, error) bool) {
			for i := 0; i < len(uses) && yield(uses[i], nil); {
				i++
			}
		},
	}
	r := Report{PhaseOrder: []string{"calm"}, Steps: []Step{{Phase: "calm"}, {Phase: "calm"}}}
	if err := r.addRoles([]history.Record{record}); err != nil {
		t.Fatal(err)
	}
	var got string
	for _, role := range r.Roles {
		got += fmt.Sprintf("%s %v %v; ", role.Name, role.Messages, role.Kinds)
	}
	if want := "ordinary 10 map[Ping:10]; voter 0 map[]; leader 0 map[]; slowed 100 map[]; "; got != want {
		t.Errorf("the roles are %q, want %q", got, want)
	}
	if len(r.Leads) != 2 || r.Leads[0] != (Lead{ByS: (5 * time.Second).Seconds(), Box: "a-0"}) {
		t.Errorf("the lead was taken by %v", r.Leads)
	}
}
