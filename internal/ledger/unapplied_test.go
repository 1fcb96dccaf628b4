package ledger_test

import (
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// One of them may revoke the box that asks.
func TestABoxPassesOnNoEntriesThatItHasYetToApplyIfOneIsARevocation(t *testing.T) {
	type answer struct {
		Run chain.Run `cbor:"2,keyasint"`
	}
	simulate(t, shape{sites: 5, boxes: 1, trusted: func(site, _ int) bool { return site < 3 }}, func(n *network) {
		const box = "s3-0"
		n.kill(box, "s4-0")
		n.fill([]roster.Box{n.status().Leader}, 16, 200, 10)
		n.require(n.at(n.status().Leader).Revoke(n.Context(), "s4-0"))
		asker := n.Add(roster.Member{Box: "asker", Site: "s3"})
		defer n.Kill("asker")
		n.start(box)
		midway := make(chan struct{})
		asked := make(chan struct{})
		defer close(asked)
		holdUp := sync.OnceFunc(func() {
			close(midway)
			<-asked
		})
		n.at(box).Watch(func(ledger.Change) { holdUp() })
		select {
		case <-midway:
		case <-time.After(time.Minute):
			n.Fatal("it applied nothing")
		}
		a, err := wire.Ask[answer](n.Context(), asker, box, peer.KindLedgerPoll, peer.Urgent, fields{})
		n.require(err)
		if applied := n.at(box).Position(); a.Run.Head.Position > applied {
			n.Errorf("it gave the entries up to %d, and had applied those up to %d", a.Run.Head.Position, applied)
		}
	})
}
