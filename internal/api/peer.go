package api

import (
	"cmp"
	"context"
	"time"

	"harborline.example/tidewater/internal/object"
)

// A Peer is all that the order of writes needs to know of a request's connection. Any goroutine may use it.
type Peer interface {
	// Place is where the request stands among those that have come to this box.
	Place() Place
	// Fence is a position that the ledger had reached before the client's leaving can have reached the box.
	// It begins as one from before the connection was opened.
	Fence() object.Version
	// IsWaitingAt reports whether the client is waiting for its answer, going by all that had reached the box at the call.
	// If it is, the connection's fence rises to a position, which the caller must have read before the call. Ask only once the body has ended.
	IsWaitingAt(object.Version) bool
}

// A Place orders the writes whose clients did not wait.
type Place struct {
	// Opened is when the connection was accepted.
	Opened time.Time
	// Arrived is when the request reached its handler or, for a connection's first, when that was accepted.
	// HTTP/2 streams that opened together have the same, since their order can't be told.
	Arrived time.Time
}

// Before goes by the opening of connections, and then by the order within one.
func (p Place) Before(other Place) bool {
	return cmp.Or(p.Opened.Compare(other.Opened), p.Arrived.Compare(other.Arrived)) < 0
}

// CheckAwaited refuses a change of settings, or a release, whose client has left, given the request's own context.
// A client that has given up, perhaps on a box that was paused, may since have had a later change confirmed.
func CheckAwaited(ctx context.Context) error {
	if !ClientOf(ctx).IsWaitingAt(0) {
		return object.Refuse(object.NotNow, "the change was not made, since its client did not wait for the answer")
	}
	return nil
}
