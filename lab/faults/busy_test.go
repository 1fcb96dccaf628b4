package faults

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
)

var busyFor = flag.Duration("busy-for", time.Minute, "how long the busy soak's storm and its publishes last")

// At this rate every kill, wipe and image of a disk finds copies that are only in the log of small
// copies, and entries that have been passed on and not yet synced.
func TestSoakAtFiveHundredPublishesASecond(t *testing.T) {
	const (
		perSecond = 500
		// maxOpen bounds the publishes that wait at boxes which are paused or cut off.
		maxOpen = 2000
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
		open := make(chan struct{}, maxOpen)
		began := time.Now()
		for i := range int(perSecond * length / time.Second) {
			time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / perSecond)))
			select {
			case open <- struct{}{}:
			default:
				continue
			}
			b := tr.somewhere(random)
			w := judge.Write{Kind: judge.Put, Name: fmt.Sprint("busy/", sent.Add(1))}
			size := random.IntN(1000)
			publishes.Go(func() {
				defer func() { <-open }()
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
