package fetch

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/fetch/machine"
)

// The chunks that streams have read ahead share one pool. Only those that are in memory or on their
// way count. When the pool is full, streams whose clients are slow lose theirs, and fetch each again
// when its turn comes. So a slow client keeps only the chunk that it is being sent, which its port
// charges to it, and takes no window from a fast one.

const (
	// boxReadAheadChunks is the pool's size, 32 MiB. While it is full, a stream asks for its start,
	// and then for leastAhead chunks at a time.
	boxReadAheadChunks = 512
	leastAhead         = 2
	// A client is slow if it has taken slowClient over one chunk, which is 2 Mbit/s.
	slowClient = 250 * time.Millisecond
)

// readAhead is the pool.
type readAhead struct {
	chunks atomic.Int64

	mu sync.Mutex
	// atClients has the streams that hold chunks while they wait for their clients, the longest first.
	atClients list.List
}

func (r *readAhead) isFull() bool { return r.chunks.Load() > boxReadAheadChunks }

func (r *readAhead) list(s *stream) *list.Element {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.atClients.PushBack(s)
}

// unlist does nothing to a stream that takeSlowest has taken.
func (r *readAhead) unlist(place *list.Element) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.atClients.Remove(place)
}

// takeSlowest unlists the stream that has waited longest for its client, if that is slow.
func (r *readAhead) takeSlowest(now time.Duration) *stream {
	r.mu.Lock()
	defer r.mu.Unlock()
	first := r.atClients.Front()
	if first == nil || !first.Value.(*stream).hasSlowClient(now) {
		return nil
	}
	return r.atClients.Remove(first).(*stream)
}

// ReadAheadBytes is the most that the chunks in the pool can take.
func (f *Fetcher) ReadAheadBytes() int64 { return f.ahead.chunks.Load() * object.ChunkBytes }

// A share is one stream's part in the pool.
type share struct {
	held int
	// leftAt is when the stream last went to its client, and place is its entry in atClients, or nil.
	leftAt time.Duration
	place  *list.Element
	// reach is how many chunks a stream that has lost its share may hold. It grows by one for each
	// that the client takes promptly. It is zero for any other stream.
	reach atomic.Int32
}

// hasSlowClient needs the stream's lock, or the pool's while the stream is listed.
func (s *share) hasSlowClient(now time.Duration) bool {
	return s.leftAt != 0 && now-s.leftAt >= slowClient
}

func (s slot) takesMemory() bool { return s.pending || s.result.Data != nil }

// setLocked replaces a slot, and keeps the pool's count.
func (s *stream) setLocked(i int, to slot) {
	change := 0
	if s.slots[i].takesMemory() {
		change--
	}
	if to.takesMemory() {
		change++
	}
	s.slots[i] = to
	s.held += change
	s.f.ahead.chunks.Add(int64(change))
}

// goToClientLocked begins a wait for the client. A copy has none, and keeps what it has read ahead.
func (s *stream) goToClientLocked() {
	if !s.client {
		return
	}
	s.leftAt = s.f.now()
	if s.held > 0 {
		s.place = s.f.ahead.list(s)
	}
}

// returnLocked ends that wait, if there is one. From then on only the stream drops its chunks.
func (s *stream) returnLocked() {
	s.unlistLocked()
	if reach := s.reach.Load(); reach > 0 && s.leftAt != 0 {
		if s.f.now()-s.leftAt < slowClient {
			s.reach.Store(min(reach+1, readAheadChunks))
		} else {
			s.reach.Store(1)
		}
	}
	s.leftAt = 0
}

func (s *stream) unlistLocked() {
	if s.place != nil {
		s.f.ahead.unlist(s.place)
		s.place = nil
	}
}

// dropLocked lets go of all that a stream holds, and calls off what nobody else waits for.
func (s *stream) dropLocked(step *machine.Step) {
	s.unlistLocked()
	for i, old := range s.slots {
		step.Leave(s, s.next+i)
		if old.takesMemory() {
			old.result.Ref.Release()
			s.setLocked(i, slot{isDropped: true})
		}
	}
	step.Leave(s, machine.ChunkHashes)
}

// reclaim takes the shares of slow clients' streams, until the pool has room for a full window.
func (f *Fetcher) reclaim() {
	for f.ahead.chunks.Load() > boxReadAheadChunks-readAheadChunks {
		s := f.ahead.takeSlowest(f.now())
		if s == nil {
			return
		}
		f.step(s.rec.Version, s.dropIfStillSlow)
	}
}

func (s *stream) dropIfStillSlow(step *machine.Step) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hasSlowClient(s.f.now()) {
		s.dropLocked(step)
		s.reach.Store(1)
	}
}

// mostAhead is the most chunks that the pool allows a stream to have asked for.
func (s *stream) mostAhead() int {
	if s.f.ahead.isFull() {
		s.f.reclaim()
	}
	return s.allowance()
}

func (s *stream) allowance() int {
	most := readAheadChunks
	if reach := int(s.reach.Load()); reach > 0 {
		most = reach
	}
	if s.f.ahead.isFull() || s.f.Overloaded() {
		return min(most, leastAhead)
	}
	return most
}

// mayRegainLocked reports whether to ask again for the chunk of a slot that was dropped.
func (s *stream) mayRegainLocked(i int) bool {
	return i < s.allowance() && !s.f.Cache.Has(s.rec, s.next+i)
}
