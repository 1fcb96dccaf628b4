package express

import (
	"sync"
	"time"
)

// An Opening is when an HTTP/2 stream opened, and the fence that its connection had then. Streams that wait
// for their handlers together reach them in any order, so they all have the Opening of the first.
type Opening struct {
	At    time.Time
	Fence uint64
}

// openings gives each of a connection's streams an Opening that is no later than its own. It forgets none, however long
// its handler takes to start. One that never reaches a handler leaves the rest an early Opening, which can only refuse their writes.
type openings struct {
	mu      sync.Mutex
	waiting int
	first   Opening
}

// add is for a stream that has just opened.
func (o *openings) add(fence uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.waiting == 0 {
		o.first = Opening{At: time.Now(), Fence: fence}
	}
	o.waiting++
}

// claim is for a request that has reached its handler.
func (o *openings) claim() Opening {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.waiting = max(o.waiting-1, 0) // HTTP/1.1 adds none
	return o.first
}
