package express

import (
	"crypto/tls"
	"errors"
	"net"
	"slices"
)

// A replay is an HTTP/1.1 connection with some bytes put back.
type replay struct {
	halfCloser
	socket *Socket
	unread []byte
	lines  lineCounter
}

// A halfCloser lets net/http end its answer without resetting a client that is still sending.
type halfCloser interface {
	net.Conn
	CloseWrite() error
}

// Read stops at the last line that a header may have. If net/http then asks for more, the header is too long.
func (r *replay) Read(p []byte) (int, error) {
	if !r.socket.inHeader.Load() {
		return r.read(p)
	}
	if r.socket.linesLeft.Load() <= 0 {
		return 0, errors.New("too many lines in a header")
	}
	n, err := r.read(p)
	for i, b := range p[:n] {
		if r.lines.endsOne(b) && r.socket.linesLeft.Add(-1) == 0 && i+1 < n {
			r.unread = slices.Concat(p[i+1:n], r.unread)
			return i + 1, nil // an error will come again
		}
	}
	return n, err
}

// trailerField begins a list of names, each of which costs net/http as much as a line does.
const trailerField = "trailer:"

// A lineCounter follows a header, and takes each name in a trailerField for a line.
type lineCounter struct {
	column int
	// matched is how much of trailerField the field began with.
	matched int
}

func (c *lineCounter) endsOne(b byte) bool {
	const lowerCase = 'a' - 'A'
	if b == '\n' {
		c.column = 0
		return true
	}
	if c.column == 0 && b != ' ' && b != '\t' { // either of which continues the field
		c.matched = 0
	}
	if c.matched == c.column && c.column < len(trailerField) && b|lowerCase == trailerField[c.column] {
		c.matched++
	}
	c.column++
	return b == ',' && c.matched == len(trailerField)
}

func (r *replay) read(p []byte) (int, error) {
	if r.unread == nil {
		return r.halfCloser.Read(p)
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	if len(r.unread) == 0 {
		r.unread = nil
	}
	return n, nil
}

// NetConn is the connection underneath.
func (r *replay) NetConn() net.Conn { return r.halfCloser }

// A secureReplay gives net/http what it needs for Request.TLS.
type secureReplay struct {
	replay
	secure *secureConn
}

func (r *secureReplay) ConnectionState() tls.ConnectionState { return r.secure.ConnectionState() }
