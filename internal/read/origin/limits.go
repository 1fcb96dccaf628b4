package origin

import (
	"context"
	"sync"
	"time"

	"harborline.example/tidewater/internal/roster"
)

const (
	// maxRequests is how many requests an origin has from the network at once.
	maxRequests = 16
	// An answer with no length that has been waited for longTime may never end, as a camera's doesn't. Half may be such.
	longTime        = time.Second
	maxLongRequests = maxRequests / 2

	// An origin gets so many requests for names that it turns out not to give. One box can have half, so that a scan there leaves the rest for others.
	missBurst       = 60
	missesPerSecond = 10
	// A box that misses no more than this is not where a scan is, and goes on when scans have spent all of that.
	quietBurst           = 3
	quietMissesPerSecond = 0.1
)

// limits protect one origin, and its readers from each other.
type limits struct {
	requests, longRequests chan struct{} // a token for each that is under way
	room                   room
	shelter                shelter

	mu    sync.Mutex
	all   allowance
	byBox map[roster.Box]*boxMisses
}

type boxMisses struct{ share, quiet allowance }

func newLimits() *limits {
	return &limits{
		requests:     make(chan struct{}, maxRequests),
		longRequests: make(chan struct{}, maxLongRequests),
		room:         newRoom(),
		shelter:      newShelter(),
		all:          allowance{burst: missBurst, perSecond: missesPerSecond},
		byBox:        map[roster.Box]*boxMisses{},
	}
}

// admitLong reports whether one more answer may be long. If so, it counts until ctx ends.
func (l *limits) admitLong(ctx context.Context) bool {
	select {
	case l.longRequests <- struct{}{}:
		context.AfterFunc(ctx, func() { <-l.longRequests })
		return true
	default:
		return false
	}
}

// mayGuess reports whether a box may have the origin asked for a name that it is not known to have.
func (l *limits) mayGuess(asker roster.Box, now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	box := l.byBox[asker]
	return box == nil || box.share.left(now) && (l.all.left(now) || box.quiet.left(now))
}

func (l *limits) chargeMiss(asker roster.Box, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	box := l.byBox[asker]
	if box == nil {
		box = &boxMisses{
			share: allowance{burst: missBurst / 2, perSecond: missesPerSecond / 2},
			quiet: allowance{burst: quietBurst, perSecond: quietMissesPerSecond},
		}
		l.byBox[asker] = box
	}
	// No debt runs up beyond a burst or so, or a box, or all of them, would pay for a scan long after it.
	box.share.charge(now)
	if l.all.left(now) || !box.quiet.left(now) {
		l.all.charge(now)
	}
	if box.quiet.left(now) {
		box.quiet.charge(now)
	}
}
