package read

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// Held reads wait in one queue, each asleep. One goroutine watches the ledger and the silent boxes
// for them all, and wakes a read only when its need is met.

const (
	// maxHeld is half a minute of a busy venue box's misses behind a cut, or its riders' watches.
	maxHeld = 4096
	// maxHeldInOverload are held while the box is short of CPU, besides watches, which would only come back.
	// They are what an overload leaves behind it, and their interim answers are work.
	maxHeldInOverload = 64
	// maxTurns reads may be trying at once. A heal frees them all together, and they are late
	// already: the uplink must keep room for the reads that are not.
	maxTurns = 8
	// The queue is reviewed after no less than restPerRead for each read in it, so that a stream of
	// entries costs a long queue a few hundredths of a core.
	restPerRead = 10 * time.Microsecond
)

// A verdict ends a held read's wait.
type verdict int

const (
	gaveUp     verdict = iota // its client has left, or its patience has ended
	tryAgain                  // and then call endTurn
	crowdedOut                // by newer reads
	noBeat                    // its name has no record, and no leader confirms that
)

// A heldRead is one wait. Its fields but the first two are guarded by heldReads.mu.
type heldRead struct {
	began time.Time
	need

	verdict chan verdict
	// isDue is set once its need is met, and hasTurn while it counts among those that are trying.
	isDue, hasTurn bool
}

// heldReads is the queue.
type heldReads struct {
	poked chan struct{}

	mu sync.Mutex
	// reads are in the order in which they began. watches counts those whose need isWatch.
	reads     []*heldRead
	watches   int
	turns     int
	isWatched bool
}

// awaitTurn puts a read in the queue, and sleeps until there is a verdict or ctx ends.
func (r *Reader) awaitTurn(ctx context.Context, h *heldRead) verdict {
	if h.ofLedger {
		defer r.Catalog.Expedite()()
	}
	q := &r.held
	h.verdict = make(chan verdict, 1)
	q.mu.Lock()
	q.addLocked(h)
	r.trimLocked()
	r.giveTurnsLocked()
	if !q.isWatched {
		q.isWatched = true
		go r.watchHeld()
	}
	q.mu.Unlock()

	select {
	case v := <-h.verdict:
		return v
	case <-ctx.Done():
	}
	q.mu.Lock()
	if at := slices.Index(q.reads, h); at >= 0 {
		q.removeLocked(at, gaveUp)
	}
	q.mu.Unlock()
	r.endTurn(h)
	return gaveUp
}

func (q *heldReads) poke() {
	select {
	case q.poked <- struct{}{}:
	default:
	}
}

func (q *heldReads) addLocked(h *heldRead) {
	at, _ := slices.BinarySearchFunc(q.reads, h.began.Add(1), func(o *heldRead, t time.Time) int {
		return o.began.Compare(t)
	})
	q.reads = slices.Insert(q.reads, at, h)
	if h.isWatch() {
		q.watches++
	}
}

func (q *heldReads) removeLocked(at int, v verdict) {
	h := q.reads[at]
	q.reads = slices.Delete(q.reads, at, at+1)
	if h.isWatch() {
		q.watches--
	}
	h.verdict <- v
	if len(q.reads) == 0 {
		q.poke()
	}
}

// trimLocked refuses the oldest reads, until the rest are within the queue's bounds.
func (r *Reader) trimLocked() {
	q := &r.held
	for len(q.reads)-q.watches > maxHeldInOverload && r.Gate.IsShortOfCPU() {
		oldest := slices.IndexFunc(q.reads, func(h *heldRead) bool { return !h.isWatch() })
		q.removeLocked(oldest, crowdedOut)
	}
	for len(q.reads) > maxHeld {
		q.removeLocked(0, crowdedOut)
	}
}

// giveTurnsLocked wakes as many of the reads that are due as there are turns for. A box that is
// short of time takes the newest, since serving them in order would make every one late.
func (r *Reader) giveTurnsLocked() {
	q := &r.held
	inOrder := slices.All[[]*heldRead]
	if r.Gate.Shedding() {
		inOrder = slices.Backward
	}
	for q.turns < maxTurns {
		next := -1
		for at, h := range inOrder(q.reads) {
			if h.isDue {
				next = at
				break
			}
		}
		if next < 0 {
			return
		}
		h := q.reads[next]
		q.turns++
		h.hasTurn = true
		q.removeLocked(next, tryAgain)
	}
}

