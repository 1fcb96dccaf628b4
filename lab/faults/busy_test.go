//go:build faults

package faults

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

var busyFor = flag.Duration("busy-for", time.Minute, "how long the busy soak's storm and its publishes last")

// At this rate every kill, wipe and image of a disk finds copies that are only in the log of small
// copies, and entries that have been passed on and not yet synced.
func TestSoakAtFiveHundredPublishesASecond(t *testing.T) {
	const (
		perSecond = 500
		// maxOpen bounds the publishes that wait at a box which is paused or cut off. The rest go to others.
		maxOpen = 400
		// calm is how long the publishes go on before the storm, and must all be acknowledged.
		calm = 5 * time.Second
	)
	tr := begin(t, 5, 2)
	tr.load()
	random := rand.New(rand.NewPCG(tr.random.Uint64(), 0))
	var sent, acknowledged atomic.Int64
	publishFor := func(length time.Duration) {
		var publishes sync.WaitGroup
		defer publishes.Wait()
		open := map[*harness.Box]*atomic.Int32{}
		for _, b := range tr.Boxes {
			open[b] = new(atomic.Int32)
		}
		began := time.Now()
		for i := range int(perSecond * length / time.Second) {
			time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / perSecond)))
			willing := slices.DeleteFunc(tr.running(), func(b *harness.Box) bool { return open[b].Load() >= maxOpen })
			if len(willing) == 0 {
				continue
			}
			b := pick(random, willing)
			open[b].Add(1)
			w := judge.Write{Kind: judge.Put, Name: fmt.Sprint("busy/", sent.Add(1))}
			size := random.IntN(1000)
			publishes.Go(func() {
				defer open[b].Add(-1)
				if w := tr.write(b, w, size, ""); w.Acknowledged() {
					acknowledged.Add(1)
				}
			})
		}
	}
	publishFor(calm)
	if acknowledged.Load() != sent.Load() {
		t.Errorf("with nothing broken, %d of %d publishes were acknowledged", acknowledged.Load(), sent.Load())
	}
	var stream sync.WaitGroup
	defer stream.Wait()
	stream.Go(func() { publishFor(*busyFor) })
	tr.storm(*busyFor)
	stream.Wait()
	t.Logf("of %d publishes, %d were acknowledged", sent.Load(), acknowledged.Load())
	tr.finish()
}
