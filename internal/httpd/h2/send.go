package h2

import (
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"harborline.example/tidewater/internal/httpd/exchange"
	"harborline.example/tidewater/internal/httpd/wire"
	"harborline.example/tidewater/internal/object"
)

const (
	// startBytes of each answer go ahead of the rest of any other.
	startBytes = object.ChunkBytes
	// batchBytes is the most of one send that is given to bodies. It leaves room for the heads of frames and records.
	batchBytes = wire.BufferBytes - 4<<10
	// maxUnsentBytes of frames may wait for a client, and then nothing more is read from it.
	maxUnsentBytes = 2 * wire.BufferBytes
	// ownSends is how many sends a goroutine makes before it leaves the rest to another. One chunk may need two.
	ownSends = 2
)

// output is a connection's way to its client.
type output struct {
	// out is the frames of the next send. outBytes is what it is charged, while it waits behind another.
	out      []byte
	outBytes int
	// isSending is set while some goroutine has the job of sending. sent is signalled each time that it takes out.
	isSending bool
	sent      sync.Cond
	// starts and tails have bytes to send, and room for some in their own windows. Each takes turns.
	starts, tails []*stream
	// sendWindow is the connection's, and streamWindow is a new stream's.
	sendWindow, streamWindow int64
	// dataBytes is how much of its bodies the connection has sent.
	dataBytes int64
	// owesTableSize is set once the client has set the size of an HPACK table, which the next header must acknowledge.
	owesTableSize bool
}

// answer is a stream's part of the output.
type answer struct {
	// pending is the handler's own bytes, which it waits to have copied. endsAnswer is set if they are the last.
	pending    []byte
	endsAnswer bool
	// pieceBytes is how long pending was at first.
	pieceBytes int
	isAnswered bool
	sentBytes  int64
	window     int64
	// queue is the one that the stream is in, or nil.
	queue *[]*stream
	// moved is made by the first wait.
	moved chan struct{}
}

func (s *stream) Send(head *exchange.Head, body []byte, isLast bool) error {
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.err != nil {
		return s.err
	}
	isBare := isLast && len(body) == 0
	if head != nil {
		c.appendHeadLocked(s.id, head, isBare)
	} else if isBare {
		c.appendFrameLocked(http2.FrameData, http2.FlagDataEndStream, s.id, nil)
	}
	if isBare {
		s.finishLocked()
	}
	s.pending = body
	s.pieceBytes = len(body)
	s.isAnswered = true
	s.endsAnswer = isLast
	s.enqueueLocked()
	c.takeLocked(&c.starts)
	if c.inline == s && isLast && len(s.pending) == 0 {
		return nil // it leaves with the others that are ready
	}
	if !isLast && len(c.ready) > 0 {
		s.stepAsideLocked()
	}
	c.flushLocked()
	return s.awaitPendingLocked()
}

func (s *stream) Inform(status int) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.informLocked(status)
}

func (s *stream) informLocked(status int) {
	if s.err == nil && !s.isAnswered {
		s.conn.appendHeadLocked(s.id, &exchange.Head{Status: status}, false)
		s.conn.flushLocked()
	}
}

// awaitPendingLocked resets a stream whose client takes too long over one piece.
func (s *stream) awaitPendingLocked() error {
	if len(s.pending) == 0 {
		s.pending = nil
		return nil
	}
	c := s.conn
	s.stepAsideLocked()
	s.setStuckLocked(s.sentBytes == 0 && s.err == nil)
	if s.moved == nil {
		s.moved = make(chan struct{}, 1)
	}
	slot := c.wire.Slot
	slot.AwaitClient(s.pieceBytes)
	defer slot.WaitsForBox(true)
	defer slot.Resume(s.pieceBytes)
	deadline := time.Now().Add(c.port.Timeouts.Stall)
	for len(s.pending) > 0 {
		if s.err != nil {
			s.pending = nil
			return s.err
		}
		before := c.dataBytes
		if c.awaitLocked(s.moved, deadline) || s.err != nil {
			continue
		}
		if s.queue != nil && c.dataBytes-before >= object.ChunkBytes { // it is only waiting for its turn on a slow link
			deadline = time.Now().Add(c.port.Timeouts.Stall)
			continue
		}
		s.resetLocked(http2.ErrCodeCancel)
		c.flushLocked()
		s.pending = nil
		return os.ErrDeadlineExceeded
	}
	s.pending = nil
	return nil
}

// finishLocked follows the answer's last frame.
func (s *stream) finishLocked() {
	if !s.isReceived {
		s.conn.stopBodyLocked(s.id)
	}
	s.conn.budget.earn()
	s.closeLocked(errStreamClosed)
}

func (s *stream) enqueueLocked() {
	if s.queue != nil || len(s.pending) == 0 || s.window <= 0 {
		return
	}
	s.queue = &s.conn.tails
	if s.sentBytes < startBytes {
		s.queue = &s.conn.starts
	}
	*s.queue = append(*s.queue, s)
}

func (s *stream) dequeueLocked() {
	if s.queue != nil {
		i := slices.Index(*s.queue, s)
		*s.queue = slices.Delete(*s.queue, i, i+1)
		s.queue = nil
	}
}

// takeLocked fills the next send from a queue, as far as the windows allow.
func (c *conn) takeLocked(queue *[]*stream) {
	for len(*queue) > 0 && c.sendWindow > 0 && len(c.out) < batchBytes {
		s := (*queue)[0]
		s.dequeueLocked()
		bytes := min(int64(len(s.pending)), s.window, c.sendWindow, int64(batchBytes-len(c.out)))
		if bytes > 0 { // a setting may have shut its window since it joined
			s.appendDataLocked(bytes)
		}
		s.enqueueLocked()
	}
}

func (s *stream) appendDataLocked(bytes int64) {
	c := s.conn
	s.window -= bytes
	s.sentBytes += bytes
	c.sendWindow -= bytes
	c.dataBytes += bytes
	c.budget.expectUpdates(bytes)
	s.setStuckLocked(false)
	for data := range slices.Chunk(s.pending[:bytes], frameBytes) {
		s.pending = s.pending[len(data):]
		var flags http2.Flags
		if len(s.pending) == 0 && s.endsAnswer {
			flags = http2.FlagDataEndStream
		}
		c.appendFrameLocked(http2.FrameData, flags, s.id, data)
	}
	if len(s.pending) > 0 {
		return
	}
	signal(s.moved)
	if s.endsAnswer {
		s.finishLocked()
	}
}
