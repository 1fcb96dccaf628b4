// Package rules decides which demand copies a box keeps, which it prefetches, and when a floor copy should move.
// It is pure: reads, news and the time come in as arguments, and decisions go out. Package engine carries them out.
//
// There is one forecast, of how often each piece will be read here, and one currency, the Cost of making a reader wait.
// A copy's Worth is the cost that it is expected to save for each byte of disk. The poorest copy goes first, and a piece
// is prefetched when it would be worth its room and the wait that it may save is worth the bytes that it may waste.
package rules

import "time"

// A Cost is delay and link bytes in one unit. One slow read costs about 1.
type Cost float64

// Worth is the Cost that a copy is expected to save, for each byte that it takes and each read that the box counts.
type Worth float32

const (
	// Bytes between sites cost uplinkCostPerByte, and uplinkCostPerSecond for the time that they hold the link. These decide how much of a
	// full disk goes to the starts of reads, and how much to what is read most. A thin link is the first to fill, so it is spared most.
	uplinkCostPerByte   = 1 / 1.5e6
	uplinkCostPerSecond = 30
	// leastUplinkBytesPerSecond keeps a link that has stalled, or not been measured, from making starts worthless.
	leastUplinkBytesPerSecond = 1e6
	// siteCostPerByte is lower because links inside a site are many and fast.
	siteCostPerByte = 1 / 20e6
	// requestCost is for asking another box at all, which wakes both. It is what puts a small and popular object on every box.
	requestCost = 1.0 / 128
	// A slow wait of doubleCost is twice as bad as one that is only just slow. Any wait at all costs 1 for each secondsPerCost.
	doubleCost     = 100 * time.Millisecond
	secondsPerCost = 1
)

// waitCost is the cost of one wait, to a disk: next to nothing within a site, and about 1 beyond it. Unlike a guess's gain it is the same
// however many reads miss. To keep a copy wastes no bytes, and a disk that gave up on starts while most reads miss would never have fewer miss.
func waitCost(wait time.Duration) Cost {
	x := float64(wait) / float64(firstWait)
	x = x * x * x
	return Cost(x*x/(1+x*x)*(1+float64(wait)/float64(doubleCost)) + wait.Seconds()/secondsPerCost)
}

// A Trip is what a read would take if there were no copy here.
type Trip struct {
	Delay time.Duration
	// Uplink is whether the bytes would have to come from another site.
	Uplink bool
	// UplinkBytesPerSecond is how fast they would.
	UplinkBytesPerSecond float64
}

// saved is what a copy earns by serving bytes in place of the trip, to a reader who with the chance start is waiting on them.
func (t Trip) saved(bytes int64, start float64) Cost {
	perByte := siteCostPerByte
	if t.Uplink {
		perByte = uplinkCostPerByte + uplinkCostPerSecond/max(t.UplinkBytesPerSecond, leastUplinkBytesPerSecond)
	}
	return requestCost + Cost(start)*waitCost(t.Delay) + Cost(perByte*float64(bytes))
}

// Scales are placement's time scales. They all follow from one setting. Everything else is counted in reads.
type Scales struct {
	// Idle is the longest that a copy above the floor outlives its last read.
	Idle time.Duration
}

// DefaultIdle outlasts the week between two matches.
const DefaultIdle = 10 * 24 * time.Hour

// Review is how often every copy must be looked at, so that none outstays Idle.
func (s Scales) Review() time.Duration { return s.Idle / 16 }

// Steady is how long demand must stay in one place for a floor copy to follow it: ten minutes by default,
// which is longer than a train stops. However compressed the day, it takes a minute to tell, unless Idle is less.
func (s Scales) Steady() time.Duration { return max(s.Idle/1440, min(s.Idle, time.Minute)) }
