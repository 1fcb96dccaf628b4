package mesh

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// trickle has all that is now on its way to a host come a hundred bytes at a time, with a gap after each.
func (w *world) trickle(to *host, gap time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, end := range w.dialled {
		if end.host != to {
			end = end.other
		}
		end.mu.Lock()
		var slow []packet
		for _, p := range end.packets {
			for bytes := range slices.Chunk(p.bytes, 100) {
				slow = append(slow, packet{due: p.due.Add(time.Duration(len(slow)) * gap), bytes: bytes})
			}
		}
		end.packets = slow
		end.mu.Unlock()
	}
}

func TestBytesAreSeenToArriveOnAConnectionThatHasBeenReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gap = 100 * time.Millisecond
		w := newWorld(t)
		a, b := w.pair(func(context.Context, roster.Member, peer.Message) ([]byte, error) { return nil, nil })
		time.Sleep(2 * crossingWindow)
		old := b.current("a")
		a.Send("b", peer.Message{Kind: kindOther, Body: make([]byte, 2000)})
		synctest.Wait()
		w.trickle(b, gap)
		a.mu.Lock()
		a.dialLocked(a.links["b"])
		a.mu.Unlock()

		time.Sleep(10 * gap)
		if b.current("a") == old {
			t.Fatal("the connection was not replaced")
		}
		if last := b.Arriving("a"); time.Since(last) > gap {
			t.Errorf("bytes last came at %v, though they still do", last)
		}
		time.Sleep(20 * gap)
		if last := b.Arriving("a"); !last.IsZero() {
			t.Errorf("the message is whole, but was arriving at %v", last)
		}
	})
}
