package replica

import (
	"log/slog"
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
)

// syncWait is how long new entries wait for the disk before they are shown all the same. A sound disk needs far less.
// It is spent at each of the tree's five hops, and in Raft's loop, so it must be small beside a lease and an election.
const syncWait = 250 * time.Millisecond

// A syncer makes entries durable before the box answers from them, so that a power cut can't take back what it has said.
// A disk that is slow or hung must not stop the box from following, so the sync runs apart, one at a time.
type syncer struct {
	sync func(object.Version)
	log  *slog.Logger

	mu      sync.Mutex
	wanted  object.Version
	running bool

	wasSlow bool // the last wait ran out
}

// await has the log synced as far as a position, and waits up to syncWait for that. Only one goroutine may call it at a time.
func (s *syncer) await(position object.Version) {
	if !s.want(position) {
		return // a sync is overdue already, and will take this position next
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		for more := true; more; position, more = s.next(position) {
			s.sync(position)
		}
	}()
	select {
	case <-done:
		s.wasSlow = false
	case <-time.After(syncWait):
		if !s.wasSlow {
			s.log.Warn("the disk is slow to sync, so a power cut could take the ledger's newest entries from this box")
		}
		s.wasSlow = true
	}
}

// want notes a position, and reports whether the caller must start the sync.
func (s *syncer) want(position object.Version) (wasIdle bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	wasIdle = !s.running
	s.wanted = position
	s.running = true
	return wasIdle
}

// next gives the position that has been wanted since a sync began. If there is none, the syncer is idle.
func (s *syncer) next(synced object.Version) (position object.Version, more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running = s.wanted > synced
	return s.wanted, s.running
}
