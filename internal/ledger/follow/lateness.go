package follow

import (
	"context"
	"sync"
	"time"

	"harborline.example/tidewater/internal/ledger/replica"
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
	// longestPull lets the longest run that a log stores cross 20 kbit/s. A run can't be sent in part, since only its end has a seal.
	longestPull = 2 * time.Minute
)

// withTimeToListen is context.WithTimeout for a poll, but does not give up an answer that is on its way. That would waste it, and
// the box could never catch up. So a box that has no lease waits while entries keep arriving, and one that is starved waits
// for what may be lying unread. The context's cause tells a timeout.
func (f *Follower) withTimeToListen(ctx context.Context, from roster.Member, p poll, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	began := time.Now()
	due := began.Add(timeout)
	goesByBytes := !p.Bare && !f.replica.Lease.Within(replica.LeaseTime)
	untilLook := func() time.Duration {
		if goesByBytes {
			return min(time.Until(due), answerTime)
		}
		return time.Until(due)
	}
	var look func()
	look = func() {
		if came := f.net.Arriving(from.Box); goesByBytes && came.After(began) && time.Since(began) < longestPull {
			f.noteSign(sign{from: from, at: came, position: min(p.offered, f.Standing().Lacks)}) // the bytes may be a rider's, so only a pull's count
			due = came.Add(max(timeout, bulkTime))
		}
		switch {
		case ctx.Err() != nil:
		case time.Now().Before(due):
			time.AfterFunc(untilLook(), look)
		case f.roundPace.ownLag() >= starvedLag && time.Since(due) < longestOvertime:
			time.AfterFunc(turnsPerAnswer*starvedLag, look)
		default:
			cancel(context.DeadlineExceeded)
		}
	}
	timer := time.AfterFunc(untilLook(), look)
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
