package store

import (
	"sync"
	"time"

	"harborline.example/tidewater/internal/sys/durable"
)

// faultMemory is how long an error counts against the disk: long enough for an operator's monitoring to see it.
const faultMemory = 10 * time.Minute

// faults remembers the disk's last error.
type faults struct {
	mu   sync.Mutex
	last error
	at   time.Time
}

// note returns its argument, which may be nil.
func (f *faults) note(err error) error {
	if durable.FileAtFault(err) {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.last = err
		f.at = time.Now()
	}
	return err
}

// Fault is the last error that the disk gave, if it gave one lately, or ErrStalled while it gives nothing at all.
func (f *Floor) Fault() error {
	if f.Stalled() {
		return ErrStalled
	}
	f.faults.mu.Lock()
	defer f.faults.mu.Unlock()
	if time.Since(f.faults.at) > faultMemory {
		return nil
	}
	return f.faults.last
}
