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
	// catchUpTime is several times what a box with CPU to spare takes to read the requests of a long pause.
	catchUpTime = 700 * time.Millisecond
)

// A backlog is what requests show of the kernel's queues. No timer waits in those, so no lag shows them.
// But other boxes' answers do, and a client that is kept there opens another connection, which costs more than a refusal.
type backlog struct {
	late int
	deep time.Time // when a request last showed a deepRead
	// last is when a request was last read, and resumed when one was last read after a gap of pauseLag.
	// That was a pause, and not a lull, if a request lay waiting in it. The latest such gap ended at woke.
	last, resumed, woke time.Time
}

func unreadFor(ctx context.Context) time.Duration {
	unread, _ := ctx.Value(Unread{}).(time.Duration)
	return unread
}

// note reports whether a flood has begun.
func (b *backlog) note(unread time.Duration, limited bool) bool {
	unread = b.lessPause(unread, limited)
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

// lessPause leaves out of a request's wait a pause, and the time to catch up after it. In a flood other
// requests are read while one waits; in a pause none is. So a flood can't pass for one pause after another.
func (b *backlog) lessPause(unread time.Duration, limited bool) time.Duration {
	now := time.Now()
	if now.Sub(b.last) >= pauseLag {
		b.resumed = now
	}
	b.last = now
	if unread >= pauseLag && !limited && unread > now.Sub(b.resumed) {
		b.woke = b.resumed
	}
	return min(unread, now.Sub(b.woke)-catchUpTime)
}

func (b *backlog) draining() bool { return time.Since(b.deep) < drainTime }
