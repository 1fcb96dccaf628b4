package compress

import (
	"sync"
	"time"
)

// memory is what the bodies that are being gathered share.
//
// Those that take it as their bytes come could each get a part and none the whole. So they stop when half is gone, and one goes on.
type memory struct {
	totalBytes int64

	mu        sync.Mutex
	freeBytes int64
	// lead is the one that may go on.
	lead *hold
	// freed is when any was last given back.
	freed time.Time
}

func newMemory(bytes int64) *memory { return &memory{totalBytes: bytes, freeBytes: bytes} }

// tryTake never waits. piecemeal says that h may need more.
func (m *memory) tryTake(h *hold, bytes int64, piecemeal bool) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if bytes > m.freeBytes {
		return false
	}
	if piecemeal && m.freeBytes-bytes < m.totalBytes/2 {
		if m.lead != nil && m.lead != h {
			return false
		}
		m.lead = h
	}
	m.freeBytes -= bytes
	return true
}

// gathered says that h will take no more.
func (m *memory) gathered(h *hold) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.lead == h {
		m.lead = nil
	}
}

func (m *memory) give(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.freeBytes += bytes
	m.freed = time.Now()
}

// isMoving reports whether waiting is likely to bring a turn.
func (m *memory) isMoving() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Since(m.freed) < patience
}
