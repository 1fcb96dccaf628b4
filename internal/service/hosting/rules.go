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
	// leastRentMBMs, each second, keeps memory from looking free when IdleAfter is long.
	leastRentMBMs = 0.02
	// crossingMs is added to any call that leaves its site: it uses the uplink, and a cut can fail it.
	crossingMs = 5.0
	// unmeasured stands in for a round trip that nobody has reported yet.
	unmeasured = 40 * time.Millisecond

	// A copy is cloned at cloneAt times its rent and dissolves under dissolveAt times.
	// The gap is what stops demand near the threshold from making and unmaking it.
	cloneAt, dissolveAt = 2.0, 0.5
	// The least ages for leaving. Counts that began at zero understate demand until the second.
	migrateAge, dissolveAge = 0.5, 2.0
	// fewestCalls is the least evidence for a move, so that one stray call moves nothing.
	fewestCalls = 4.0
	// clearGain is the share of its callers' delay that a migration must save: the incumbent's
	// bonus. Between two sites it means a majority of 5 to 3.
	clearGain = 0.4
	// overloadedAt is a wait for a worker that is longer than a trip to most other sites.
	overloadedAt = 50 * time.Millisecond
	// idleShare of IdleAfter leaves time to notice, and to be gone when it ends.
	idleShare = 0.85
	// lightLoad is the use of workers, in cores, that another copy can be expected to absorb.
	lightLoad = 0.25
	// maxCandidates bounds the sides that are weighed as places for a copy.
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
	// Moving is set while a copy that this one asked for is starting.
	Moving bool
}

// A Move is a decision. For a clone or a migration, To should be asked to run
// the service. After a migration, and only once To is ready, this copy stops.
type Move struct {
	Rule   placement.Rule
	To     Host
	Reason string
}

// Decide applies the rules. Call it many times in each IdleAfter.
func (c *Copy) Decide(now time.Time, around Surroundings) (Move, bool) {
	elapsed := c.advance(now)
	c.own = around.Distances
	if idle := now.Sub(c.lastCall); idle.Seconds() >= idleShare*c.idleAfter.Seconds() {
		return Move{Rule: placement.Dissolve, Reason: fmt.Sprintf("no call for %v", idle.Round(100*time.Millisecond))}, true
	}
	sides := c.busiestFirst()
	if move, ok := c.follow(sides, around, elapsed); ok {
		return move, true
	}
	if around.Moving {
		return Move{}, false
	}
	if c.Overloaded() {
		return c.shed(sides, around)
	}
	return c.yield(sides, around)
}

func (c *Copy) rent(cost Cost) float64 {
	megabytes := float64(cost.ResidentBytes) / 1e6
	price := cost.CompileTime.Seconds()*compileSecondMs + megabytes*residentMBMs
	return max(price/c.idleAfter.Seconds(), megabytes*leastRentMBMs)
}

// age is how many memories old the copy is. A young one has not yet seen the demand that it was made for.
func (c *Copy) age() float64 { return c.now.Sub(c.started).Seconds() / c.memory().Seconds() }

// An option is what a copy at one side would do for this copy's callers, in ms a second.
type option struct {
	at *side
	// gain is saved by the callers who are nearer to it, on the evidence of so many calls.
	gain, calls float64
	// loss is what the rest would pay if this copy left, and recentLoss the same for those still calling.
	loss, recentLoss float64
}

func (c *Copy) weigh(at *side, sides []*side, others []Host) option {
	o, seconds := option{at: at}, c.memory().Seconds()
	for _, s := range sides {
		if at.ordinary != "" && s != at {
			continue
		}
		now := min(c.delayMs(s.site, c.self.Site), c.delayToNearest(s, others))
		if saved := now - c.delayMs(s.site, at.site); saved > 0 {
			o.gain, o.calls = o.gain+s.calls/seconds*saved, o.calls+s.calls
		} else {
			o.loss -= s.calls / seconds * saved
			o.recentLoss -= min(s.calls, s.recent*recentShare) / seconds * saved
		}
	}
	return o
}

