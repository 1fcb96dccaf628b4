package follow

import (
	"context"
	"sync"
	"time"

	"harborline.example/tidewater/internal/roster"
)

const (
	// longestAllowance leaves a held poll within the lease.
	longestAllowance = 5 * time.Second
	// A poll and its answer wait turnsPerAnswer times for the processor at the box that asks.
	turnsPerAnswer = 4
	// While those waits are starvedLag or more, a poll has up to longestOvertime beyond its allowance.
	starvedLag      = 100 * time.Millisecond
	longestOvertime = 15 * time.Second
)

// withTimeToListen is context.WithTimeout, but for a box that is starved, whose answer may be lying
// unread. To give that up would waste it, and narrow the window until the box could never catch up.
// The context's cause tells a timeout.
func (f *Follower) withTimeToListen(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	last := time.Now().Add(timeout + longestOvertime)
	var look func()
	look = func() {
		if ctx.Err() == nil && f.roundPace.ownLag() >= starvedLag && time.Now().Before(last) {
			time.AfterFunc(turnsPerAnswer*starvedLag, look)
		} else {
			cancel(context.DeadlineExceeded)
		}
	}
	timer := time.AfterFunc(timeout, look)
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// A lateness has how long to wait for each box whose answers take over answerTime. A poll that is
// given up is sent again, or to another box, so at a fixed allowance late links would be given more
// polls than prompt ones. The zero value finds all prompt.
type lateness struct {
	mu         sync.Mutex
	allowances map[roster.Box]time.Duration
}

// allowance is how long a box's answer may take, beyond the time for which it holds the poll.
func (l *lateness) allowance(box roster.Box) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return max(answerTime, l.allowances[box])
}

// note takes how long an answer took.
func (l *lateness) note(box roster.Box, took time.Duration, wasHeld bool) {
	prompt := answerTime / 2
	if wasHeld {
		prompt += holdTime
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if took <= prompt {
		delete(l.allowances, box)
		return
	}
	l.setLocked(box, 2*took)
}

// double gives a box twice as long, and reports false if it had the most already.
func (l *lateness) double(box roster.Box) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	had := max(answerTime, l.allowances[box])
	l.setLocked(box, 2*had)
	return had < longestAllowance
}

func (l *lateness) setLocked(box roster.Box, allowance time.Duration) {
	if l.allowances == nil {
		l.allowances = map[roster.Box]time.Duration{}
	}
	l.allowances[box] = min(allowance, longestAllowance)
}
