package admission

import (
	"context"
	"time"
)

// Unread is a context key. Its value, if it has one, is the time.Duration for which the request lay
// in its socket, or waited to be taken up.
type Unread struct{}

func unreadOf(ctx context.Context) time.Duration {
	unread, _ := ctx.Value(Unread{}).(time.Duration)
	return unread
}

// PortIsFull is a context key. Its value, if it has one, is true if the request's port has lately evicted a connection that was in use.
type PortIsFull struct{}

// Left is a context key. Its value, if it has one, is true if the request's client has left.
// Finding that out is a system call.
type Left struct{}
