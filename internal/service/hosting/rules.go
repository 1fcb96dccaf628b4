package hosting

import (
	"fmt"
	"math"
	"slices"
	"time"

	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
)

const (
	// The prices, in milliseconds of a caller's waiting. Compiling is cheap because it happens
	// at low priority while calls go elsewhere. A Go service comes to about 70 ms in all.
	compileSecondMs = 15.0
	residentMBMs    = 0.5
	// crossingMs is added to any call that leaves its site: it uses the uplink, and a cut can fail it.
	crossingMs = 5.0
	// unmeasured stands in for a round trip that nobody has reported yet.
	unmeasured = 40 * time.Millisecond

	// A second copy must be worth cloneAt times its rent, which leaves room for demand to ebb.
	cloneAt = 2.0
	// fewestCalls is the least evidence for a move, so that one stray call moves nothing.
	fewestCalls = 4.0
	// clearGain is the share of its callers' delay that a migration must save: the incumbent's
	// bonus. Between two sites it means a majority of 5 to 3.
	clearGain = 0.4
	// overloadedAt is a wait for a worker that is longer than a trip to most other sites.
	overloadedAt = 50 * time.Millisecond
	// idleShare of an idle time leaves time to notice, and to be gone when it ends.
	idleShare = 0.85
	// maxCandidates bounds the sources of calls that are weighed as places for a copy.
	maxCandidates = 16
)

// Surroundings is what a copy knows beyond its own calls.
type Surroundings struct {
	Cost Cost
	// Distances is this box's own measurements.
	Distances Distances
	// Others is the other copies, with those that are still starting.
	Others []Host
	// Mates is the boxes in this site that could take calls off this one.
	Mates []roster.Member
	// Moving is set while a clone or a migration that this copy asked for is starting.
	Moving bool
}

// A Move is a decision. Unless it is to dissolve, To should be invited to run
// the service. After a migration, and only once To is ready, this copy stops.
type Move struct {
	Rule   placement.Rule
	To     Host
	Reason string
}

// Decide applies the rules. Call it many times in each Steady time.
func (c *Copy) Decide(now time.Time, around Surroundings) (Move, bool) {
	c.advance(now)
	c.own = around.Distances
	if idle := now.Sub(c.wanted); idle.Seconds() >= idleShare*c.idleAfter.Seconds() {
		return Move{Rule: placement.Dissolve, Reason: fmt.Sprintf("no call, here or nearby, for %v", idle.Round(100*time.Millisecond))}, true
	}
	if move, ok := c.follow(around); ok {
		return move, true
	}
	if c.Overloaded() && !around.Moving {
		return c.shed(around)
	}
	return Move{}, false
}

// NeedsWorker reports whether a call is likely enough to keep a worker waiting for it.
// Without one the copy is only machine code on disk, which is cheap to keep until it dissolves.
func (c *Copy) NeedsWorker(now time.Time) bool {
	return now.Sub(c.wanted).Seconds() < idleShare*Steady(c.idleAfter).Seconds()
}

// Ahead names the sites that should be ready for this site's callers before any of them calls there, the
// nearest first. Reacting can't do that: a crowd makes hundreds of calls in the time that a compile takes.
//
// People go to a place about as often as one over its rank by distance, and their own site is the first.
// So the busier a service is, the farther it is ready, and one with few callers is ready nowhere else.
func (c *Copy) Ahead(around Surroundings) (moves []Move) {
	here := c.sources[sourceKey{site: c.self.Site}]
	if here == nil || here.calls < fewestCalls {
		return nil
	}
	rate := here.calls / c.memory().Seconds()
	rent := c.rent(around.Cost)
	var places []Host
	for site := range c.own {
		places = append(places, Host{Box: roster.Box(site), Site: site}) // the name only breaks ties
	}
	for i, place := range Nearest(places, c.self.Site, c.own, len(places)) {
		rank := i + 2 // counting from one, and after this site
		chance := 1 / float64(rank)
		if worth := chance * rate * c.delayMs(place.Site, c.self.Site); worth > rent {
			moves = append(moves, Move{
				Rule: placement.Ahead,
				To:   Host{Site: place.Site},
				Reason: fmt.Sprintf(
					"this site's %.2g calls/s may come from %s next: the wait that being ready there should save outweighs the cost of a copy", rate, place.Site),
			})
		}
	}
	return moves
}

