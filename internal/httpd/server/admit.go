package server

import (
	"errors"
	"net"
	"time"

	"harborline.example/tidewater/internal/httpd/connlimit"
	"harborline.example/tidewater/internal/object"
)

const (
	// acceptPause lets a shortage of files pass.
	acceptPause = 100 * time.Millisecond
	// floodPause is how long a newcomer waits before it looks for room again.
	floodPause = time.Millisecond
	// fullPause is how often a full port looks whether it can take more.
	fullPause = 10 * time.Millisecond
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

// accept empties the kernel's queue as fast as it can, unless the port is full: that queue is short, and drops honest clients with the rest.
func (s *Server) accept(newcomers *line) error {
	for {
		s.awaitRoom(newcomers)
		tcp, fence, err := s.listener.accept()
		if errors.Is(err, net.ErrClosed) {
			return err
		}
		if err != nil {
			s.log.Warn("can't accept a connection", "err", err)
			time.Sleep(acceptPause)
			continue
		}
		newcomers.join(pendingConn{tcp: tcp, accepted: time.Now(), fence: fence})
	}
}

// awaitRoom returns when the line may take one more.
func (s *Server) awaitRoom(newcomers *line) {
	for {
		_, slotless := newcomers.length()
		switch {
		case slotless > max(s.limiter.FreeSlots(), 0) || slotless >= mostQueued:
			time.Sleep(floodPause)
		case s.rounds.hasNoRoom(slotless):
			time.Sleep(fullPause)
		default:
			return
		}
	}
}

// admit begins newcomers no faster than the box can serve them. Begun all at once, they would evict each other unread.
func (s *Server) admit(waiting *queue, begin func(pendingConn)) {
	batch := leastBatch
	begun := 0
	for {
		n, first, ok := waiting.next()
		if !ok {
			return
		}
		isRefused := s.refuse(n, first)
		if needsItsClient(first) && (isRefused || time.Since(n.accepted) > s.lineTime) {
			line, _ := waiting.line.length()
			s.rounds.noteLost(n.accepted, line)
		}
		if !isRefused {
			n.slot.FirstBytesCame()
			n.slot.Hold(s.newcomerBytes() - silentBytes)
			s.stacks.Go(func() { begin(n) })
		}
		if isRefused && !s.rounds.isOverloaded() { // an overloaded box has too little time for a whole line's refusals at once
			continue
		}
		if !isRefused && s.limiter.Churning() {
			time.Sleep(floodPause)
			continue
		}
		begun++
		if begun == batch {
			batch = s.rounds.await(begun)
			begun = 0
		}
	}
}
