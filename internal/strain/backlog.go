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
	woke time.Time // when one last showed a pause
}

func unreadFor(ctx context.Context) time.Duration {
	unread, _ := ctx.Value(Unread{}).(time.Duration)
	return unread
}

// note reports whether a flood has begun. A flood makes requests later and later, so one that
// is very late out of a clear sky was held by a pause, and so were those that come next.
func (b *backlog) note(unread time.Duration, limited bool) bool {
	if unread >= pauseLag && !limited {
		b.late, b.woke = 0, time.Now()
	}
	if time.Since(b.woke) < calmSpell {
		return false
	}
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
