package server

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/api"
)

// A crowd keeps the number of a port's connections within a limit. At the limit, a newcomer takes
// the place of one that has no request in progress, so that idle connections can't lock riders out.
type crowd struct {
	limit int
	began time.Time

	mu   sync.Mutex
	open map[net.Conn]*seat // by the TCP connection
}

// A seat is since when a connection has been without a request, counted from crowd.began. It is zero while it has one.
type seat struct {
	idleSince atomic.Int64
	accepted  time.Time
	reused    atomic.Bool
}

// Arrived implements api.Client.
func (s *seat) Arrived() time.Time {
	if s.reused.Swap(true) {
		return time.Now()
	}
	return s.accepted
}

// context is net/http's ConnContext.
func (c *crowd) context(ctx context.Context, conn net.Conn) context.Context {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.open[underneath(conn)]; s != nil {
		return api.WithClient(ctx, s)
	}
	return ctx
}

func (c *crowd) mark(s *seat, busy bool) {
	if busy {
		s.idleSince.Store(0)
	} else {
		s.idleSince.Store(int64(time.Since(c.began)) + 1)
	}
}

func (c *crowd) admit(tcp net.Conn) *seat {
	s := &seat{accepted: time.Now()}
	c.mark(s, false)
	c.mu.Lock()
	c.open[tcp] = s
	var victim net.Conn
	if len(c.open) > c.limit {
		victim = c.idlestLocked(tcp)
		delete(c.open, victim)
	}
	c.mu.Unlock()
	if victim != nil {
		victim.Close()
	}
	return s
}

func (c *crowd) leave(tcp net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.open, tcp)
}

// follow is net/http's ConnState, for connections that have been admitted.
func (c *crowd) follow(conn net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch tcp := underneath(conn); {
	case c.open[tcp] == nil:
	case state == http.StateClosed || state == http.StateHijacked:
		delete(c.open, tcp)
	default:
		c.mark(c.open[tcp], state == http.StateActive)
	}
}

// underneath finds the TCP connection, which unlike TLS can be closed without blocking.
func underneath(conn net.Conn) net.Conn {
	for {
		wrapper, ok := conn.(interface{ NetConn() net.Conn })
		if !ok {
			return conn
		}
		conn = wrapper.NetConn()
	}
}

// idlestLocked picks the longest idle of a sample of connections, or else the newcomer.
func (c *crowd) idlestLocked(newcomer net.Conn) net.Conn {
	const sample = 64 // a map is ranged over from a random place
	idlest, earliest, seen := newcomer, c.open[newcomer].idleSince.Load(), 0
	for conn, s := range c.open {
		if since := s.idleSince.Load(); since != 0 && since < earliest {
			idlest, earliest = conn, since
		}
		if seen++; seen == sample {
			break
		}
	}
	return idlest
}

// dismiss closes the idle connections, or all of them, and says how many are left.
func (c *crowd) dismiss(busyToo bool) (left int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for conn, s := range c.open {
		if busyToo || s.idleSince.Load() != 0 {
			conn.Close()
			delete(c.open, conn)
		}
	}
	return len(c.open)
}
