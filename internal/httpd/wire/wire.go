// Package wire is a client's connection beneath HTTP: its socket, and TLS if the port has that.
// It makes one system call of each send, and tells the connection's slot what moves and what waits.
package wire

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/httpd/connlimit"
	"harborline.example/tidewater/internal/sys/socket"
)

const (
	// Before it closes, a connection drops up to lingerBytes that come within lingerTime.
	lingerTime  = 500 * time.Millisecond
	lingerBytes = 256 << 10

	plainToSecure = "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n"
)

// A Conn allows one read and one send at a time.
type Conn struct {
	Socket *socket.Conn
	Slot   *connlimit.Slot

	// secure is nil for plain HTTP.
	secure       *tls.Conn
	stallTimeout time.Duration
	isPublisher  atomic.Bool

	input
	output
	place

	describe sync.Once
	state    *tls.ConnectionState
	client   string
}

// New wraps a connection whose client has stallTimeout to take each send.
func New(tcp *net.TCPConn, slot *connlimit.Slot, stallTimeout time.Duration, parking *Parking) (*Conn, error) {
	s, err := socket.New(tcp)
	if err != nil {
		return nil, err
	}
	slot.Watch(s.Delivered)
	return &Conn{Socket: s, Slot: slot, stallTimeout: stallTimeout, place: place{parking: parking}}, nil
}

// Handshake begins TLS. It explains a failure to a client that spoke plain HTTP.
func (c *Conn) Handshake(config *tls.Config) (tls.ConnectionState, error) {
	c.secure = tls.Server(records{Conn: c.Socket, owner: c}, config)
	err := c.secure.Handshake()
	c.endHandshake()
	var notTLS tls.RecordHeaderError
	if errors.As(err, &notTLS) && notTLS.Conn != nil {
		_ = c.sendPlain([]byte(plainToSecure), nil) // the connection is closed next
		c.Linger()
	}
	return c.secure.ConnectionState(), err
}

// records is the connection as TLS sees it.
type records struct {
	net.Conn
	owner *Conn
}

func (r records) Read(p []byte) (int, error)  { return r.owner.readRecords(p) }
func (r records) Write(p []byte) (int, error) { return len(p), r.owner.writeRecords(p) }

// Account implements exchange.Conn, as do the next five. Go's TLS takes no early data over TCP.
func (c *Conn) Account() *connlimit.Slot     { return c.Slot }
func (c *Conn) HungUp() bool                 { return c.Socket.HungUp() }
func (c *Conn) ShowsLeaving() bool           { return true }
func (c *Conn) SinceData() time.Duration     { return c.Socket.SinceData() }
func (c *Conn) HasReceived() bool            { return c.Socket.Received() > 0 }
func (c *Conn) Handshaking() <-chan struct{} { return nil }

// Describe gives the client's address, and the state of TLS or nil.
func (c *Conn) Describe() (client string, state *tls.ConnectionState) {
	c.describe.Do(func() {
		c.client = c.Socket.RemoteAddr().String()
		if c.secure != nil {
			c.state = new(c.secure.ConnectionState())
		}
	})
	return c.client, c.state
}

// ExpectPublisher is for a client that may send many requests and close without reading. The kernel takes them well ahead,
// and answers are dropped without an error once it has gone, so that the rest of its requests are still served.
func (c *Conn) ExpectPublisher() {
	if !c.isPublisher.Swap(true) {
		receiveAhead(c.Socket)
	}
}

// SayGoodbye tells the client that nothing more will be sent.
func (c *Conn) SayGoodbye() {
	if c.secure != nil {
		_ = c.secure.CloseWrite() // the client has gone
	}
}

// Linger is SayGoodbye to a client that may still be sending. Closing at once would reset the connection, and could lose it the last answer.
func (c *Conn) Linger() {
	c.SayGoodbye()
	_ = c.Socket.CloseWrite()
	deadline := time.Now().Add(lingerTime)
	_ = c.Socket.SetReadDeadline(deadline)
	_, err := io.CopyN(io.Discard, c.Socket, lingerBytes)
	if err == nil {
		time.Sleep(time.Until(deadline))
	}
}
