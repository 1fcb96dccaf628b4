package client

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"harborline.example/tidewater/internal/sys/socket"
	"harborline.example/tidewater/lab/bench/system"
)

const (
	// mostIdleConnections to one box are kept for later reads.
	mostIdleConnections = 128
	warmConnections     = 4
	// headerBytes holds an answer's header, and small bodies with it, in one system call.
	headerBytes = 4 << 10
)

// A pool is the HTTP/1.1 connections to one box. net/http's Transport would spend two
// more goroutines and their hand-offs on each request, and all of that would count as wait.
type pool struct {
	box, addr string
	secure    *tls.Config // nil for plain HTTP
	idle      chan *connection
	// own is the connections that no other box can take, and spare those that go to whichever asks first.
	own, spare ration
}

type connection struct {
	net.Conn
	answers *bufio.Reader
	// ration is where the connection's token goes back to.
	ration ration
}

func newPool(box system.Box, secure *tls.Config, own int, spare ration) *pool {
	if secure != nil {
		box.Addr = box.TLSAddr
	}
	return &pool{
		box:    box.Name,
		addr:   box.Addr,
		secure: secure,
		idle:   make(chan *connection, min(own, mostIdleConnections)),
		own:    make(ration, own),
		spare:  spare,
	}
}

// take returns a connection, and whether it has lain idle, in which case the box may have closed it.
// If there is none it tells the caller, and waits no longer than the caller allows.
func (p *pool) take(ctx context.Context, by caller) (c *connection, wasIdle bool, err error) {
	select {
	case c := <-p.idle:
		return c, true, nil
	default:
	}
	for _, from := range [...]ration{p.own, p.spare} {
		select {
		case from <- struct{}{}:
			c, err := p.dial(ctx, from)
			return c, false, err
		default:
		}
	}
	select {
	case c = <-p.idle:
		return c, true, nil
	case p.own <- struct{}{}:
		c, err = p.dial(ctx, p.own)
	case p.spare <- struct{}{}:
		c, err = p.dial(ctx, p.spare)
	case <-time.After(by.starving()):
		err = errNoConnection
	case <-ctx.Done():
		err = ctx.Err()
	}
	return c, false, err
}

func (p *pool) dial(ctx context.Context, from ration) (*connection, error) {
	conn, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", p.addr)
	if err != nil {
		from.give()
		return nil, err
	}
	conn = socket.Cheapen(conn)
	if p.secure != nil {
		conn = tls.Client(conn, p.secure)
	}
	return &connection{Conn: conn, answers: bufio.NewReaderSize(conn, headerBytes), ration: from}, nil
}

func (p *pool) keep(c *connection) {
	select {
	case p.idle <- c:
	default:
		c.discard()
	}
}

func (c *connection) discard() {
	c.Close()
	c.ration.give()
}

func (p *pool) warm(ctx context.Context) {
	for range warmConnections {
		p.own <- struct{}{}
		c, err := p.dial(ctx, p.own)
		if err == nil {
			p.keep(c)
		}
	}
}

func (p *pool) drain() {
	for {
		select {
		case c := <-p.idle:
			c.discard()
		default:
			return
		}
	}
}

// A caller is told what happens to its request before the answer's header comes.
type caller interface {
	// starving is called if the lab has no connection for it, and says how long it will wait for one.
	starving() time.Duration
	// interim is called for each 1xx answer.
	interim()
}

// ask sends a request and waits for the final answer's header. Cancelling ctx breaks the exchange
// off. Unless ask fails, the caller must call release, saying whether it read the whole body.
func (p *pool) ask(ctx context.Context, request []byte, by caller) (answer *http.Response, release func(whole bool), err error) {
	for {
		c, wasIdle, err := p.take(ctx, by)
		if err != nil {
			return nil, nil, err
		}
		spared := context.AfterFunc(ctx, func() { c.Close() })
		_, err = c.Write(request)
		if err == nil {
			_, err = c.answers.Peek(1)
		}
		// Closing an idle connection is no fault of the box's. The loop ends, since each turn uses one up.
		retry := err != nil && wasIdle && ctx.Err() == nil
		if err == nil {
			answer, err = c.finalAnswer(by)
		}
		if err == nil {
			return answer, func(whole bool) { p.release(c, answer, whole, spared()) }, nil
		}
		spared()
		c.discard()
		if !retry {
			return nil, nil, err
		}
	}
}

// finalAnswer reads past any interim answers.
func (c *connection) finalAnswer(by caller) (*http.Response, error) {
	for {
		answer, err := http.ReadResponse(c.answers, nil)
		if err != nil || answer.StatusCode >= http.StatusOK || answer.StatusCode == http.StatusSwitchingProtocols {
			return answer, err
		}
		by.interim()
	}
}

// release keeps a connection that is still open, and has nothing left of the answer on it.
func (p *pool) release(c *connection, answer *http.Response, whole, open bool) {
	// A refusal's body is skipped only if it is already here: waiting for it would cost the read time.
	if answer.StatusCode >= 400 && answer.ContentLength == int64(c.answers.Buffered()) {
		c.answers.Discard(c.answers.Buffered())
		whole = true
	}
	if open && whole && !answer.Close && c.answers.Buffered() == 0 {
		p.keep(c)
	} else {
		c.discard()
	}
}
