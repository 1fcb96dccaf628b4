package mesh

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/transport/peer"
)

// A publisher of 150 feeds has over a thousand children. It can't stay connected to them all, so each renewal would be a handshake.
func TestStandingOrdersBetweenColdBoxesNeedNoDial(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		s := newTwoSites(w)
		for _, kind := range []peer.Kind{peer.KindOrder, peer.KindOrderRegister} {
			_, _ = s.asker.Call(t.Context(), s.holder.member.Box, peer.Message{Kind: kind}) // it has no handler there
		}
		for _, kind := range []peer.Kind{peer.KindOrderEnd, peer.KindParcel} {
			s.asker.Send(s.holder.member.Box, peer.Message{Kind: kind})
		}
		time.Sleep(time.Second)
		if s.asker.Link(s.holder.member.Box).Warm {
			t.Error("the box was dialled")
		}
	})
}