// rent is what a copy with a worker costs, in ms a second.
func (c *Copy) rent(cost Cost) float64 {
	const megabyte = 1e6
	return (cost.compileMs() + float64(cost.ResidentBytes)/megabyte*residentMBMs) / Steady(c.idleAfter).Seconds()
}

func (c Cost) compileMs() float64 { return c.CompileTime.Seconds() * compileSecondMs }

// An option is what a copy at one source of calls would have done for this copy's recent callers, in ms.
type option struct {
	at *source
	// gain is saved by the callers who are nearer to it, on the evidence of so many calls.
	gain, calls float64
	// loss is what the rest would pay if this copy left.
	loss float64
}

func (c *Copy) weigh(at *source, sources []*source, others []Host) option {
	o := option{at: at}
	for _, s := range sources {
		if at.ordinary != "" && s != at {
			continue
		}
		now := min(c.delayMs(s.site, c.self.Site), c.delayToNearest(s, others))
		if saved := now - c.delayMs(s.site, at.site); saved > 0 {
			o.gain += s.calls * saved
			o.calls += s.calls
		} else {
			o.loss -= s.calls * saved
		}
	}
	return o
}

func (c *Copy) delayToNearest(s *source, hosts []Host) float64 {
	nearest := math.Inf(1)
	for _, h := range hosts {
		nearest = min(nearest, c.delayMs(s.site, h.Site))
	}
	return nearest
}

// follow is the clone and migrate rules. Demand that can't pay for a second copy may still move the first.
func (c *Copy) follow(around Surroundings) (Move, bool) {
	var clone, centre option
	sources := c.busiestFirst()
	delay := 0.0
	for i, s := range sources {
		delay += s.calls * c.delayMs(s.site, c.self.Site)
		if i >= maxCandidates || s.site == c.self.Site {
			continue
		}
		o := c.weigh(s, sources, around.Others)
		if o.calls < fewestCalls {
			continue
		}
		if o.gain > clone.gain {
			clone = o
		}
		if s.ordinary == "" && o.gain-o.loss > centre.gain-centre.loss {
			centre = o
		}
	}
	if worth, rent := clone.gain/c.memory().Seconds(), c.rent(around.Cost); worth > cloneAt*rent {
		return Move{
			Rule: placement.Clone,
			To:   Host{Box: clone.at.box, Site: clone.at.site},
			Reason: fmt.Sprintf(
				"%.0f recent calls from around %s would have taken %.0f ms less each, which outweighs the cost of another copy",
				clone.calls, clone.at.site, clone.gain/clone.calls),
		}, true
	}
	if saved := centre.gain - centre.loss; saved > max(clearGain*delay, around.Cost.compileMs()) && !around.Moving {
		return Move{
			Rule: placement.Migrate,
			To:   Host{Box: centre.at.box, Site: centre.at.site},
			Reason: fmt.Sprintf(
				"%s is the centre of its callers: running there saves %.0f%% of their delay, and they wouldn't pay for a second copy",
				centre.at.site, 100*saved/delay),
		}, true
	}
	return Move{}, false
}

// shed clones an overloaded copy: to its busiest caller, or else to a box beside it.
func (c *Copy) shed(around Surroundings) (Move, bool) {
	var places []Host
	for _, s := range c.busiestFirst() {
		if s.calls >= fewestCalls {
			places = append(places, Host{Box: s.box, Site: s.site})
		}
	}
	for _, mate := range around.Mates {
		places = append(places, Host{Box: mate.Box, Site: mate.Site})
	}
	for _, to := range places {
		if to.Box != c.self.Box && !slices.Contains(around.Others, to) {
			return Move{
				Rule:   placement.Clone,
				To:     to,
				Reason: fmt.Sprintf("overloaded: calls wait %v for a worker", c.backlog.Round(time.Millisecond)),
			}, true
		}
	}
	return Move{}, false
}
