package mesh

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
)

// Among 4,000 boxes that start together, those dials crowded out the planned connections, and so no box became ready.
func TestASiteWhoseBoxesAllStandAsideIsNotDialledBoxAfterBox(t *testing.T) {
	for isAsideToo, mostDials := range map[bool]int64{true: 0, false: 1} {
		scenario(t, func(t *testing.T, w *world) {
			w.warmBoxes = 1
			caller := w.start(w.enrol("caller", "east"), nil)
			hosts := []*host{caller}
			for i := range 8 {
				hosts = append(hosts, w.start(w.enrol(roster.Box(fmt.Sprint("w", i)), "west"), nil))
			}
			w.settle(hosts...)
			before := caller.Stats().Dials
			caller.StandAside(isAsideToo)
			for _, h := range hosts[1:] {
				h.StandAside(true)
			}
			time.Sleep(20 * time.Second)
			if dials := caller.Stats().Dials - before; dials > mostDials {
				t.Errorf("a box dialled %d times (it stands aside too: %v)", dials, isAsideToo)
			}
		})
	}
}
