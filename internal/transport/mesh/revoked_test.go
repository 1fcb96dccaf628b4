package mesh

import (
	"context"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

func TestABoxThatIsRevokedWhileItsRequestIsHeldGetsNoAnswer(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		_, b := w.pair(func(_ context.Context, from roster.Member, _ peer.Message) ([]byte, error) {
			w.revoked.Store(from.Box, true)
			return []byte("secret"), nil
		})
		if reply, err := b.Call(t.Context(), "a", peer.Message{Kind: kindOther}); err == nil {
			t.Errorf("it was told %q", reply.Body)
		}
	})
}

func TestNoNoticePassesToOrFromABoxThatHasJustBeenRevoked(t *testing.T) {
	for _, revoked := range []roster.Box{"a", "b"} {
		t.Run(string(revoked), func(t *testing.T) {
			scenario(t, func(t *testing.T, w *world) {
				a, b, _ := laned(w)
				w.revoked.Store(revoked, true)
				a.sendChunks(b, peer.Bulk, 1)
				a.Send("b", peer.Message{Kind: peer.KindAskChunks, Class: peer.Urgent})
				time.Sleep(time.Second)
				if len(b.chunks) > 0 {
					t.Errorf("%d notices passed", len(b.chunks))
				}
			})
		})
	}
}
