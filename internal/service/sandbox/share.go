package sandbox

import (
	"context"
	"time"
)

// turnAfter is how long a program may wait with no worker at all before it takes one from a program that has no more than its share.
// It is several times what a worker takes to start, since with more programs than workers they go round at this pace.
const turnAfter = 250 * time.Millisecond

// A waiter is a call in a program's queue.
type waiter struct {
	turn  chan *worker
	since time.Time
}

// A share is the workers that a program has, and that all of its owner's have between them.
type share struct{ owner, program int }

func (a share) less(b share) bool {
	return a.owner < b.owner || a.owner == b.owner && a.program < b.program
}

// successorLocked picks the waiting program that has a better claim than p to the place of one of p's workers, if there is one.
// A worker that always has a next caller is never idle, so without this a few busy programs would keep every place.
// Places are shared evenly between owners, and then between each owner's programs.
func (s *Sandbox) successorLocked(p *Program, now time.Time) (successor *Program) {
	if s.workersLocked() < s.maxWorkers {
		return nil
	}
	owned := map[string]int{}
	for q := range s.programs {
		owned[q.owner] += q.workers
	}
	var least share
	for q := range s.programs {
		if q == p || !q.mayGrowLocked(now) {
			continue
		}
		lead := owned[p.owner] - owned[q.owner]
		if q.owner == p.owner {
			lead = p.workers - q.workers
		}
		starved := q.workers == 0 && now.Sub(q.waiting[0].since) >= turnAfter
		if lead < 1 || lead == 1 && !starved { // with a lead of one, the two would only change places
			continue
		}
		has := share{owned[q.owner], q.workers}
		if successor == nil || has.less(least) || has == least && q.waiting[0].since.Before(successor.waiting[0].since) {
			successor = q
			least = has
		}
	}
	return successor
}

// mayGrowLocked reports whether a program wants one more worker, and may have it. A quarter of the box's are left for other programs.
func (p *Program) mayGrowLocked(now time.Time) bool {
	ownShare := p.sandbox.maxWorkers * 3 / 4
	return len(p.waiting) > 0 && p.starting == 0 && p.workers < ownShare && now.Sub(p.failed) >= pauseAfterFailure
}

// beginLoad waits until one more of an owner's modules may be in memory.
func (s *Sandbox) beginLoad(ctx context.Context, owner string) error {
	for ctx.Err() == nil {
		s.mu.Lock()
		all := 0
		for _, loads := range s.loads {
			all += loads
		}
		if all < maxLoads && s.loads[owner] < maxCompiles {
			s.loads[owner]++
			s.mu.Unlock()
			return nil
		}
		ended := s.loadEnded
		s.mu.Unlock()
		select {
		case <-ended:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (s *Sandbox) endLoad(owner string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.loads[owner]--
	if s.loads[owner] == 0 {
		delete(s.loads, owner)
	}
	close(s.loadEnded)
	s.loadEnded = make(chan struct{})
}
