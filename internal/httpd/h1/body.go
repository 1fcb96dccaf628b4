package h1

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httputil"
	"sync"
	"sync/atomic"
)

// maxSkippedBytes of a body that its handler left unread are worth reading, to keep the connection.
const maxSkippedBytes = 256 << 10

var errBadTrailer = errors.New("the body's trailer is malformed, or too long")

// A body is a request's. A handler may read it from another goroutine.
type body struct {
	stream *stream
	// chunks is nil if the length is known, and then leftBytes is what remains of that.
	chunks    io.Reader
	leftBytes atomic.Int64
	// isUninvited is set while the client waits for "100 Continue".
	isUninvited atomic.Bool
	// isRead is set at the body's proper end.
	isRead atomic.Bool

	// mu is held during each use of the connection's input.
	mu  sync.Mutex
	err error
	// isOver is set once that input is the next request's.
	isOver bool
}

func newBody(s *stream, length int64) *body {
	b := &body{stream: s}
	switch {
	case length < 0:
		b.chunks = httputil.NewChunkedReader(s.conn.in)
	case length == 0:
		b.isRead.Store(true)
	default:
		b.leftBytes.Store(length)
	}
	return b
}

func (b *body) Read(p []byte) (n int, err error) {
	if b.isUninvited.Swap(false) {
		b.stream.Inform(http.StatusContinue)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.err == nil {
		n, b.err = b.readLocked(p)
		b.isRead.Store(b.err == io.EOF)
	}
	return n, b.err
}

func (b *body) readLocked(p []byte) (int, error) {
	in := b.stream.conn.in
	if b.chunks != nil {
		n, err := b.chunks.Read(p)
		if err == io.EOF {
			err = skipTrailer(in)
		}
		return n, err
	}
	n, err := in.Read(p[:min(int64(len(p)), b.leftBytes.Load())])
	if b.leftBytes.Add(-int64(n)) == 0 {
		return n, io.EOF
	}
	return n, unexpected(err)
}

// skipTrailer gives io.EOF at the end of a trailer, which no handler reads.
func skipTrailer(in *bufio.Reader) error {
	for length := 0; length < bufferBytes; {
		line, err := in.ReadSlice('\n')
		switch {
		case err != nil:
			return unexpected(err)
		case string(line) == "\r\n":
			return io.EOF
		case !bytes.HasSuffix(line, []byte("\r\n")) || !bytes.Contains(line, []byte(":")):
			return errBadTrailer
		}
		length += len(line)
	}
	return errBadTrailer
}

func unexpected(err error) error {
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}

// isWorthSkipping reports whether the connection should be kept, if the handler reads no more.
func (b *body) isWorthSkipping() bool {
	return !b.isUninvited.Load() && b.leftBytes.Load() <= maxSkippedBytes
}

// isFollowedByGoodbye finds a client that has ended TLS after its request, and has yet to close the connection.
func (b *body) isFollowedByGoodbye() bool {
	if !b.isRead.Load() {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return !b.isOver && b.stream.conn.wire.SaidGoodbye()
}

// end takes the connection's input back from the handler, and reports whether the whole body has been read.
func (b *body) end(shouldSkip bool) bool {
	c := b.stream.conn
	if !b.isRead.Load() && shouldSkip {
		c.allow(c.port.Timeouts.Header)
		_, _ = io.Copy(io.Discard, b) // b keeps the error
	}
	if !b.isRead.Load() {
		c.allow(0) // in case the handler has left a goroutine reading
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.isOver = true
	b.err = http.ErrBodyReadAfterClose
	return b.isRead.Load()
}