// endTurn passes a read's turn on, if it has one.
func (r *Reader) endTurn(h *heldRead) {
	q := &r.held
	q.mu.Lock()
	defer q.mu.Unlock()
	if h.hasTurn {
		h.hasTurn = false
		q.turns--
		r.giveTurnsLocked()
	}
}

// watchHeld reviews the queue whenever a need may have been met, until the queue is empty.
func (r *Reader) watchHeld() {
	var seen sightings
	var probing probing
	defer probing.stop()
	for {
		v := r.review(&seen)
		if v.reads == 0 {
			return
		}
		probing.update(r, v.silent)
		time.Sleep(time.Duration(v.reads) * restPerRead)
		select {
		case <-seen.news:
		case <-r.held.poked:
		case <-time.After(time.Until(v.next)):
		}
	}
}

// A review is what one look at the queue has left in it.
type review struct {
	reads int
	// silent are the suspects that reads are waiting for.
	silent map[roster.Box]bool
	next   time.Time
}

// review marks the reads whose needs are met, and wakes those that it can.
func (r *Reader) review(seen *sightings) review {
	seen.renew(r)
	now := time.Now()
	v := review{silent: map[roster.Box]bool{}, next: now.Add(leastPause)}
	q := &r.held
	q.mu.Lock()
	waiting := slices.Clone(q.reads)
	q.mu.Unlock()

	met := make(map[*heldRead]bool) // outside the lock, since a look-up may wait for the disk
	for _, h := range waiting {
		if now.Before(h.notBefore) {
			v.next = slices.MinFunc([]time.Time{v.next, h.notBefore}, time.Time.Compare)
		} else if seen.meets(r, &h.need) {
			met[h] = true
			continue
		}
		for _, box := range h.silent {
			if !seen.isBack(r, box) {
				v.silent[box] = true
			}
		}
	}

	q.mu.Lock()
	defer q.mu.Unlock()
	for at := len(q.reads) - 1; at >= 0; at-- {
		h := q.reads[at]
		h.isDue = met[h] // while it waited for a turn, a heal may have proved false
		if h.isDue && !h.takesTurn() {
			q.removeLocked(at, tryAgain)
		}
	}
	r.trimLocked()
	r.giveTurnsLocked()
	v.reads = len(q.reads)
	q.isWatched = v.reads > 0
	return v
}

// sightings are a review's look-ups, which reads with the same needs share. Those of names last
// until the ledger changes.
type sightings struct {
	news    <-chan struct{}
	names   map[object.Name]sources
	boxes   map[roster.Box]bool
	isFresh bool
}

func (s *sightings) renew(r *Reader) {
	if s.news == nil || isClosed(s.news) || len(s.names) > maxHeld {
		s.news = r.Catalog.Changed()
		s.names = map[object.Name]sources{}
	}
	s.boxes = map[roster.Box]bool{}
	s.isFresh = r.isFreshNow()
}

func (s *sightings) meets(r *Reader, n *need) bool {
	if n.name == "" {
		return n.news == nil || isClosed(n.news)
	}
	now, isKnown := s.names[n.name]
	if !isKnown {
		now = r.sourcesOf(n.name)
		s.names[n.name] = now
	}
	if now.newest != n.had.newest {
		return true
	}
	if n.isWatch() {
		return !s.isFresh // the next version may then have to be borrowed
	}
	isBack := func(box roster.Box) bool { return s.isBack(r, box) }
	return !slices.Equal(now.holders, n.had.holders) || slices.ContainsFunc(n.silent, isBack)
}

func (s *sightings) isBack(r *Reader, box roster.Box) bool {
	isBack, isKnown := s.boxes[box]
	if !isKnown {
		isBack = r.Locator.InGoodStanding(box)
		s.boxes[box] = isBack
	}
	return isBack
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// probing is the queue's one wait for silent boxes, for which the network keeps probing them.
type probing struct {
	boxes  map[roster.Box]bool
	cancel context.CancelFunc
	ended  <-chan struct{}
}

// update has the queue poked as soon as one of these boxes is back.
func (p *probing) update(r *Reader, silent map[roster.Box]bool) {
	if maps.Equal(p.boxes, silent) && !isClosed(p.ended) {
		return
	}
	p.stop()
	*p = probing{}
	if len(silent) == 0 {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	*p = probing{boxes: silent, cancel: cancel, ended: ctx.Done()}
	go func() {
		err := r.Locator.Net.Await(ctx, slices.Sorted(maps.Keys(silent))...)
		cancel()
		if err == nil {
			r.held.poke()
		}
	}()
}

func (p *probing) stop() {
	if p.cancel != nil {
		p.cancel()
	}
}
