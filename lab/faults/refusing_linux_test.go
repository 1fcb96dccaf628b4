//go:build faults

package faults

import (
	"strconv"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// One box has more riders than it has time even to refuse, and each asks again at once. Other boxes' messages lie in
// their sockets as those requests do, but the box must keep up with the ledger. The log has the price that lab/scale charges for.
func TestRefusingDoesNotKeepABoxFromTheLedger(t *testing.T) {
	const riders = 5000
	n := harness.Start(t, 3, 2, "--disk-mb", strconv.Itoa(shelfDiskMB))
	victim := n.Boxes[len(n.Boxes)-1:]
	f := newFlood(t, n, victim)
	defer watchVisibility(t, n)()
	boxTime, _ := starve(t, victim, 0)
	_, feed := starve(t, victim, 20)
	defer feed()

	var o outcomes
	crowd := &workers{stopping: make(chan struct{})}
	began := boxTime()
	for range riders {
		crowd.every(0, func() { f.read(&o) })
	}
	time.Sleep(overloadLength)
	crowd.stop()
	o.offeredFor = boxTime() - began

	if o.refused.Load() < riders {
		t.Fatalf("the box was not overloaded: %v", &o)
	}
	t.Logf("a refusal took at most %v, with all else that the box did counted in: %v", o.offeredFor/time.Duration(o.refused.Load()), &o)
}
