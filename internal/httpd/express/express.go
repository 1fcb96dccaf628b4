// Package express serves the plain reads on an HTTP/1.1 connection, for much less than net/http
// spends on them: a read that needs no waiting is one wake-up, and starts no goroutine or timer.
//
// It takes only what is certainly simple. At the first request that is anything else, it gives the
// connection up with that request unread, so uploads, services and malformed requests are still net/http's.
package express

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/httpd/connlimit"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/sys/socket"
)

const (
	// requestBytes holds a browser's request with its cookies. A longer one is left to net/http.
	requestBytes = 4 << 10

	// ConnectionBytes is roughly the memory of an idle connection. The others are added while they apply.
	ConnectionBytes = 12 << 10
	exchangeBytes   = 20 << 10
	tlsBytes        = 24 << 10
	netHTTPBytes    = 20 << 10
)

// A Handler answers reads.
type Handler interface {
	// TakeUp returns when there is time to look at another request, and says how long that took.
	TakeUp() time.Duration
	// Takes reports whether a GET or HEAD of this path is for ServeRead.
	Takes(path string) bool
	// ServeRead must give a Content-Length with any body, and keep neither w nor r.
	// ctx ends soon after the client has gone. As under net/http, a panic breaks the connection off.
	ServeRead(ctx context.Context, w *Response, r *Request)
}

// A FastPath serves any number of connections at once.
type FastPath struct {
	// Handler may be nil, and then every connection is passed on at its first request.
	Handler Handler
	// Answered, unless nil, is told of each answer once it has been sent or broken off. It must keep nothing.
	Answered func(ctx context.Context, s *Socket, w *Response, r *Request)
	// TLS is nil for plain HTTP.
	TLS *tls.Config
	// A client has HandshakeTimeout for its handshake and for its first request, IdleTimeout
	// between requests, and StallTimeout to take each piece of an answer.
	HandshakeTimeout, IdleTimeout, StallTimeout time.Duration

	stopping  atomic.Bool
	open      sync.Once
	opened    time.Time    // when the first connection was served
	polls     *sleep.Queue // for the watches
	exchanges sync.Pool    // an idle connection holds none
	sealed    sync.Pool    // of *[]byte, held only during a send
}

func (l *FastPath) sealing() *[]byte {
	if buffer, ok := l.sealed.Get().(*[]byte); ok {
		return buffer
	}
	return new([]byte)
}

// An exchange is the memory for one request and its answer.
type exchange struct {
	request  Request
	response Response
}

// Serve answers reads until the connection ends, or has a request that is not for this package.
// Then it returns the connection for net/http to go on with; otherwise nil, and the caller closes the slot.
// The only error is a handler's panic.
func (l *FastPath) Serve(tcp *net.TCPConn, slot *connlimit.Slot) (rest net.Conn, err error) {
	conn, err := socket.New(tcp)
	if err != nil {
		return nil, nil
	}
	l.open.Do(func() {
		l.opened = time.Now()
		l.polls = sleep.NewQueue(watchEvery)
	})
	slot.Watch(conn.Delivered)
	s := &Socket{Conn: conn, Slot: slot}
	c := &connection{fastPath: l, socket: s, stream: s, watch: newWatch(s, l.polls)}
	defer func() {
		c.watch.end()
		if fault := recover(); fault != nil && fault != http.ErrAbortHandler {
			err = fmt.Errorf("%v\n%s", fault, debug.Stack())
		}
	}()
	tcp.SetDeadline(time.Now().Add(l.HandshakeTimeout))
	if l.TLS != nil {
		slot.Hold(tlsBytes)
		c.secure = newSecureConn(s, l.TLS)
		c.stream = c.secure
		// net/http finds the same failure, and explains it to a client that spoke plain HTTP.
		if c.secure.Handshake() != nil {
			c.passOn()
			return c.secure.Conn, nil
		}
		if c.secure.ConnectionState().NegotiatedProtocol == "h2" {
			c.passOn()
			return watchStreams(c.secure, s), nil
		}
	}
	tcp.SetWriteDeadline(time.Time{})
	s.stallTimeout = l.StallTimeout
	return c.serve(), nil
}

