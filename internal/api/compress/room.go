package compress

import "sync"

// room keeps each bucket's variants within what it may have. They don't count toward its quota, and text that
// barely compresses would otherwise take nearly three times that.
type room struct {
	// left goes by the ledger, which knows nothing of the variants that this box is still saving. Those are taken.
	left func(bucket string) int64

	mu    sync.Mutex
	taken map[string]int64
}

// take never waits.
func (r *room) take(bucket string, bytes int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.taken[bucket]+bytes > r.left(bucket) {
		return false
	}
	r.taken[bucket] += bytes
	return true
}

// give follows take, once the variants are in the ledger or have failed.
func (r *room) give(bucket string, bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.taken[bucket] -= bytes
	if r.taken[bucket] == 0 {
		delete(r.taken, bucket)
	}
}
