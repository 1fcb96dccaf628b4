package strain

import (
	"context"
	"time"
)

// Unread is a context key. Its value, if it has one, is the time.Duration for which the request lay in its socket.
type Unread struct{}

const (
	// A request was read promptly within promptRead, and late after targetLag. A flood is floodLate more
	// of the second kind than the first, which is over half a second of a busy box's reads.
	promptRead = 20 * time.Millisecond
	floodLate  = 64
	// In a lasting overload a request that lay for longer than staleRead is refused.
	staleRead = 200 * time.Millisecond
	// One that lay for deepRead shows that the box is losing. For drainTime, it then does little but refuse.
	deepRead, drainTime = 600 * time.Millisecond, 200 * time.Millisecond
	drainLimit          = 2
)

// A backlog is what requests show of the kernel's queues. No timer waits in those, so no lag shows them.
// But other boxes' answers do, and a client that is kept there opens another connection, which costs more than a refusal.
type backlog struct {
	late int
	deep time.Time // when a request last showed a deepRead
}

func unreadFor(ctx context.Context) time.Duration {
	unread, _ := ctx.Value(Unread{}).(time.Duration)
	return unread
}

// note reports whether a flood has begun.
func (b *backlog) note(unread time.Duration) bool {
	if unread > deepRead {
		b.deep = time.Now()
	}
	if unread > targetLag {
		b.late = min(b.late+1, floodLate)
	} else if unread < promptRead {
		b.late = max(b.late-1, 0)
	}
	return unread > targetLag && b.late == floodLate
}

func (b *backlog) draining() bool { return time.Since(b.deep) < drainTime }
