package fetch

import "sync"

const (
	// hedgeShare of requests may be made twice. When everything is late, because the box or
	// its uplink is overloaded, hedging it all would double the load and keep it late.
	hedgeShare = 0.04
	// hedgeBurst covers the reads that are under way when a few boxes stop at once.
	hedgeBurst = 48
)

// A hedgeBudget is a token bucket that requests fill. The zero value is full.
type hedgeBudget struct {
	mu    sync.Mutex
	spent float64
}

func (b *hedgeBudget) earn() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.spent = max(0, b.spent-hedgeShare)
}

// take pays for a hedge if it can. Half is kept for boxes that have stopped, as against being slow.
func (b *hedgeBudget) take(stopped bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.spent >= hedgeBurst || !stopped && b.spent >= hedgeBurst/2 {
		return false
	}
	b.spent++
	return true
}
