package admission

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
	// For catchUpTime after a pause, all that it left may wait at the gate, up to catchUpWaiting. A box with CPU to spare is through them by then.
	catchUpTime, catchUpWaiting = time.Second, 8 * maxWaiting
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

// note reports whether a flood may have begun. What a pause has left looks the same, and only time will tell them apart.
func (b *backlog) note(unread time.Duration, shedding bool) bool {
	if b.notePause(unread, shedding); min(unread, time.Since(b.woke)-catchUpTime) > deepRead {
		b.deep = time.Now()
	}
	if unread > targetLag {
		b.late = min(b.late+1, floodLate)
	} else if unread < promptRead {
		b.late = max(b.late-1, 0)
	}
	return unread > targetLag && b.late == floodLate
}

// notePause tells a pause by this: in a flood other requests are read while one waits, and in a pause none is.
func (b *backlog) notePause(unread time.Duration, shedding bool) {
	now := time.Now()
	if now.Sub(b.last) >= pauseLag {
		b.resumed = now
	}
	b.last = now
	if unread >= pauseLag && !shedding && unread > now.Sub(b.resumed) {
		b.woke = b.resumed
	}
}

// room is how many may wait at the gate.
func (b *backlog) room() int {
	if time.Since(b.woke) < catchUpTime {
		return catchUpWaiting
	}
	return maxWaiting
}

func (b *backlog) draining() bool { return time.Since(b.deep) < drainTime }
