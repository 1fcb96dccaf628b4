package publish

import (
	"context"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// takeTimeout is how long a chunk may take over a hop. So a hop that is kept moves a window in this time: 4 MB/s.
const takeTimeout = 2 * time.Second

// take returns the bytes that a piece's Take describes, or nil.
func (r *receiver) take(ctx context.Context, p piece) []byte {
	if p.Take.Length > object.ChunkBytes || p.Take.Length <= 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, takeTimeout)
	defer cancel()
	request, _ := cbor.Marshal(relay{Upload: p.Upload, Offset: p.Offset, Length: p.Take.Length}) // can't fail
	reply, err := r.net.Call(ctx, p.Take.From, peer.Message{Kind: peer.KindRelay, Class: peer.Bulk, Body: request})
	if err != nil || !p.Take.Sum.Verify(0, reply.Body) {
		return nil
	}
	return reply.Body
}

// relay answers any box that knows the upload's id, which until the commit only its holders do. It changes nothing.
func (r *receiver) relay(_ context.Context, _ roster.Member, m peer.Message) ([]byte, error) {
	request, err := wire.Question[relay](m)
	if err != nil || !request.inRange() {
		return nil, object.Refuse(object.Malformed, "bad request for staged bytes")
	}
	stage := r.staged(request.Upload)
	if stage == nil {
		return nil, errWithdrawn
	}
	chunk := make([]byte, request.Length)
	if n, err := stage.ReadAt(chunk, request.Offset); n < len(chunk) {
		return nil, err
	}
	return chunk, nil
}

// inRange reports whether the request is for at most a chunk, at an offset that could exist.
func (r relay) inRange() bool {
	return r.Offset >= 0 && r.Length >= 0 && r.Length <= object.ChunkBytes
}

func (r *receiver) staged(upload object.UploadID) *store.Stage {
	r.mu.Lock()
	defer r.mu.Unlock()
	if a := r.arrivals[upload]; a != nil {
		return a.stage
	}
	return nil
}
