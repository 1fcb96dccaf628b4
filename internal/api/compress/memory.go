package compress

import (
	"sync"
	"time"
)

// memory is what the bodies that are being gathered share.
//
// Those that take it as their bytes come could each get a part and none the whole. So they stop when half is gone, and one goes on.
// If that one comes to have half by itself, it may be a long while about the rest. Fetches then share what it leaves, by the same rule.
// Other uploads do not: a fetch that runs short soon gives its part back, but an upload would wait for the large one, and that for it.
//
// Bodies whose length is known need none of that among themselves. One takes more only while all that it lacks is free,
// so the last to have taken any can always finish.
type memory struct {
	totalBytes int64

	mu        sync.Mutex
	freeBytes int64
	// lead is the one that may go on.
	lead *hold
	// large is the one that has over half, and largeBytes is how much.
	large      *hold
	largeBytes int64
	// freed is when any was last given back.
	freed time.Time
}

func newMemory(bytes int64) *memory { return &memory{totalBytes: bytes, freeBytes: bytes} }

// tryTake never waits. h has heldBytes already, and piecemeal says that it may need more.
func (m *memory) tryTake(h *hold, heldBytes, bytes int64, piecemeal bool) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if max(bytes, h.wholeBytes-heldBytes) > m.freeBytes {
		return false
	}
	switch {
	case !piecemeal:
	case heldBytes+bytes > m.totalBytes/2:
		m.large = h
		m.largeBytes = heldBytes + bytes
		if m.lead == h {
			m.lead = nil
		}
	case h.yieldsTo(m.large) && !h.isFetch:
		return false
	case m.freeBytes-bytes < (m.totalBytes-m.largeBytes)/2:
		if h.yieldsTo(m.lead) {
			return false
		}
		m.lead = h
	}
	m.freeBytes -= bytes
	return true
}

func (h *hold) yieldsTo(other *hold) bool {
	return other != nil && other != h && (h.wholeBytes == 0 || other.wholeBytes == 0)
}

// gathered says that h will take no more.
func (m *memory) gathered(h *hold) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.lead == h {
		m.lead = nil
	}
	if m.large == h {
		m.large = nil
		m.largeBytes = 0
	}
}

func (m *memory) give(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.freeBytes += bytes
	m.freed = time.Now()
}

// hasMoved reports whether any was given back within some time, so that waiting is likely to bring a turn.
func (m *memory) hasMoved(within time.Duration) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Since(m.freed) < within
}
