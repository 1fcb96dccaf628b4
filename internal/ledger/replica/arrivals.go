package replica

import (
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
)

// arrivalsKept is how far back HeldFor is exact. It outlasts the time for which S3 refuses ranges after an overwrite.
const arrivalsKept = 10 * time.Second

// An arrival is a position, and the moment at which the replica reached it.
type arrival struct {
	position object.Version
	at       time.Time
}

// arrivals has those of the last arrivalsKept, and one before them, oldest first.
type arrivals struct {
	mu     sync.Mutex
	recent []arrival
}

func (a *arrivals) note(position object.Version) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	a.recent = append(a.recent, arrival{position: position, at: now})
	for len(a.recent) > 1 && now.Sub(a.recent[1].at) > arrivalsKept {
		a.recent = a.recent[1:]
	}
}

// HeldFor is how long this run of the box has had a position, at least. No wall clock bears on it.
func (r *Replica) HeldFor(position object.Version) time.Duration {
	r.arrivals.mu.Lock()
	defer r.arrivals.mu.Unlock()
	for _, a := range r.arrivals.recent {
		if a.position >= position {
			return time.Since(a.at)
		}
	}
	return 0
}
