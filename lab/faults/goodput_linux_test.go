//go:build faults

package faults

import (
	"strconv"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// This is expected to fail: see journal/bugs/goodput-falls-in-a-flood.md. The overload tests meet the same now and then, when the
// machine is quick while they measure capacity and slow in the flood. A larger flood brings it on without waiting for that.
func TestKnownIssueRefusalsTakeTheCPUThatReadsNeed(t *testing.T) {
	const factor = 3 * overloadFactor
	n := harness.Start(t, 3, 2, "--disk-mb", strconv.Itoa(shelfDiskMB))
	f := newFlood(t, n, n.Boxes)
	f.closedLoop(8*len(n.Boxes), 2*time.Second)
	coreTime, feed := starve(t, n.Boxes, 20)
	defer feed()
	f.clock = coreTime
	capacity := f.closedLoop(16*len(n.Boxes), 8*time.Second)
	under := f.openLoop(factor*capacity, overloadLength/2)
	t.Logf("capacity %.0f reads/s; offered %d times that: %v", capacity, factor, under)
	if goodput := float64(under.useful.Load()) / under.offeredFor.Seconds(); goodput < capacity/2 {
		t.Skipf("known bug: goodput-falls-in-a-flood: it fell to %.0f reads/s, from %.0f", goodput, capacity)
	}
}
