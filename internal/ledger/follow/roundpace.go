package follow

import (
	"maps"
	"math"
	"sync"
	"time"

	"harborline.example/tidewater/internal/roster"
)

const (
	// leastRoundGap is the least time between the rounds that one box sends. All who wait
	// meanwhile, its own readers and its children, share the next. So the leader makes at most 20
	// beats a second.
	leastRoundGap = 50 * time.Millisecond
	// longestRoundGap leaves a 404 time for two hops that are both as slow.
	longestRoundGap = 500 * time.Millisecond
	// gapPerAsker shares 100 challenges a second among the boxes that want early beats.
	gapPerAsker = 10 * time.Millisecond
	// askerLife is how long a box counts as one of those.
	askerLife = 2 * longestRoundGap

	// Each time that a box's work is seen to run lateLag late, it doubles its gaps. They halve
	// again in slowdownHalfLife, which is long, since its children's rest is what ends its
	// lateness.
	lateLag          = 25 * time.Millisecond
	slowdownHalfLife = 15 * time.Second
	maxSlowdown      = 2 * float64(longestRoundGap/leastRoundGap)
	// lagSampleGap outlasts the lag that one pause leaves.
	lagSampleGap = 300 * time.Millisecond
)

// A roundPace sets the rate at which a box is challenged, and at which it passes challenges on. The
// rate depends neither on the number of boxes below it nor on their readers, and falls while it is
// late.
type roundPace struct {
	// lag, if set, is how long work that is ready has lately waited to run.
	lag func() time.Duration

	mu     sync.Mutex
	askers map[roster.Box]time.Time
	// slowdown multiplies the gaps. It is as of sampled.
	slowdown float64
	sampled  time.Time
}

// gapFor notes a challenge, and returns the least time that its sender should leave between two.
func (p *roundPace) gapFor(asker roster.Box, wantsRenewal bool) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(p.askers, func(_ roster.Box, at time.Time) bool { return now.Sub(at) > askerLife })
	if p.askers == nil {
		p.askers = map[roster.Box]time.Time{}
	}
	if wantsRenewal && len(p.askers) < int(longestRoundGap/gapPerAsker) {
		p.askers[asker] = now
	}
	return p.slowedLocked(max(leastRoundGap, time.Duration(len(p.askers))*gapPerAsker))
}

// ownGap is the least time between this box's own rounds.
func (p *roundPace) ownGap() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.slowedLocked(leastRoundGap)
}

// isLate reports whether work is waiting to run at this box.
func (p *roundPace) isLate() bool { return p.ownLag() >= lateLag }

func (p *roundPace) ownLag() time.Duration {
	if p.lag == nil {
		return 0
	}
	return p.lag()
}

func (p *roundPace) slowedLocked(gap time.Duration) time.Duration {
	since := time.Since(p.sampled)
	if since >= lagSampleGap {
		p.sampled = time.Now()
		p.slowdown = max(1, p.slowdown*math.Exp2(-since.Seconds()/slowdownHalfLife.Seconds()))
		if p.isLate() {
			p.slowdown = min(2*p.slowdown, maxSlowdown)
		}
	}
	return min(time.Duration(float64(gap)*p.slowdown), longestRoundGap)
}
