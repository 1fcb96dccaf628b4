package mux

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"harborline.example/tidewater/internal/transport/peer"
)

// controlLimitBytes leaves room above maxQueuedBytes for frames that may not be dropped.
const controlLimitBytes = maxQueuedBytes + 4<<20

var errNotReading = errors.New("the other box keeps sending, but reads nothing")

// controlLocked queues a frame with no body.
func (c *Conn) controlLocked(h header) {
	if !c.queue.push(&outgoing{header: h}, controlLimitBytes) {
		c.Close(errNotReading)
	}
	c.wakeWriterLocked()
}

// wakeWriterLocked is for callers that must not block on the socket themselves.
func (c *Conn) wakeWriterLocked() {
	if !c.writing {
		c.writing = true
		c.owner.Go(c.gather)
	}
}

// gather lets whatever else is ready run first, and then drains. So what is sent together
// leaves in one packet, and wakes the other box once.
func (c *Conn) gather() {
	runtime.Gosched()
	c.drain()
}

// resume drains the queue, unless that is being done.
func (c *Conn) resume() {
	c.mu.Lock()
	idle := !c.writing
	c.writing = true
	c.mu.Unlock()
	if idle {
		c.drain()
	}
}

// drain writes until the queue is empty, or no lane has room. The caller has set c.writing.
// After a failure it stays set, so nothing is written again.
func (c *Conn) drain() {
	b := batches.Get().(*batch)
	defer batches.Put(b)
	var rtt time.Duration
	for dealt := -1; c.life.Err() == nil; {
		c.mu.Lock()
		c.queue.releaseTaken()
		if c.doneLocked() || dealt == c.queue.pushes && c.goodbyeType == 0 {
			c.restLocked(rtt)
			c.mu.Unlock()
			return
		}
		var err error
		lanes := c.lanes
		if c.wire.far && c.goodbyeType == 0 {
			dealt = c.queue.pushes
			c.mu.Unlock()
			rtt, err = c.spread(b, lanes)
		} else {
			b.pieces = c.takeBatchLocked(b.pieces[:0])
			c.mu.Unlock()
			err = c.write(b, lanes[0], b.pieces...)
			clear(b.pieces)
		}
		if err != nil {
			c.failWrite(err)
			return
		}
	}
}

// doneLocked reports whether there is nothing to write, and no lane that may yet need a pad.
func (c *Conn) doneLocked() bool {
	return c.queue.empty() && (c.goodbyeType != 0 || !slices.ContainsFunc(c.lanes, func(l *lane) bool { return !l.watched.IsZero() }))
}

// restLocked ends a drain. If work is left it looks again soon, and less often the longer that nothing has moved.
func (c *Conn) restLocked(rtt time.Duration) {
	c.writing = false
	if c.doneLocked() {
		return
	}
	wait := max(rtt, farRTT, min(time.Since(c.moved), time.Second))
	if c.queue.empty() {
		wait /= 2
	} else {
		wait /= looksPerTrip
	}
	if c.retry == nil {
		c.retry = time.AfterFunc(wait, c.resume)
	} else {
		c.retry.Reset(wait)
	}
}

// takeBatchLocked takes one piece, and any small ones that are ready to go before it.
func (c *Conn) takeBatchLocked(pieces []piece) []piece {
	size := 0
	for class := range peer.Class(classes) {
		for c.queue.lists[class].head != nil && size < batchBytes {
			p := c.takeLocked(class, pieceBytes)
			pieces = append(pieces, p)
			size = size + len(p.bytes) + FrameOverheadBytes
		}
	}
	return pieces
}

func (c *Conn) takeLocked(class peer.Class, most int) piece {
	p := c.queue.take(class, min(most, pieceBytes))
	if p.typ.isAnswer() && p.offset == 0 {
		delete(c.requests, p.id) // too late to cancel
	}
	c.moved = time.Now()
	return p
}

// write makes one system call of as many pieces as a batch holds.
func (c *Conn) write(b *batch, l *lane, pieces ...piece) error {
	b.plain.Reset(l.stream)
	defer b.plain.Reset(nil)
	l.wire.cork(b)
	goodbye := false
	for _, p := range pieces {
		goodbye = goodbye || p.typ == typeGoodbye || p.typ == typeCrowded
		// A bufio.Writer keeps its first error for Flush.
		_, _ = b.plain.Write(p.appendHeader(b.plain.AvailableBuffer()))
		_, _ = b.plain.Write(p.bytes)
	}
	if err := errors.Join(b.plain.Flush(), l.wire.uncork()); err != nil {
		return err
	}
	if goodbye {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.wroteGoodbye = true
		c.closeIfAgreedLocked()
	}
	return nil
}

// failWrite closes the connection, unless we have said goodbye. Then the other box may
// rightly have closed it already, and the reader must be left to find its last frames.
func (c *Conn) failWrite(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.wroteGoodbye {
		c.Close(fmt.Errorf("writing: %w", err))
	}
}
