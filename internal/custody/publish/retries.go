package publish

import (
	"sync"
	"time"
)

const (
	// retryBurst is how many stand-ins may be asked with no success between. It covers every publish that is under way when a site is cut off.
	retryBurst = 256
	// retryRefillTime is how long time alone takes to pay for one. Two handshakes a second keep no box overloaded.
	retryRefillTime = 500 * time.Millisecond
)

// A retryBudget has stand-ins paid for by holders that succeeded. In a large network each costs a handshake, and a publisher
// that is overloaded finds them all late, so without it a moment's overload would feed itself.
// Time fills it too, slowly, so that a fault that is long over costs no publish. The zero value is full.
type retryBudget struct {
	mu sync.Mutex
	// fullAt is when time will have paid for all that has been spent.
	fullAt time.Time
}

func (b *retryBudget) spend(now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	owed := max(0, b.fullAt.Sub(now)) + retryRefillTime
	if owed > retryBurst*retryRefillTime {
		return false
	}
	b.fullAt = now.Add(owed)
	return true
}

func (b *retryBudget) earn() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.fullAt = b.fullAt.Add(-retryRefillTime)
}