func (c *Copy) delayToNearest(s *side, hosts []Host) float64 {
	nearest := math.Inf(1)
	for _, h := range hosts {
		nearest = min(nearest, c.delayMs(s.site, h.Site))
	}
	return nearest
}

// follow is the clone and migrate rules. Both look for the place that would save the most.
func (c *Copy) follow(sides []*side, around Surroundings, elapsed float64) (Move, bool) {
	var clone, centre option
	delay := 0.0
	for i, s := range sides {
		delay += s.calls / c.memory().Seconds() * c.delayMs(s.site, c.self.Site)
		if i >= maxCandidates || s.site == c.self.Site {
			continue
		}
		o := c.weigh(s, sides, around.Others)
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
	rent := c.rent(around.Cost)
	mayLeave := c.age() >= migrateAge && !around.Moving && !c.Overloaded()
	saving := centre.gain - centre.loss
	if centre.at == nil || saving < clearGain*delay {
		c.missedMs = 0
	} else {
		c.missedMs += saving * elapsed
	}
	if mayLeave && c.missedMs > 0 && centre.recentLoss < cloneAt*rent {
		if c.missedMs < around.Cost.CompileTime.Seconds()*compileSecondMs {
			return Move{}, false // the move has not yet paid for itself
		}
		c.missedMs = 0
		return Move{placement.Migrate, Host{Box: centre.at.box, Site: centre.at.site}, fmt.Sprintf(
			"%s is the centre of its callers: running there saves %.0f%% of their delay, and the rest wouldn't pay for a second copy",
			centre.at.site, 100*saving/delay)}, true
	}
	if clone.at != nil && clone.gain > cloneAt*rent {
		return Move{placement.Clone, Host{Box: clone.at.box, Site: clone.at.site}, fmt.Sprintf(
			"%.0f recent calls from around %s would have cost %.0f ms less each: worth %.3g ms/s, against a rent of %.3g",
			clone.calls, clone.at.site, clone.gain*c.memory().Seconds()/clone.calls, clone.gain, rent)}, true
	}
	return Move{}, false
}

// shed clones an overloaded copy: to its busiest caller, or else to a box beside it.
func (c *Copy) shed(sides []*side, around Surroundings) (Move, bool) {
	var places []Host
	for _, s := range sides {
		if s.calls >= fewestCalls {
			places = append(places, Host{Box: s.box, Site: s.site})
		}
	}
	for _, mate := range around.Mates {
		places = append(places, Host{Box: mate.Box, Site: mate.Site})
	}
	for _, to := range places {
		if to.Box != c.self.Box && !slices.ContainsFunc(around.Others, func(h Host) bool { return h.Box == to.Box }) {
			return Move{placement.Clone, to, fmt.Sprintf("overloaded: calls wait %v for a worker", c.backlog.Round(time.Millisecond))}, true
		}
	}
	return Move{}, false
}

// yield dissolves a copy that isn't worth its rent. It counts only on busier
// copies to take its calls, so two neighbours never leave on each other's account.
func (c *Copy) yield(sides []*side, around Surroundings) (Move, bool) {
	rate := c.Rate()
	busier := slices.DeleteFunc(slices.Clone(around.Others), func(h Host) bool { return h.Rate <= rate })
	if len(busier) == 0 || c.age() < dissolveAge || c.cores > lightLoad {
		return Move{}, false
	}
	worth := 0.0
	for _, s := range sides {
		worth += s.calls / c.memory().Seconds() * max(0, c.delayToNearest(s, busier)-c.delayMs(s.site, c.self.Site))
	}
	if rent := c.rent(around.Cost); worth < dissolveAt*rent {
		return Move{Rule: placement.Dissolve, Reason: fmt.Sprintf(
			"with a busier copy near, its %.2g calls/s are worth %.2g ms/s, against a rent of %.3g", rate, worth, rent)}, true
	}
	return Move{}, false
}
