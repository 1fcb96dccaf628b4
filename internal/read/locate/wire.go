package locate

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// recordWait is how long a question waits for the ledger to bring a record that the asker already has.
	recordWait = 500 * time.Millisecond
	// maxPointers bounds what one answer can add to a search.
	maxPointers = 6
)

// A question asks whether a box has every one of a run of chunks.
type question struct {
	_          struct{} `cbor:",toarray"`
	Version    object.Version
	First, End int
}

// An answer says so, or else who is thought to have a floor copy.
type answer struct {
	_       struct{} `cbor:",toarray"`
	Has     bool
	Instead []roster.Box
}

func (f *Locator) serveHave(ctx context.Context, _ roster.Member, m peer.Message) ([]byte, error) {
	q, err := wire.Decode[question](m.Body)
	if err != nil {
		return nil, err
	}
	rec, ok := f.Catalog.Lookup(q.Version)
	if !ok {
		ctx, cancel := context.WithTimeout(ctx, recordWait)
		defer cancel()
		_ = f.Catalog.Await(ctx, q.Version)
		rec, ok = f.Catalog.Lookup(q.Version)
	}
	if !ok || q.First < 0 || q.First >= q.End || q.End > rec.Chunks() {
		return wire.Encode(answer{}), nil
	} else if f.hasAll(rec, q.First, q.End) {
		return wire.Encode(answer{Has: true}), nil
	}
	return wire.Encode(answer{Instead: f.Custody.Holders(rec.Version)}), nil
}
