package connlimit

import (
	"context"
	"sync/atomic"
	"time"
)

// maxBacklogBytes is a piece each of eight answers. A client with so much to take gains nothing by having more made ready.
const maxBacklogBytes = 512 << 10

// A Backlog is the bytes of a connection's answers that are ready, and that its client has yet to take.
//
// In HTTP/1.1 a client that doesn't read is given no more work, because its next request lies unread. In HTTP/2 it can have
// hundreds of answers made for one packet. Evicting it then frees the memory, but the CPU has been spent, and it comes back.
type Backlog struct {
	bytes atomic.Int64
	turn  chan struct{} // has room for one
}

// Add counts bytes that the client could take now.
func (b *Backlog) Add(bytes int) { b.bytes.Add(int64(bytes)) }

// Taken undoes Add, and lets one waiting request begin.
func (b *Backlog) Taken(bytes int) {
	b.bytes.Add(-int64(bytes))
	b.passTurn()
}

// AwaitTurn holds a new request back while the backlog is large, until the client takes something or ctx ends.
// It waits no longer than the grace, since a client may leave some answers unread and still want another.
func (b *Backlog) AwaitTurn(ctx context.Context) {
	if !b.isLarge() {
		return
	}
	timer := time.NewTimer(grace)
	defer timer.Stop()
	select {
	case <-b.turn:
	case <-timer.C:
	case <-ctx.Done():
	}
	if !b.isLarge() {
		b.passTurn()
	}
}

func (b *Backlog) isLarge() bool { return b.bytes.Load() >= maxBacklogBytes }

func (b *Backlog) passTurn() {
	select {
	case b.turn <- struct{}{}:
	default:
	}
}
