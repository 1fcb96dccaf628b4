package server

import (
	"errors"
	"net"
	"runtime"
	"time"

	"harborline.example/tidewater/internal/httpd/connlimit"
	"harborline.example/tidewater/internal/object"
)

const (
	// acceptPause lets a shortage of files pass.
	acceptPause = 100 * time.Millisecond
	// floodPause is how long a newcomer waits before it looks for room again.
	floodPause = time.Millisecond
	// At least leastBatch connections are begun before they are given a turn to run. A turn after each one puts
	// the queue behind every other goroutine, and its wait then nears a rider's patience in a flood.
	leastBatch = 16
	// largestBatch connections hold 12 MB before any of them has been read.
	largestBatch = 1024
	// mostQueued connections may wait to be begun, beyond those in the kernel's queue.
	mostQueued = 12_000
	// silentBytes is roughly the memory of a connection in the lobby.
	silentBytes = 1 << 10
)

// A pendingConn has been accepted, and costs only its file until it is admitted.
type pendingConn struct {
	tcp      *net.TCPConn
	accepted time.Time
	fence    object.Version
	// slot is nil until then.
	slot *connlimit.Slot
}

// accept empties the kernel's queue as fast as it can: that queue is short, and drops honest clients with the rest.
func (s *Server) accept(newcomers chan<- pendingConn) error {
	for {
		for len(newcomers) > max(s.limiter.FreeSlots(), 0) {
			time.Sleep(floodPause)
		}
		tcp, fence, err := s.listener.accept()
		if errors.Is(err, net.ErrClosed) {
			return err
		}
		if err != nil {
			s.log.Warn("can't accept a connection", "err", err)
			time.Sleep(acceptPause)
			continue
		}
		newcomers <- pendingConn{tcp: tcp, accepted: time.Now(), fence: fence}
	}
}

// admit begins newcomers no faster than the box can serve them. Begun all at once, they would evict each other unread.
func (s *Server) admit(waiting *queue, begin func(pendingConn)) {
	defer waiting.close()
	batch := leastBatch
	for {
		n, ok := waiting.next()
		if !ok {
			return
		}
		n.slot.FirstBytesCame()
		n.slot.Hold(s.newcomerBytes() - silentBytes)
		go begin(n)
		if s.limiter.Churning() {
			time.Sleep(floodPause)
			continue
		}
		batch--
		if batch == 0 {
			batch = s.yield()
		}
	}
}

// yield lets all else that is ready run once, and says how many newcomers may be begun next: one for each request that the older
// connections had meanwhile. Were it a fixed number, a crowd that keeps asking would shut the others out, who would give up and come again.
func (s *Server) yield() (batch int) {
	before := s.limiter.Repeats()
	runtime.Gosched()
	return s.batchAfter(s.limiter.Repeats() - before)
}

// batchAfter bounds a batch. Under TLS it never grows: a handshake holds its memory for many rounds, so large batches
// would pile up and evict riders, who would come back with more handshakes.
func (s *Server) batchAfter(repeats uint64) int {
	if s.secure != nil {
		return leastBatch
	}
	return int(min(max(repeats, leastBatch), largestBatch))
}
