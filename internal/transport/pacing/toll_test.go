package pacing

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

func TestAStartComesFromAThinNeighbourButBulkGoesRoundIt(t *testing.T) {
	world := peertest.New(1)
	defer world.Close()
	world.SetRTT(func(a, b roster.Site) time.Duration {
		if a == "stadium" || b == "stadium" {
			return 20 * time.Millisecond
		}
		return 5 * time.Millisecond
	})
	p := NewInbound(world.Add(roster.Member{Box: "here-0", Site: "here"}))
	halt, stadium := roster.Member{Box: "halt-0", Site: "halt"}, roster.Member{Box: "stadium-0", Site: "stadium"}
	world.Add(halt)
	world.Add(stadium)
	p.Told(halt.Site, 5200*time.Microsecond)
	p.Told(stadium.Site, 500*time.Microsecond)
	for class, nearer := range map[peer.Class]bool{peer.Urgent: true, peer.Bulk: false} {
		chunk := Transfer{Class: class, Bytes: object.ChunkBytes}
		if near, far := p.Expect(halt, chunk)+p.Toll(halt.Site, chunk), p.Expect(stadium, chunk)+p.Toll(stadium.Site, chunk); near < far != nearer {
			t.Errorf("class %d: the halt costs %v and the stadium %v", class, near, far)
		}
	}
}
