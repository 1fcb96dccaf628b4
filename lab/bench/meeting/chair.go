package meeting

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	// arriveWithin is how long a machine may take to be heard at all, and silentFor how long it may
	// then say nothing. Before the start, either calls the run off, since machines cost by the hour.
	arriveWithin = 5 * time.Minute
	silentFor    = time.Minute
	// Once quorumShare of the machines are ready, the others are waited for only for stragglerWait.
	quorumShare   = 0.9
	stragglerWait = 20 * time.Second
	// notice is for the start time to reach every machine.
	notice = 3 * time.Second
)

// A Stage is how far a machine has got.
type Stage int

// The stages, in order. Each is named for what the machine has done.
const (
	Arrived   Stage = iota
	Joined          // its boxes are ready
	Preloaded       // its share of the objects is published
	Ready           // its disk is flushed, and nothing is left to do before the first read
	Played          // its last read has ended
	Left            // it needs no more news
)

// A Report is what a machine tells the chair, twice a second.
type Report struct {
	Host  string
	Stage Stage
	// Failure is why the machine can't go on.
	Failure string
	Counts  Counts
	// Uplinks has its use of the uplink of each site that it shares with other machines.
	Uplinks map[string]Flow
}

// A Flow is bytes a second.
type Flow struct{ In, Out float64 }

// News is the chair's answer.
type News struct {
	// Passed is the last stage that nobody need wait at.
	Passed Stage
	// Start is when the clock starts. It is set once Ready is passed, and never changes.
	Start time.Time
	// CalledOff says why the run will not start, and Collapsed why it is to end early.
	CalledOff, Collapsed string
	// OthersUplinks is the other machines' use of the uplinks that the report named.
	OthersUplinks map[string]Flow
}

// A chair decides, from the machines' reports, when the run starts and stops. It does no I/O.
type chair struct {
	// publishes has every machine, and whether it has a box that takes publishes.
	publishes map[string]bool
	opened    time.Time
	latest    map[string]Report
	heardAt   map[string]time.Time
	// quorumAt is when enough machines to start with were first ready.
	quorumAt time.Time
	judge    collapseJudge
	news     News
}

func newChair(publishes map[string]bool, now time.Time) *chair {
	return &chair{
		publishes: publishes,
		opened:    now,
		latest:    map[string]Report{},
		heardAt:   map[string]time.Time{},
	}
}

func (c *chair) hear(r Report, now time.Time) News {
	if _, known := c.publishes[r.Host]; !known {
		return News{CalledOff: fmt.Sprintf("%q is not a machine of the chair's plan", r.Host)}
	}
	c.latest[r.Host] = r
	c.heardAt[r.Host] = now
	if c.news.CalledOff == "" && c.news.Start.IsZero() {
		c.news.CalledOff = c.whyCallOff(now)
	}
	if c.news.CalledOff == "" {
		c.advance(now)
	}
	if c.news.Passed == Ready && c.news.Collapsed == "" {
		c.news.Collapsed = c.judge.add(c.totals(), now)
	}
	news := c.news
	news.OthersUplinks = c.othersUplinks(r, now)
	return news
}

func (c *chair) whyCallOff(now time.Time) string {
	for _, host := range slices.Sorted(maps.Keys(c.publishes)) {
		if failure := c.latest[host].Failure; failure != "" {
			return host + " failed: " + failure
		}
		if c.isGone(host, now) {
			return host + " is silent"
		}
	}
	return ""
}

func (c *chair) isGone(host string, now time.Time) bool {
	at, heard := c.heardAt[host]
	if !heard {
		return now.Sub(c.opened) > arriveWithin
	}
	return now.Sub(at) > silentFor
}

// behind lists the machines that have not reached a stage, and may yet.
func (c *chair) behind(stage Stage, now time.Time) (hosts []string) {
	for host := range c.publishes {
		if c.latest[host].Stage < stage && !c.isGone(host, now) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func (c *chair) advance(now time.Time) {
	next := c.news.Passed + 1
	behind := c.behind(next, now)
	if next > Played || len(behind) > 0 && (next != Ready || !c.mayStartWithout(behind, now)) {
		return
	}
	c.news.Passed = next
	if next == Ready {
		c.news.Start = now.Add(notice).Truncate(time.Millisecond)
	}
}

// mayStartWithout never leaves a publisher behind: reads of what it missed would all be 404s.
func (c *chair) mayStartWithout(stragglers []string, now time.Time) bool {
	all := float64(len(c.publishes))
	publishes := func(host string) bool { return c.publishes[host] }
	if all-float64(len(stragglers)) < quorumShare*all || slices.ContainsFunc(stragglers, publishes) {
		return false
	}
	if c.quorumAt.IsZero() {
		c.quorumAt = now
	}
	return now.Sub(c.quorumAt) >= stragglerWait
}

func (c *chair) totals() (sum Counts) {
	for _, r := range c.latest {
		sum = sum.plus(r.Counts, 1)
	}
	return sum
}

func (c *chair) othersUplinks(of Report, now time.Time) map[string]Flow {
	others := map[string]Flow{}
	for site := range of.Uplinks {
		var sum Flow
		for host, r := range c.latest {
			if host != of.Host && !c.isGone(host, now) {
				sum.In += r.Uplinks[site].In
				sum.Out += r.Uplinks[site].Out
			}
		}
		others[site] = sum
	}
	return others
}
