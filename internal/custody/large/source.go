package large

import (
	"errors"
	"io"

	"harborline.example/tidewater/internal/object"
)

// A source is a body that is being cut into parts. Only one of those reads it at a time.
type source struct {
	body io.Reader
	// size is the length that the client gave, or -1.
	size int64
	// hashes are written all that is given out.
	hashes []io.Writer

	offset int64
	// ahead is the byte, if any, that was read to see whether there was another.
	ahead    []byte
	hasEnded bool
}

// A cut is the next bytes of a source. The last one gives io.EOF only if the body has, so a body
// that fails at its very end completes no part.
type cut struct {
	from      *source
	leftBytes int64
	isBegun   bool
	// read is closed once the cut has given io.EOF, and has no more use for the source.
	read chan struct{}
	err  error
}

func (s *source) cut(bytes int64) *cut {
	return &cut{from: s, leftBytes: bytes, read: make(chan struct{})}
}

// size is the length of a cut that has not been read, or -1.
func (c *cut) size() int64 {
	if c.from.size < 0 {
		return -1
	}
	return c.leftBytes
}

func (c *cut) Read(p []byte) (n int, _ error) {
	if c.err != nil || len(p) == 0 {
		return 0, c.err
	}
	c.isBegun = true
	if c.leftBytes > 0 {
		n, c.err = c.from.read(p[:min(int64(len(p)), c.leftBytes)])
		c.leftBytes -= int64(n)
	} else {
		c.err = c.from.lookAhead()
	}
	if c.err == io.EOF {
		close(c.read)
	}
	return n, c.err
}

func (s *source) read(p []byte) (n int, err error) {
	if len(s.ahead) > 0 {
		n = copy(p, s.ahead)
		s.ahead = nil
	} else {
		n, err = s.readBody(p)
	}
	s.offset += int64(n)
	for _, h := range s.hashes {
		h.Write(p[:n])
	}
	s.hasEnded = err == io.EOF
	if s.hasEnded && s.offset < s.size {
		return 0, s.errWrongLength()
	}
	return n, err
}

// readBody fails with io.EOF or a refusal.
func (s *source) readBody(p []byte) (int, error) {
	n, err := s.body.Read(p)
	if _, isRefusal := errors.AsType[*object.Refusal](err); err != nil && err != io.EOF && !isRefusal {
		return n, object.Refuse(object.Malformed, "the upload broke off after %d bytes: %v", s.offset+int64(n), err)
	}
	return n, err
}

// lookAhead ends a cut: with io.EOF if the body either goes on or ends as it should.
func (s *source) lookAhead() error {
	next := make([]byte, 1)
	var n int
	var err error
	for n == 0 && err == nil {
		n, err = s.readBody(next)
	}
	if err != nil && err != io.EOF {
		return err
	}
	s.ahead = next[:n]
	s.hasEnded = n == 0
	if s.size >= 0 && s.hasEnded != (s.offset == s.size) {
		return s.errWrongLength()
	}
	return io.EOF
}

func (s *source) errWrongLength() error {
	return object.Refuse(object.Malformed, "the upload doesn't have the %d bytes that it declared", s.size)
}
