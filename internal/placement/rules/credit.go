package rules

import (
	"time"

	"harborline.example/tidewater/internal/object"
)

// The rules of standing orders.
const (
	Order Rule = "order" // have a series' next versions sent here while they are being saved
	Lapse Rule = "lapse" // stop that
)

const (
	// A read buys successorsPerRead versions of its own size, so an order outlasts one that is skipped.
	successorsPerRead = 2.25
	// It buys at least leastCreditBytes, which cost a seventh of the slow read that they are likely to save. So a
	// small feed's order outlasts a few dozen unread versions.
	leastCreditBytes = 1 / uplinkCostPerByte / 7
	// successorOverheadBytes stands for the messages and the wake-ups that even an empty version costs.
	successorOverheadBytes = 4 << 10
	// debtMemory is how long a series must go unread here for its debt to be forgiven.
	debtMemory = 5 * time.Second
	// creditLife ends an order whose series is too slow to use its credit up.
	creditLife = 90 * time.Second
	// orderedChance is how likely an ordered version is to be read.
	orderedChance = 0.9
)

// A Credit says whether a series is worth ordering at one box. Reads add to it, and each new version is charged to it,
// ordered or not. So in a busy folder, of which the box reads little, it stays in debt. The zero value orders nothing.
type Credit struct {
	bytes, bought float64
	readAt        time.Duration
}

// Read counts the box's first read of a recent version.
func (c *Credit) Read(size int64, now time.Duration) {
	if now-c.readAt >= debtMemory {
		c.bytes = max(0, c.bytes)
	}
	c.bought = max(leastCreditBytes, successorsPerRead*float64(size+successorOverheadBytes))
	c.bytes = min(c.bytes+c.bought, max(c.bytes, c.bought))
	c.readAt = now
}

// Charge counts a new version.
func (c *Credit) Charge(size int64) {
	c.bytes = max(c.bytes-float64(size+successorOverheadBytes), -2*c.bought)
}

// Stands reports whether the series is worth ordering now, and why.
func (c *Credit) Stands(now time.Duration) (stands bool, reason string) {
	switch {
	case c.bytes <= 0:
		return false, "more has been published than the reads here paid for"
	case now-c.readAt >= creditLife:
		return false, "nobody here has read it lately"
	}
	return true, "its versions are read here soon after they are published"
}

// Ordered charges for chunks that an order brings, and returns their Worth, to be bid with Outbid.
func (t *Table) Ordered(f Facts, chunks object.ChunkSet, now time.Duration) (Worth, News) {
	e := t.enter(f, now)
	if e.held == 0 {
		t.Expect(f, OnOrder, 0, now)
	}
	t.charge(e, chunks&^e.held, ForOrder)
	news := t.redeem(e, e.taken&chunks) // a reader may be waiting for them
	worth, _ := t.appraise(e)
	return worth, news
}
