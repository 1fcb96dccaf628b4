package h2

import (
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http2"

	"harborline.example/tidewater/internal/httpd/exchange"
	"harborline.example/tidewater/internal/sys/buffer"
)

const (
	// sharedWindow never fills, so a body that waits holds up no other. The streams' own windows are the bound.
	sharedWindow = 1 << 30
	// extraWindow is divided among a connection's bodies that are being read, beyond the exchange.UnaskedBytes that each has.
	extraWindow = 768 << 10
	// crowdedStreams is how many streams may bring bodies on one connection, at a port that is short of memory.
	crowdedStreams = 8
)

// A body is a request's. What has come and is unread is charged to the connection, whose lock guards it.
type body struct {
	stream *stream
	// blocks hold unreadBytes, from readAt in the first to writeAt in the last.
	blocks                       []buffer.Bytes
	readAt, writeAt, unreadBytes int
	// owedBytes is what remains of the Content-Length, or is negative if there was none.
	owedBytes int64
	// window is how much more the client may send.
	window int
	// isUninvited is set while the client waits for status 100.
	isUninvited, isBeingRead bool
	deadline                 time.Time
	changed                  chan struct{}
	// err follows the unread bytes.
	err error
}

func newBody(s *stream) *body {
	return &body{
		stream:      s,
		owedBytes:   s.Request.ContentLength,
		window:      exchange.UnaskedBytes,
		isUninvited: strings.EqualFold(s.Request.First("Expect"), "100-continue"),
		changed:     make(chan struct{}, 1),
	}
}

func (c *conn) receiveLocked(f *http2.DataFrame) error {
	c.unreturnedBytes += int(f.Length)
	if c.unreturnedBytes > sharedWindow/2 {
		c.appendWordsLocked(http2.FrameWindowUpdate, 0, uint32(c.unreturnedBytes))
		c.unreturnedBytes = 0
	}
	data := f.Data()
	if len(data) >= usefulBytes {
		c.budget.earn()
	} else if len(data) == 0 {
		c.budget.spend(frameCost)
	}
	s, err := c.findLocked(f.StreamID)
	switch {
	case err != nil:
		return err
	case slices.Contains(c.unwanted, f.StreamID):
		if f.StreamEnded() {
			c.forgetBodyLocked(f.StreamID)
		}
		return nil
	case s == nil || s.isReceived:
		return http2.StreamError{StreamID: f.StreamID, Code: http2.ErrCodeStreamClosed}
	case int(f.Length) > s.body.window:
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeFlowControl}
	case s.body.owedBytes >= 0 && int64(len(data)) > s.body.owedBytes:
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeProtocol}
	case !s.IsVouchedFor() && c.isCrowdingLocked():
		// Nobody has set room aside for it. With its body cut short it can have no effect, so its client may send it again.
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeRefusedStream}
	}
	s.body.window -= int(f.Length)
	s.body.keepLocked(data)
	if f.StreamEnded() {
		return s.body.completeLocked()
	}
	return nil
}

func (b *body) keepLocked(data []byte) {
	for len(data) > 0 {
		if len(b.blocks) == 0 || b.writeAt == len(b.blocks[len(b.blocks)-1].Data) {
			b.addBlockLocked()
		}
		n := copy(b.blocks[len(b.blocks)-1].Data[b.writeAt:], data)
		b.writeAt += n
		b.unreadBytes += n
		b.owedBytes -= int64(n)
		data = data[n:]
	}
	signal(b.changed)
}

func (b *body) addBlockLocked() {
	size := int64(frameBytes)
	if b.owedBytes > 0 {
		size = min(size, b.owedBytes)
	}
	block := buffer.Get(int(size))
	b.blocks = append(b.blocks, block)
	b.writeAt = 0
	b.stream.conn.wire.Slot.Hold(block.Footprint())
}

// isCrowdingLocked reports whether the connection's uploads are about to have others evicted. It can't be itself, once it has shown a token.
func (c *conn) isCrowdingLocked() bool {
	return len(c.streams) > crowdedStreams && c.wire.Slot.IsPortCrowded()
}

func (b *body) dropBlockLocked() {
	b.stream.conn.wire.Slot.Hold(-b.blocks[0].Footprint())
	b.blocks[0].Release()
	b.blocks = b.blocks[1:]
	b.readAt = 0
}

// completeLocked is for the end of the client's side of the stream.
func (b *body) completeLocked() error {
	if b.owedBytes > 0 {
		return http2.StreamError{StreamID: b.stream.id, Code: http2.ErrCodeProtocol}
	}
	b.stream.isReceived = true
	b.endLocked(io.EOF)
	return nil
}

func (b *body) endLocked(err error) {
	if b.err == nil {
		b.err = err
	}
	signal(b.changed)
}

// releaseLocked follows the handler.
func (b *body) releaseLocked() {
	for len(b.blocks) > 0 {
		b.dropBlockLocked()
	}
	b.unreadBytes = 0
	b.err = http.ErrBodyReadAfterClose
	if b.isBeingRead {
		b.stream.conn.uploads--
	}
}

func (b *body) Read(p []byte) (n int, err error) {
	c := b.stream.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	b.inviteLocked()
	for b.unreadBytes == 0 && b.err == nil {
		if !c.awaitLocked(b.changed, b.deadline) {
			return 0, os.ErrDeadlineExceeded
		}
		b.inviteLocked()
	}
	for n < len(p) && b.unreadBytes > 0 {
		first := b.blocks[0].Data[b.readAt:]
		copied := copy(p[n:], first[:min(len(first), b.unreadBytes)])
		n += copied
		b.readAt += copied
		b.unreadBytes -= copied
		if copied == len(first) {
			b.dropBlockLocked()
		}
	}
	if b.unreadBytes > 0 {
		return n, nil
	}
	return n, b.err
}

// inviteLocked lets the client send more, once that is worth a frame.
func (b *body) inviteLocked() {
	s := b.stream
	c := s.conn
	if b.isUninvited {
		b.isUninvited = false
		s.informLocked(http.StatusContinue)
	}
	if b.err != nil {
		return
	}
	if !b.isBeingRead {
		b.isBeingRead = true
		c.uploads++
	}
	whole := exchange.UnaskedBytes + extraWindow/c.uploads
	more := whole - b.window - b.unreadBytes
	isEnough := b.owedBytes >= 0 && b.owedBytes+frameBytes <= int64(b.window) // even with padding
	if more >= whole/8 && !isEnough {
		b.window += more
		c.appendWordsLocked(http2.FrameWindowUpdate, s.id, uint32(more))
		c.flushLocked()
	}
}
