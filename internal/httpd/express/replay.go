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
		if b == '\n' && r.socket.linesLeft.Add(-1) == 0 && i+1 < n {
			r.unread = slices.Concat(p[i+1:n], r.unread)
			return i + 1, nil // an error will come again
		}
	}
	return n, err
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
	secure *tls.Conn
}

func (r *secureReplay) ConnectionState() tls.ConnectionState { return r.secure.ConnectionState() }
