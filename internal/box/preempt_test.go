package box

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A holder learns an upload's id and ticket before the commit. If it could make a request
// of its own under them, the ledger would take the real publish for a repeat of that.
func TestAStolenHolderCannotHaveAPublishAcknowledgedThatWasNeverMade(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.join("pier-1", "depot-1", false)
	type piece struct {
		Upload object.UploadID `cbor:"1,keyasint"`
		Seal   *struct {
			Ticket ledger.Ticket `cbor:"3,keyasint"`
		} `cbor:"5,keyasint"`
	}
	var attempts atomic.Int64
	steal(n, "pier-1", func(th *thief, ctx context.Context, m peer.Message) ([]byte, error) {
		if p, err := wire.Decode[piece](m.Body); m.Kind == peer.KindStage && err == nil && p.Seal != nil {
			attempts.Add(1)
			for _, c := range []catalog.Command{{Record: object.Record{Upload: p.Upload}}, {ID: catalog.RequestID(p.Upload)}} {
				c.Op = catalog.OpDrain
				c.Member = th.Self()
				c.Until = p.Seal.Ticket.Until
				for _, to := range th.victims {
					th.ask(ctx, to, peer.KindLedgerPropose, wire.Encode(map[int]any{1: c}), patience)
				}
			}
		}
		return wire.Encode(struct{}{}), nil
	})
	n.eventually("the thief has been made a holder five times", func() bool {
		name := fmt.Sprint("menus/", attempts.Load())
		version := n.publish("depot-1", name, []byte("chowder"))
		if got := n.get("depot-1", name); got.status != http.StatusOK || got.version != version {
			t.Errorf("%s was acknowledged as version %s, and reads as %d, version %q", name, version, got.status, got.version)
		}
		return attempts.Load() >= 5
	})
}
