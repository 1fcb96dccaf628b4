package h2

import "time"

// A budget bounds the frames that get a client nothing: pings, settings, resets, priorities, empty data, and unknown ones.
// Time and useful work both refill it, so no honest client runs out. One that does is sent away.
type budget struct {
	left     int
	refilled time.Time
	// owedBytes is how much the client's window updates may give back for free.
	owedBytes int64
}

const (
	fullBudget      = 10_000
	budgetPerSecond = 1000
	frameCost       = 1
	// streamCost is for one that is reset, by either end. So 2,000 may be at once, and 200 a second.
	streamCost = 5
	// workEarns is for each whole answer, and each frame that brings usefulBytes of a body.
	workEarns   = 5
	usefulBytes = 256
)

func newBudget(now time.Time) budget { return budget{left: fullBudget, refilled: now} }

func (b *budget) spend(cost int) { b.left -= cost }

func (b *budget) earn() { b.left = min(b.left+workEarns, fullBudget) }

// expectUpdates is for bytes that have been sent, which the client gives back to both the stream's window and the connection's.
func (b *budget) expectUpdates(bytes int64) { b.owedBytes += 2 * bytes }

// noteUpdate charges for a window update that nothing called for, or that is tiny.
func (b *budget) noteUpdate(bytes int64) {
	if b.owedBytes == 0 || bytes < usefulBytes {
		b.spend(frameCost)
	}
	b.owedBytes = max(b.owedBytes-bytes, 0)
}

// isSpent reads the clock only if it must.
func (b *budget) isSpent(clock func() time.Time) bool {
	if b.left >= 0 {
		return false
	}
	now := clock()
	b.left += int(min(now.Sub(b.refilled).Seconds()*budgetPerSecond, fullBudget))
	b.refilled = now
	return b.left < 0
}
