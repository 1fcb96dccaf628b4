//go:build faults

package faults

import (
	"strconv"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// Refusing all of this flood would take more than the boxes' whole CPU.
func TestRefusalsLeaveReadsTheirShareOfTheCPU(t *testing.T) {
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
		t.Errorf("goodput fell to %.0f reads/s, from %.0f", goodput, capacity)
	}
}
