package mux

import (
	"errors"
	"fmt"
	"runtime"

	"harborline.example/tidewater/internal/sys/stack"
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
		go c.gather()
	}
}

// gather lets whatever else is ready run first, and then drains. The requests for a piece's chunks are made
// one after another, and this way they leave in one packet, and wake the other box once.
func (c *Conn) gather() {
	stack.Grow()
	runtime.Gosched()
	c.drain()
}

// drain writes until the queue is empty. The caller has set c.writing. After a
// failure it stays set, so nothing is written again.
func (c *Conn) drain() {
	b := batches.Get().(*batch)
	b.plain.Reset(c.stream)
	defer func() {
		b.plain.Reset(nil)
		batches.Put(b)
	}()
	for {
		c.mu.Lock()
		h, piece, ok := c.takeLocked()
		c.writing = ok
		c.mu.Unlock()
		if !ok {
			return
		}
		if err := c.writeBatch(b, h, piece); err != nil {
			c.failWrite(err)
			return
		}
	}
}

// writeBatch writes one piece, and any small ones that are ready to follow it, in one system call.
func (c *Conn) writeBatch(b *batch, h header, piece []byte) error {
	c.wire.cork(b)
	goodbye := false
	for size, ok := 0, true; ok; {
		goodbye = goodbye || h.typ == typeGoodbye || h.typ == typeCrowded
		// A bufio.Writer keeps its first error for Flush.
		n, _ := b.plain.Write(h.append(b.plain.AvailableBuffer()))
		_, _ = b.plain.Write(piece)
		if size += n + len(piece); size >= batchBytes {
			break
		}
		c.mu.Lock()
		h, piece, ok = c.takeLocked()
		c.mu.Unlock()
	}
	if err := errors.Join(b.plain.Flush(), c.wire.uncork()); err != nil {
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

func (c *Conn) takeLocked() (header, []byte, bool) {
	f, h, piece := c.queue.take()
	if h.typ.isAnswer() {
		delete(c.requests, h.id) // too late to cancel
	}
	return h, piece, f != nil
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
