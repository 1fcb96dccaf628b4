package express

import (
	"crypto/tls"
	"errors"
	"net"
)

// TLS keeps up to 256 KB of a handshake's message, during the handshake or after it, and makes more of what it parses.
const (
	// maxSealedBytes is how much it may read without giving a byte. The largest record fits, and so does any client's handshake.
	maxSealedBytes = 20 << 10
	// usualHandshakeBytes are covered by tlsBytes. More are charged as a header's are.
	usualHandshakeBytes = 4 << 10
)

var errOnlyHandshake = errors.New("the client's TLS handshake is too long")

// A sealedConn is a Socket as TLS sees it.
type sealedConn struct {
	*Socket
	// taken is what TLS has read since it last gave a byte.
	taken  int
	shaken bool
}

// NetConn is the connection underneath.
func (c *sealedConn) NetConn() net.Conn { return c.Socket }

func (c *sealedConn) Read(p []byte) (int, error) {
	if c.taken == maxSealedBytes {
		return 0, errOnlyHandshake
	}
	n, err := c.Socket.Read(p[:min(len(p), maxSealedBytes-c.taken)])
	c.taken += n
	if !c.shaken && c.taken > usualHandshakeBytes {
		c.holdUnparsed(unparsedCost * min(n, c.taken-usualHandshakeBytes))
	}
	return n, err
}

// A secureConn is TLS over a Socket, held to maxSealedBytes.
type secureConn struct {
	*tls.Conn
	sealed *sealedConn
}

func newSecureConn(s *Socket, config *tls.Config) *secureConn {
	sealed := &sealedConn{Socket: s}
	return &secureConn{Conn: tls.Server(sealed, config), sealed: sealed}
}

func (c *secureConn) Handshake() error {
	err := c.Conn.Handshake()
	c.sealed.shaken = true
	c.sealed.taken = 0
	c.sealed.freeUnparsed()
	return err
}

func (c *secureConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.sealed.taken = 0
	}
	return n, err
}
