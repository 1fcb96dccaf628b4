package publish

import "sync"

// retryBurst is how many stand-ins may be asked with no success between. It covers every publish that is under way when a site is cut off.
const retryBurst = 256

// A retryBudget has stand-ins paid for by holders that succeeded. In a large network each costs a handshake, and a publisher
// that is overloaded finds them all late, so without it a moment's overload would feed itself. The zero value is full.
type retryBudget struct {
	mu    sync.Mutex
	spent int
}

func (b *retryBudget) spend() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.spent == retryBurst {
		return false
	}
	b.spent++
	return true
}

func (b *retryBudget) earn() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.spent = max(0, b.spent-1)
}
