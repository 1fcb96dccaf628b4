package mesh

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// holdUp delays what a host sends on the connections that it has now.
func (w *world) holdUp(h *host, lag time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, end := range w.dialled {
		if end.host != h {
			end = end.other
		}
		end.mu.Lock()
		end.lag = lag
		end.mu.Unlock()
	}
}

func TestAProposalIsRefusedOnlyIfOneOnANewerConnectionHasOvertakenIt(t *testing.T) {
	for scenario, c := range map[string]struct {
		earlier, later peer.Kind
		want           []string
	}{
		"two proposals":               {earlier: peer.KindLedgerPropose, later: peer.KindLedgerPropose, want: []string{"later"}},
		"a proposal, then other news": {earlier: peer.KindLedgerPropose, later: kindOther, want: []string{"later", "earlier"}},
		"other news, then a proposal": {earlier: kindOther, later: peer.KindLedgerPropose, want: []string{"later", "earlier"}},
	} {
		t.Run(scenario, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const lag = 400 * time.Millisecond
				var mu sync.Mutex
				var taken []string
				w := newWorld(t)
				w.answers = []peer.Kind{peer.KindLedgerPropose}
				a, _ := w.pair(func(_ context.Context, _ roster.Member, m peer.Message) ([]byte, error) {
					mu.Lock()
					defer mu.Unlock()
					taken = append(taken, string(m.Body))
					return nil, nil
				})
				time.Sleep(2 * crossingWindow)
				w.holdUp(a, lag)
				var calling sync.WaitGroup
				calling.Go(func() { a.Call(t.Context(), "b", peer.Message{Kind: c.earlier, Body: []byte("earlier")}) })
				synctest.Wait()
				a.mu.Lock()
				a.dialLocked(a.links["b"])
				a.mu.Unlock()
				time.Sleep(lag / 2)
				a.Call(t.Context(), "b", peer.Message{Kind: c.later, Body: []byte("later")})
				calling.Wait()
				mu.Lock()
				defer mu.Unlock()
				if !slices.Equal(taken, c.want) {
					t.Errorf("%v were taken, want %v", taken, c.want)
				}
			})
		})
	}
}
