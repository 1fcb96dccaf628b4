package api

import (
	"context"

	"harborline.example/tidewater/internal/object"
)

// HandshakeKey is a context key. Its value is a <-chan struct{} that is closed when the client has finished its handshake, or is nil if it has.
type HandshakeKey struct{}

var errUnfinishedHandshake = object.Refuse(object.NotNow, "the connection ended before its handshake did, so the request had no effect")

// AwaitHandshake returns once a request is known to be no replay of HTTP/3's early data. It comes before anything that would leave a trace.
func AwaitHandshake(ctx context.Context) error {
	finished, _ := ctx.Value(HandshakeKey{}).(<-chan struct{})
	if finished == nil {
		return nil
	}
	select {
	case <-finished:
		return nil
	case <-ctx.Done():
		return errUnfinishedHandshake
	}
}
