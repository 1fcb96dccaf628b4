//go:build faults

package faults

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
)

// A box with a sliver of a core gets far more publishes than it can save. It must refuse some at
// its gate, break no promise, and then take publishes again with no more CPU than before.
func TestAFloodOfPublishesCostsOnlyRefusals(t *testing.T) {
	const (
		perSecond = 200
		seconds   = 20
	)
	tr := begin(t, 3, 2)
	tr.load()
	victim := tr.Boxes[len(tr.Boxes)-1]
	tr.open(judge.Outage{What: "slow-cpu", Box: victim.Name}, victim)
	_, feed := starve(t, tr.Boxes[len(tr.Boxes)-1:], 30)
	var flood sync.WaitGroup
	var shed, acknowledged atomic.Int64
	pace := time.NewTicker(time.Second / perSecond)
	defer pace.Stop()
	for i := range perSecond * seconds {
		<-pace.C
		flood.Go(func() {
			w := tr.write(victim, judge.Write{Kind: judge.Put, Name: fmt.Sprint("flood/", i)}, 1000, "")
			if w.Acknowledged() {
				acknowledged.Add(1)
			} else if strings.Contains(w.Note, "faster than it can save") {
				shed.Add(1)
			}
		})
	}
	flood.Wait()
	t.Logf("of %d publishes, %d were acknowledged, and %d refused at the gate", perSecond*seconds, acknowledged.Load(), shed.Load())
	if shed.Load() == 0 || acknowledged.Load() == 0 {
		t.Error("the box should have saved some of the flood, and refused some")
	}
	tr.publish(victim, "flood/after", 1000)
	feed()
	tr.end(victim)
	tr.finish()
}
