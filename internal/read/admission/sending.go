package admission

import (
	"context"
	"sync/atomic"
	"time"
)

// Over HTTP/3 the box sends each packet itself, which is most of a read's CPU. And it sends a connection only ten each
// time that it gets to run, so a late box can have a long backlog on a few connections, and little lag to show for it.

// In an overload a connection's unsent answers may take mostSendingRounds between them, for each ten packets.
const mostSendingRounds = 50 * time.Millisecond

// SendingKey is a context key. Its value is a *Sending, unless the kernel sends the answer.
type SendingKey struct{}

// A Sending is an answer's way out.
type Sending struct {
	// Unsent ends once the answer has been sent.
	Unsent context.Context
	// Reads is its connection's count of those that have come to the gate, and are unsent.
	Reads *atomic.Int32
}

func sendingOf(ctx context.Context) *Sending {
	sending, _ := ctx.Value(SendingKey{}).(*Sending)
	return sending
}

// isBackedUpLocked reports whether a read's connection has as many as it can send in time, in a lasting overload.
// At the target lag that is one, which takes about a second for each 140 KB.
func (g *Gate) isBackedUpLocked(ctx context.Context) bool {
	if !g.Shedding() {
		return false
	}
	sending := sendingOf(ctx)
	return sending != nil && time.Duration(sending.Reads.Load())*g.pace.round > mostSendingRounds
}

// countUntilSent is for a read that has not been refused at once.
func countUntilSent(ctx context.Context) {
	if sending := sendingOf(ctx); sending != nil {
		sending.Reads.Add(1)
		context.AfterFunc(sending.Unsent, func() { sending.Reads.Add(-1) })
	}
}
