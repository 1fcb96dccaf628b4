package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// A drawnWrite gives the page its own index as a size.
type drawnWrite struct {
	client
	// leftAt is the furthest that any box had got when the client left.
	leftAt object.Version
	err    error
}

func TestAmongRandomPutsAndDeploysNoneThatIsAbandonedUndoesALaterOne(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			simulate(t, fiveBoxes, func(n *network) {
				writes := drawWrites(n, rand.New(rand.NewPCG(seed, 0)))
				time.Sleep(10 * time.Second)
				leader := n.at(n.status().Leader)
				tookEffect := map[int64]bool{}
				for rec, found := leader.Newest(page); found; rec, found = leader.At(page, rec.Previous) {
					tookEffect[rec.Size] = true
					if w := writes[rec.Size]; w.hasLeft.Load() && rec.Previous > w.leftAt {
						n.Errorf("write %d replaced version %d, though its client had left by %d", rec.Size, rec.Previous, w.leftAt)
					}
				}
				for i, w := range writes {
					if w.err == nil && !tookEffect[int64(i)] {
						n.Errorf("write %d was acknowledged, and is no version", i)
					}
				}
				if len(tookEffect) == 0 {
					n.Error("no write took effect")
				}
			})
		})
	}
}

// drawWrites makes overlapping writes at any box, whose proposals are held up, and half of whose clients leave.
func drawWrites(n *network, random *rand.Rand) (writes []*drawnWrite) {
	var mu sync.Mutex
	upTo := func(most time.Duration) time.Duration {
		mu.Lock()
		defer mu.Unlock()
		return time.Duration(random.Int64N(int64(most)))
	}
	const count = 24
	var changes [count]change
	for i := range changes {
		writes = append(writes, &drawnWrite{client: client{box: n.at(n.all[random.IntN(len(n.all))])}})
		changes[i] = []change{putPage, deployFile("index.html")}[random.IntN(2)]
	}
	n.SetFilter(func(_, _ roster.Box, m peer.Message) bool {
		if m.Kind == peer.KindLedgerPropose {
			time.Sleep(upTo(400 * time.Millisecond))
		}
		return true
	})
	var clients sync.WaitGroup
	for i, w := range writes {
		clients.Go(func() {
			time.Sleep(upTo(3 * time.Second))
			clients.Go(func() { w.err = changes[i](n, &w.client, int64(i)) })
			if i%2 == 0 {
				return
			}
			time.Sleep(upTo(300 * time.Millisecond))
			w.hasLeft.Store(true)
			for _, box := range n.all {
				w.leftAt = max(w.leftAt, n.at(box).Position())
			}
		})
	}
	clients.Wait()
	return writes
}
