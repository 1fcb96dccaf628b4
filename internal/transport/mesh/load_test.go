package mesh

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// hangUp breaks the host's connection to a box, as a thief would to be given a new one.
func (h *host) hangUp(box roster.Box) {
	h.mu.Lock()
	c := h.links[box].current
	h.mu.Unlock()
	c.Close(context.Canceled)
}

func TestABoxGetsNoMoreHandlersByConnectingAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const share = 1024
		var handling atomic.Int64
		w := newWorld(t)
		thief, victim := w.pair(func(ctx context.Context, _ roster.Member, _ peer.Message) ([]byte, error) {
			handling.Add(1)
			<-ctx.Done()
			return nil, nil
		})
		for _, away := range []time.Duration{time.Second, 2 * interestSpan, time.Second} {
			if err := thief.echo(victim.member.Box); err != nil {
				t.Fatal(err)
			}
			for range share {
				thief.Send(victim.member.Box, peer.Message{Kind: kindOther, Class: peer.Bulk})
			}
			time.Sleep(time.Second)
			thief.hangUp(victim.member.Box)
			time.Sleep(away)
		}
		if handling.Load() != share {
			t.Errorf("%d of one box's notices are being handled, want %d", handling.Load(), share)
		}
	})
}

func TestABoxsMessagesAreCountedAtTheSizeThatTheyGrowTo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const mostBytes = 33 << 20
		var held atomic.Int64
		w := newWorld(t)
		thief, victim := w.pair(func(ctx context.Context, _ roster.Member, m peer.Message) ([]byte, error) {
			numbers, err := wire.Question[[]int64](m)
			if err == nil {
				held.Add(int64(8 * len(numbers)))
				<-ctx.Done()
			}
			return nil, err
		})
		for range 100 {
			thief.Send(victim.member.Box, peer.Message{Kind: kindOther, Class: peer.Bulk, Body: wire.Encode(make([]int64, 100_000))})
		}
		time.Sleep(10 * time.Second)
		if held.Load() == 0 || held.Load() > mostBytes {
			t.Errorf("10 MB of one box's messages hold %d bytes", held.Load())
		}
	})
}
