package ledger

import "testing"

// Otherwise the leader could put the dead process's write, which it has admitted already, after its successor's.
func TestASuccessorWaitsForTheDeadProcesssWriteThatIsUnderWay(t *testing.T) {
	const (
		box       = "s1-0"
		dead      = runID(1)
		successor = runID(2)
	)
	var ws writers
	if !ws.begin(box, proposal{Run: dead, Position: 10}, 10) {
		t.Fatal("a box's first write was refused")
	}
	// Other boxes' entries take the log past the fence meanwhile.
	if ws.begin(box, proposal{Run: successor, Position: 12}, 12) {
		t.Fatal("the successor's write began beside the dead process's")
	}
	ws.end(box, 13)
	if ws.begin(box, proposal{Run: successor, Position: 12}, 13) {
		t.Fatal("a run that has not seen the last write took its writer's place")
	}
	if !ws.begin(box, proposal{Run: successor, Position: 13}, 13) {
		t.Error("the successor is refused though it has caught up")
	}
}