// Stop ends each connection when it has no request in progress.
func (l *FastPath) Stop() { l.stopping.Store(true) }

// Stopped reports whether Stop has been called.
func (l *FastPath) Stopped() bool { return l.stopping.Load() }

type connection struct {
	fastPath *FastPath
	socket   *Socket
	secure   *secureConn // nil for plain HTTP
	stream   net.Conn    // the socket, or TLS over it
	watch    *watch
	// lastAnswered is zero until the first request has been.
	lastAnswered time.Time
}

func (c *connection) serve() net.Conn {
	buffer := make([]byte, requestBytes)
	for {
		n := c.await(buffer)
		if n == 0 || c.fastPath.stopping.Load() {
			c.closeTLS()
			return nil
		}
		for unread := buffer[:n]; len(unread) > 0; {
			taken, reusable := c.answer(unread)
			if !reusable {
				return nil
			}
			if taken == 0 {
				return c.giveUp(unread)
			}
			unread = unread[taken:]
		}
		if c.fastPath.stopping.Load() {
			c.closeTLS()
			return nil
		}
	}
}

// await reads the next bytes, or gives zero if none will come. Moving the deadline for each
// request would wake a second thread, so it is moved only once it has passed.
func (c *connection) await(buffer []byte) int {
	for {
		n, err := c.stream.Read(buffer)
		if n > 0 || !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(c.lastAnswered) >= c.fastPath.IdleTimeout {
			return n
		}
		c.socket.SetReadDeadline(c.lastAnswered.Add(c.fastPath.IdleTimeout))
	}
}

// answer serves the request at the start of unread, if it is ours, and says how long it was.
// reusable is false if the answer was broken off, so that the connection can't carry another.
func (c *connection) answer(unread []byte) (taken int, reusable bool) {
	if c.fastPath.Handler == nil {
		return 0, true
	}
	waited := c.fastPath.Handler.TakeUp()
	if waited > watchEvery && c.socket.HungUp() {
		return 0, false
	}
	x, _ := c.fastPath.exchanges.Get().(*exchange)
	if x == nil {
		x = new(exchange)
	}
	taken = x.request.parse(unread)
	if taken == 0 || !c.fastPath.Handler.Takes(x.request.Path) {
		c.fastPath.exchanges.Put(x)
		return 0, true
	}
	c.watch.readable = cmp.Or(c.lastAnswered, c.fastPath.opened)
	c.watch.read = time.Now()
	c.watch.aged.Store(false)
	slot := c.socket.Slot
	slot.Begin()
	slot.WaitsForBox(true)
	slot.Hold(exchangeBytes)
	x.response.begin(c, x.request.Head)
	reusable = c.handle(x)
	slot.Hold(-exchangeBytes)
	slot.End()
	c.fastPath.exchanges.Put(x)
	if c.watch.begun.Load() {
		c.watch.end()
		c.watch = newWatch(c.socket, c.fastPath.polls)
	}
	c.lastAnswered = time.Now()
	return taken, reusable
}

func (c *connection) handle(x *exchange) (reusable bool) {
	if answered := c.fastPath.Answered; answered != nil {
		defer answered(c.watch, c.socket, &x.response, &x.request)
	}
	c.fastPath.Handler.ServeRead(c.watch, &x.response, &x.request)
	return x.response.finish()
}

func (c *connection) closeTLS() {
	if c.secure != nil {
		c.secure.CloseWrite()
	}
}

func (c *connection) passOn() {
	c.socket.SetDeadline(time.Time{})
	c.socket.stallTimeout = 0 // net/http sets its own deadlines
	c.socket.passedOn = true
	c.socket.Slot.Hold(netHTTPBytes)
}

func (c *connection) giveUp(unread []byte) net.Conn {
	c.passOn()
	c.socket.ExpectHeader()
	c.socket.holdUnparsed(HeaderLineBytes * bytes.Count(unread, []byte("\n")))
	if c.secure != nil {
		return &secureReplay{replay{halfCloser: c.secure, socket: c.socket, unread: unread}, c.secure}
	}
	return &replay{halfCloser: c.socket, socket: c.socket, unread: unread}
}
