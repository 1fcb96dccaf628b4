// Package hosting is the rules by which a running service places itself: it clones, migrates
// or dissolves according to where its own calls come from. It has no network, disk or clock.
//
// The currency is content's: milliseconds of waiting saved each second. A copy's worth is
// rate x delay saved. Its rent is the price of compiling it and of its memory, spread over IdleAfter.
package hosting

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"harborline.example/tidewater/internal/roster"
)

const (
	// maxSides bounds what one copy remembers. A copy with more callers than this soon has clones.
	maxSides = 256
	// forgottenCalls is the decayed count below which a side is dropped.
	forgottenCalls = 0.02
	// recentShare is how much faster than its memory a copy notices that a side has fallen silent.
	recentShare = 5
)

// Distances is the round trips that a box has measured to other sites.
type Distances map[roster.Site]time.Duration

// A Host is a box on which the service runs.
type Host struct {
	Box  roster.Box  `cbor:"1,keyasint"`
	Site roster.Site `cbor:"2,keyasint"`
	// Rate is its calls a second, when it last said.
	Rate float64 `cbor:"3,keyasint,omitempty"`
}

// A Cost is what one copy of a service takes from its box.
type Cost struct {
	CompileTime   time.Duration
	ResidentBytes int64
}

// A Copy is one box's memory of the calls to one service that it runs.
type Copy struct {
	self      roster.Member
	idleAfter time.Duration

	started, lastCall, now time.Time
	own                    Distances
	sides                  map[sideKey]*side
	// queued, busy and finished add up the calls that ended well since the last decision.
	queued, busy time.Duration
	finished     int
	// backlog is the smoothed wait for a worker, and cores how many workers were busy.
	backlog time.Duration
	cores   float64
	// missedMs is the waiting that a migration would have saved, since one began to look right.
	missedMs float64
}

// Nobody forwards calls to an ordinary box, so a copy there would serve
// that box alone, and it is a side by itself. A site's trusted boxes are one side.
type sideKey struct {
	site     roster.Site
	ordinary roster.Box
}

type side struct {
	sideKey
	// box called last, and is the one that would be asked to run a copy.
	box roster.Box
	// calls and recent are counts that decay, slowly and quickly.
	calls, recent float64
	distances     Distances
}

// NewCopy starts a copy's memory. Every time scale is a share of idleAfter.
func NewCopy(now time.Time, self roster.Member, idleAfter time.Duration) *Copy {
	return &Copy{self: self, idleAfter: idleAfter, started: now, lastCall: now, now: now, sides: map[sideKey]*side{}}
}

// Called counts a call that came in at a box. distances, unless nil, replaces what that side last said.
func (c *Copy) Called(now time.Time, from roster.Member, distances Distances) {
	c.lastCall = now
	key := sideKey{site: from.Site}
	if !from.Trusted && from.Box != c.self.Box {
		key.ordinary = from.Box
	}
	s := c.sides[key]
	if s == nil {
		if len(c.sides) >= maxSides {
			return
		}
		s = &side{sideKey: key}
		c.sides[key] = s
	}
	s.box, s.calls, s.recent = from.Box, s.calls+1, s.recent+1
	if distances != nil {
		s.distances = distances
	}
}

// Served counts the load of a call that succeeded. Failures are left out, or a runaway would spread itself.
func (c *Copy) Served(queued, ran time.Duration) {
	c.queued, c.busy, c.finished = c.queued+queued, c.busy+ran, c.finished+1
}

// Cloned forgets the calls that the new copy on box will take from now on.
func (c *Copy) Cloned(box roster.Box, site roster.Site) {
	if site != c.self.Site {
		delete(c.sides, sideKey{site: site})
	}
	delete(c.sides, sideKey{site, box})
	c.backlog = 0
}

// Rate is the copy's calls a second.
func (c *Copy) Rate() float64 {
	calls := 0.0
	for _, s := range c.busiestFirst() {
		calls += s.calls
	}
	return calls / c.memory().Seconds()
}

// Overloaded reports whether calls are queueing for workers.
func (c *Copy) Overloaded() bool { return c.backlog > overloadedAt }

// memory is the time in which a count decays by a factor of e.
func (c *Copy) memory() time.Duration { return c.idleAfter / 2 }

// advance brings the counts up to now, and returns the seconds that passed.
func (c *Copy) advance(now time.Time) float64 {
	elapsed := now.Sub(c.now).Seconds()
	if elapsed <= 0 {
		return 0
	}
	c.now = now
	slow := math.Exp(-elapsed / c.memory().Seconds())
	fast := math.Pow(slow, recentShare)
	maps.DeleteFunc(c.sides, func(_ sideKey, s *side) bool {
		s.calls, s.recent = s.calls*slow, s.recent*fast
		return s.calls < forgottenCalls
	})
	c.backlog = (c.backlog + c.queued/time.Duration(max(c.finished, 1))) / 2
	c.cores = c.cores*fast + c.busy.Seconds()/elapsed*(1-fast)
	c.queued, c.busy, c.finished = 0, 0, 0
	return elapsed
}

// busiestFirst keeps map order out of every decision.
func (c *Copy) busiestFirst() []*side {
	return slices.SortedFunc(maps.Values(c.sides), func(a, b *side) int {
		return cmp.Or(cmp.Compare(b.calls, a.calls), cmp.Compare(a.box, b.box))
	})
}

// delayMs is what a call from one site pays to run at another. A round trip that
// neither end has reported is taken to pass through here, which errs on the far side.
func (c *Copy) delayMs(from, to roster.Site) float64 {
	if from == to {
		return 0
	}
	rtt, ok := c.measured(from, to)
	if !ok {
		in, _ := c.measured(from, c.self.Site)
		out, _ := c.measured(c.self.Site, to)
		rtt = in + out
	}
	return float64(rtt)/float64(time.Millisecond) + crossingMs
}

func (c *Copy) measured(a, b roster.Site) (time.Duration, bool) {
	if a == b {
		return 0, true
	}
	if rtt, ok := c.reportedBy(a)[b]; ok {
		return rtt, true
	}
	if rtt, ok := c.reportedBy(b)[a]; ok {
		return rtt, true
	}
	return unmeasured, false
}

func (c *Copy) reportedBy(site roster.Site) Distances {
	if site == c.self.Site {
		return c.own
	}
	if s := c.sides[sideKey{site: site}]; s != nil {
		return s.distances
	}
	return nil
}

// Nearest returns up to n of hosts, the nearest to a site first.
func Nearest(hosts []Host, site roster.Site, distances Distances, n int) []Host {
	far := func(h Host) time.Duration {
		if h.Site == site {
			return 0
		}
		if rtt, ok := distances[h.Site]; ok {
			return rtt
		}
		return math.MaxInt64
	}
	sorted := slices.Clone(hosts)
	slices.SortFunc(sorted, func(a, b Host) int { return cmp.Or(cmp.Compare(far(a), far(b)), cmp.Compare(a.Box, b.Box)) })
	return sorted[:min(n, len(sorted))]
}
