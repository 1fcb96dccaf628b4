package client

import (
	"bufio"
	"context"
	"net"
	"net/http"

	"harborline.example/tidewater/lab/bench/system"
)

// A paused box keeps every connection that it is offered, and open-loop clients would go on
// offering until the lab had no files left for its links. So connections are rationed: each
// box has a share that no other can take, and the spare ones go to whichever asks first.
const (
	sharedOutConnections = 3000
	spareConnections     = 4000
	// mostOwnConnections bounds one box's share, and so its idle connections.
	mostOwnConnections = 128
	warmConnections    = 4
	// headerBytes holds an answer's header, and small bodies with it, in one system call.
	headerBytes = 4 << 10
)

// A pool is the HTTP/1.1 connections to one box. net/http's Transport would spend two
// more goroutines and their hand-offs on each request, and all of that would count as wait.
type pool struct {
	box, addr  string
	idle       chan *connection
	own, spare chan struct{}
}

type connection struct {
	net.Conn
	answers *bufio.Reader
	// ration is where the connection's token goes back to.
	ration chan struct{}
}

func newPool(box system.Box, boxes int, spare chan struct{}) *pool {
	share := max(warmConnections, min(mostOwnConnections, sharedOutConnections/boxes))
	return &pool{box.Name, box.Addr, make(chan *connection, share), make(chan struct{}, share), spare}
}

// take returns a connection, and whether it has lain idle, in which case the box may have closed it.
// It calls starving if it has to wait for one.
func (p *pool) take(ctx context.Context, starving func()) (c *connection, wasIdle bool, err error) {
	select {
	case c := <-p.idle:
		return c, true, nil
	default:
	}
	for _, ration := range [...]chan struct{}{p.own, p.spare} {
		select {
		case ration <- struct{}{}:
			c, err := p.dial(ctx, ration)
			return c, false, err
		default:
		}
	}
	starving()
	select {
	case c = <-p.idle:
		return c, true, nil
	case p.own <- struct{}{}:
		c, err = p.dial(ctx, p.own)
	case p.spare <- struct{}{}:
		c, err = p.dial(ctx, p.spare)
	case <-ctx.Done():
		err = ctx.Err()
	}
	return c, false, err
}

func (p *pool) dial(ctx context.Context, ration chan struct{}) (*connection, error) {
	conn, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", p.addr)
	if err != nil {
		<-ration
		return nil, err
	}
	return &connection{conn, bufio.NewReaderSize(conn, headerBytes), ration}, nil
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
	<-c.ration
}

func (p *pool) warm(ctx context.Context) {
	for range warmConnections {
		p.own <- struct{}{}
		if c, err := p.dial(ctx, p.own); err == nil {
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

// ask sends a request and waits for the answer's header. Cancelling ctx breaks the exchange
// off. Unless ask fails, the caller must call release, saying whether it read the whole body.
func (p *pool) ask(ctx context.Context, request []byte, starving func()) (answer *http.Response, release func(whole bool), err error) {
	for {
		c, wasIdle, err := p.take(ctx, starving)
		if err != nil {
			return nil, nil, err
		}
		spared := context.AfterFunc(ctx, func() { c.Close() })
		if _, err = c.Write(request); err == nil {
			_, err = c.answers.Peek(1)
		}
		// Closing an idle connection is no fault of the box's. The loop ends, since each turn uses one up.
		retry := err != nil && wasIdle && ctx.Err() == nil
		if err == nil {
			answer, err = http.ReadResponse(c.answers, nil)
		}
		if err == nil {
			return answer, func(whole bool) {
				// A refusal's body is skipped only if it is already here: waiting for it would cost the read time.
				if answer.StatusCode >= 400 && answer.ContentLength == int64(c.answers.Buffered()) {
					c.answers.Discard(c.answers.Buffered())
					whole = true
				}
				if spared() && whole && !answer.Close && c.answers.Buffered() == 0 {
					p.keep(c)
				} else {
					c.discard()
				}
			}, nil
		}
		spared()
		c.discard()
		if !retry {
			return nil, nil, err
		}
	}
}
