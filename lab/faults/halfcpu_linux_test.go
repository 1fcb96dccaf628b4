//go:build faults

package faults

import (
	"strconv"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// No flood warns of this overload: the reads go on as they were, and the boxes slow down.
func TestASiteThatLosesHalfOfItsCPUUnderLoadServesNothingTooOld(t *testing.T) {
	const hogs = 20
	n := harness.Start(t, 3, 2, "--disk-mb", strconv.Itoa(shelfDiskMB))
	victims := n.Site("s2")
	f := newFlood(t, n, victims)
	f.closedLoop(8*len(victims), 2*time.Second)
	_, feed := starve(t, victims, hogs)
	usual := 1.3 * f.closedLoop(16*len(victims), 8*time.Second) // so few riders leave the boxes idle for a third of their time

	defer watchVisibility(t, n)()
	news := &workers{stopping: make(chan struct{})}
	defer news.stop()
	for _, name := range numbered("news", 4) {
		news.every(50*time.Millisecond, func() { n.Boxes[0].Put(name, []byte(time.Now().String())) })
	}
	t.Logf("at %.0f reads/s: %v", usual, f.openLoop(usual, 10*time.Second))
	feed()
	_, feed = starve(t, victims, 2*hogs+len(victims))
	defer feed()
	t.Logf("with half of the CPU: %v", f.openLoop(usual, time.Minute))
}

// Those who are refused ask again at once, so there is no rate at which refusing catches up.
func TestACrowdThatAsksAgainAtOnceStillGetsItsShareOfLargeReads(t *testing.T) {
	const riders = 2000
	n := harness.Start(t, 3, 2, "--disk-mb", strconv.Itoa(shelfDiskMB))
	victims := n.Site("s2")
	f := newFlood(t, n, victims)
	f.closedLoop(8*len(victims), 2*time.Second)
	coreTime, feed := starve(t, victims, 20)
	defer feed()
	f.clock = coreTime
	capacity := f.closedLoop(16*len(victims), 8*time.Second)
	goodput := f.closedLoop(riders, overloadLength)
	t.Logf("capacity %.0f reads/s; goodput %.0f", capacity, goodput)
	if goodput < capacity/2 {
		t.Error("that is under half")
	}
}
