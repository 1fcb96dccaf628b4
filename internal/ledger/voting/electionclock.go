package voting

import "time"

// A voter that is short of processor time or of uplink reads its messages late, and so, as a rule, do the others. An election would only add to
// their work. So the clock by which a follower gives up on its leader, and a leader on its followers, runs slower while the box is late.

const (
	// waitsPerTick is how many times its lateness a tick is lengthened by. A heartbeat and its answer wait several times at each end.
	waitsPerTick = 3
	// longestTick lets a silent leader be replaced within a lease, in most elections, however late the voters are.
	longestTick = 3 * tickEvery
	// A tick loses one part in tickRecovery of its excess each time, which is half in 4 s. A box that runs in snatches is often prompt by chance.
	tickRecovery = 24
	// mostGrowth is what one reading of the lateness can add, so that a single pause changes little.
	mostGrowth = tickEvery / 3
	// usualLateness lengthens no tick.
	usualLateness = 20 * time.Millisecond
)

// An electionClock says which of the node's ticks count as Raft's. The zero value is that of a box that has never been late.
type electionClock struct {
	// excess is how much longer than tickEvery one of Raft's ticks now is, and owed how much of that has yet to be sat out.
	excess, owed time.Duration
}

// advance takes the box's lateness at a tick, and reports whether the tick counts.
func (c *electionClock) advance(late time.Duration) bool {
	c.excess -= c.excess / tickRecovery
	c.excess = min(max(c.excess, waitsPerTick*(late-usualLateness)), c.excess+mostGrowth, longestTick-tickEvery)
	if c.owed >= tickEvery {
		c.owed -= tickEvery
		return false
	}
	if c.isSlow() {
		c.owed += c.excess
	}
	return true
}

func (c *electionClock) isSlow() bool { return c.excess > usualLateness }
