package mesh

import (
	"context"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

func TestTheLedgerIsHeardWhileAChunkWaitsForItsHandler(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		w.answers = []peer.Kind{peer.KindLedgerPropose}
		unlocked := make(chan struct{})
		w.inline = func(h *host, _ roster.Member, m peer.Message) {
			<-unlocked
			h.chunks <- m
		}
		a, b := w.pair(func(context.Context, roster.Member, peer.Message) ([]byte, error) { return nil, nil })
		for i := range 3 {
			a.Send(b.member.Box, peer.Message{Kind: peer.KindChunkData, Body: []byte{byte(i)}})
		}
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := a.Call(ctx, b.member.Box, peer.Message{Kind: peer.KindLedgerPropose}); err != nil {
			t.Errorf("the proposal got %v", err)
		}
		close(unlocked)
		for i := range 3 {
			if m := <-b.chunks; m.Body[0] != byte(i) {
				t.Errorf("chunk %d came in place of %d", m.Body[0], i)
			}
		}
	})
}
