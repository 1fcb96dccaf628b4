package h2

import (
	"net"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"harborline.example/tidewater/internal/httpd/exchange"
	"harborline.example/tidewater/internal/httpd/fieldlist"
)

// A headerBlock is the header or trailer that is being read.
type headerBlock struct {
	id uint32
	// opening is the stream that the block opens, or nil if it is a trailer.
	opening    *stream
	endsStream bool
	fields     fieldlist.List
	// sentBytes includes its frames' heads. Past fieldlist.MaxEncodedBytes, the connection is ended.
	sentBytes int
	// timer is set if the block takes more than one frame.
	timer *time.Timer
}

// add takes a field from the decoder, which must see the whole block even if the request is refused.
func (b *headerBlock) add(f hpack.HeaderField) {
	b.fields.Add(exchange.Field{Name: f.Name, Value: f.Value})
}

func (c *conn) beginBlockLocked(f *http2.HeadersFrame) error {
	id := f.StreamID
	if id%2 == 0 {
		return errProtocol
	}
	c.block = headerBlock{id: id, endsStream: f.StreamEnded()}
	c.block.fields.IsMalformed = f.HasPriority() && f.Priority.StreamDep == id
	if id > c.lastID {
		c.block.opening = c.newStream(id)
		c.block.fields.Request = c.block.opening.Request
	}
	if !f.HeadersEnded() {
		slot := c.wire.Slot
		c.block.timer = time.AfterFunc(c.port.Timeouts.Header, func() { slot.Close() })
	}
	return c.continueBlockLocked(f.HeaderBlockFragment(), f.HeadersEnded())
}

// newStream gives a stream its fence, and its place in the order of writes.
func (c *conn) newStream(id uint32) *stream {
	now := time.Now()
	if !now.After(c.lastOpened) {
		now = c.lastOpened.Add(time.Nanosecond)
	}
	c.lastOpened = now
	s := &stream{conn: c, id: id}
	s.Open(c.port, c.wire, s, c.readable, now)
	s.Request.Major = 2
	return s
}

func (c *conn) continueBlockLocked(fragment []byte, isLast bool) error {
	b := &c.block
	b.sentBytes += frameHeadBytes + len(fragment)
	if b.sentBytes > fieldlist.MaxEncodedBytes {
		return errFlood
	}
	_, err := c.decoder.Write(fragment)
	if err == nil && isLast {
		err = c.decoder.Close()
	}
	if err != nil {
		return http2.ConnectionError(http2.ErrCodeCompression)
	}
	if !isLast {
		c.chargeUnfinishedLocked()
		return nil
	}
	b.stopTimer()
	if b.opening != nil {
		err = c.openLocked(b.opening)
	} else {
		err = c.takeTrailerLocked()
	}
	c.block = headerBlock{}
	return err
}

// chargeUnfinishedLocked covers the fields so far, and the decoder's buffer for one that is split, which it keeps for good.
func (c *conn) chargeUnfinishedLocked() {
	b := &c.block
	if b.opening != nil {
		b.opening.holdLocked(streamBytes + b.opening.Request.HeaderBytes())
	}
	split := 2*b.sentBytes + frameBytes // it doubles as it grows
	if split > c.splitBytes {
		c.wire.Slot.Hold(split - c.splitBytes)
		c.splitBytes = split
	}
}

func (b *headerBlock) stopTimer() {
	if b.timer != nil {
		b.timer.Stop()
	}
}

func (c *conn) takeTrailerLocked() error {
	b := &c.block
	s := c.streams[b.id]
	c.budget.spend(frameCost)
	switch {
	case s == nil && b.fields.HasPseudo(): // a request, on a stream that has been used or passed over
		return errProtocol
	case s == nil: // it may have crossed a reset
		return nil
	case s.isReceived:
		return http2.StreamError{StreamID: b.id, Code: http2.ErrCodeStreamClosed}
	case b.fields.IsMalformed || b.fields.HasPseudo() || !b.endsStream:
		return http2.StreamError{StreamID: b.id, Code: http2.ErrCodeProtocol}
	}
	return s.body.completeLocked()
}

// openLocked has a stream answered, now that its header is whole.
func (c *conn) openLocked(s *stream) error {
	b := &c.block
	c.lastID = s.id
	s.isReceived = b.endsStream
	s.window = c.streamWindow
	if c.isLeaving || len(c.streams) >= maxStreams || c.handlers+len(c.ready) >= maxHandlers || !b.endsStream && c.isCrowdingLocked() {
		s.releaseLocked()
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeRefusedStream}
	}
	refusal, isWellFormed := b.fields.Finish(b.endsStream)
	if !isWellFormed {
		s.releaseLocked()
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeProtocol}
	}
	s.refusal = refusal
	if !s.isReceived {
		s.body = newBody(s)
		s.Request.Body = s.body
	}
	c.streams[s.id] = s
	s.holdLocked(streamBytes + s.Request.HeaderBytes())
	if s.Request.IsRead() || s.refusal != 0 {
		c.ready = append(c.ready, s)
		return nil
	}
	s.beginLocked()
	c.stacks.Go(s.run)
	if !c.paceLocked() {
		return net.ErrClosed
	}
	return nil
}
