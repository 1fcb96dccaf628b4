// Package hosting is the rules by which a running service places itself: it clones, migrates, gets ready
// nearby or dissolves according to where its own calls come from. It has no network, disk or clock.
//
// The currency is content's: milliseconds of waiting saved each second. A copy's worth is
// rate x delay saved. Its rent is the price of compiling it and of its memory, spread over the Steady time.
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
	// maxSources bounds what one copy remembers. A copy with more callers than this soon has clones.
	maxSources = 256
	// forgottenCalls is the decayed count below which a source is dropped.
	forgottenCalls = 0.02
	// The Steady time is a minute for each day of idleAfter, but shrinks below minSteady only when idleAfter does.
	steadyTimesPerIdle = 24 * 60
	minSteady          = 10 * time.Second
)

// Distances is the round trips that a box has measured to other sites.
type Distances map[roster.Site]time.Duration

// A Host is a box on which the service runs.
type Host struct {
	Box  roster.Box  `cbor:"1,keyasint"`
	Site roster.Site `cbor:"2,keyasint"`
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

	// wanted is when it was last called or invited, and now is the time of the counts.
	wanted, now time.Time
	own         Distances
	sources     map[sourceKey]*source
	// queued adds up the waits for a worker of the calls that finished well since the last decision.
	queued   time.Duration
	finished int
	// backlog is that wait, smoothed.
	backlog time.Duration
}

// A source is where calls come from. Nobody forwards calls to an ordinary box, so a copy there
// would serve that box alone, and it is a source by itself. A site's trusted boxes are one source.
type sourceKey struct {
	site     roster.Site
	ordinary roster.Box
}

type source struct {
	sourceKey
	// box called last, and is the one that would be asked to run a copy.
	box roster.Box
	// calls is a count that decays.
	calls     float64
	distances Distances
}

// Steady is how long demand must last to count as having stayed: ten minutes if idleAfter is ten days.
// It shrinks with idleAfter, but not below the ten seconds in which a few compiles fit.
func Steady(idleAfter time.Duration) time.Duration {
	return max(idleAfter/steadyTimesPerIdle, min(idleAfter, minSteady))
}

// NewCopy starts a copy's memory. Every time scale follows from idleAfter.
func NewCopy(now time.Time, self roster.Member, idleAfter time.Duration) *Copy {
	return &Copy{self: self, idleAfter: idleAfter, wanted: now, now: now, sources: map[sourceKey]*source{}}
}

// Invited notes that another copy expects calls here. It is no call, so invitations don't spread.
func (c *Copy) Invited(now time.Time) { c.wanted = now }

// Poorer reports whether c should give up its place on a full box before other does.
func (c *Copy) Poorer(other *Copy) bool {
	return cmp.Or(cmp.Compare(c.Rate(), other.Rate()), c.wanted.Compare(other.wanted)) < 0
}

// Called counts a call that came in at a box. distances, unless nil, replaces what that source last said.
func (c *Copy) Called(now time.Time, from roster.Member, distances Distances) {
	c.wanted = now
	key := sourceKey{site: from.Site}
	if !from.Trusted && from.Box != c.self.Box {
		key.ordinary = from.Box
	}
	s := c.sources[key]
	if s == nil {
		if len(c.sources) >= maxSources {
			return
		}
		s = &source{sourceKey: key}
		c.sources[key] = s
	}
	s.box = from.Box
	s.calls++
	if distances != nil {
		s.distances = distances
	}
}

// Served counts the load of a call that succeeded. Failures are left out, or a runaway would spread itself.
func (c *Copy) Served(queued time.Duration) {
	c.queued += queued
	c.finished++
}

// Cloned forgets the calls that the new copy on box will take from now on.
func (c *Copy) Cloned(box roster.Box, site roster.Site) {
	if site != c.self.Site {
		delete(c.sources, sourceKey{site: site})
	}
	delete(c.sources, sourceKey{site: site, ordinary: box})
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
func (c *Copy) memory() time.Duration { return Steady(c.idleAfter) / 2 }

// advance brings the counts up to now.
func (c *Copy) advance(now time.Time) {
	if !now.After(c.now) {
		return
	}
	decay := math.Exp(-now.Sub(c.now).Seconds() / c.memory().Seconds())
	maps.DeleteFunc(c.sources, func(_ sourceKey, s *source) bool {
		s.calls *= decay
		return s.calls < forgottenCalls
	})
	c.backlog = (c.backlog + c.queued/time.Duration(max(c.finished, 1))) / 2
	c.now = now
	c.queued = 0
	c.finished = 0
}

// busiestFirst keeps map order out of every decision.
func (c *Copy) busiestFirst() []*source {
	return slices.SortedFunc(maps.Values(c.sources), func(a, b *source) int {
		return cmp.Or(cmp.Compare(b.calls, a.calls), cmp.Compare(a.box, b.box))
	})
}

// delayMs is what a call from one site pays to run at another. A round trip that
// neither end has reported is taken to pass through here, which errs on the far source.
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
	if s := c.sources[sourceKey{site: site}]; s != nil {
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
