package server

import (
	"context"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/httpd/exchange"
	"harborline.example/tidewater/internal/httpd/h3"
	"harborline.example/tidewater/internal/sys/lap"
)

// udpPause is how often a UDP port that is taken is tried again, and one that is no longer wanted is looked at.
const udpPause = 2 * time.Second

// HTTP3 is a port's UDP side. It has no socket, buffer or timer until it is wanted.
type HTTP3 struct {
	hosts   h3.Hosts
	secret  func(purpose string) ([32]byte, error)
	changed chan struct{}
	// fault is why the port is wanted and not open, or nil.
	fault            atomic.Pointer[error]
	isWanted, isOpen atomic.Bool
}

// AllowHTTP3 must come before Serve, at a port that has TLS. secret is h3.Config's.
func (s *Server) AllowHTTP3(hosts h3.Hosts, secret func(purpose string) ([32]byte, error)) *HTTP3 {
	s.http3 = &HTTP3{hosts: hosts, secret: secret, changed: make(chan struct{}, 1)}
	return s.http3
}

// Want says whether any host name is to be offered. It never waits.
func (u *HTTP3) Want(isWanted bool) {
	if u.isWanted.Swap(isWanted) == isWanted {
		return
	}
	select {
	case u.changed <- struct{}{}:
	default:
	}
}

// Fault says why HTTP/3 is wanted and not served. It is nil otherwise, and for a nil HTTP3.
func (u *HTTP3) Fault() error {
	if u == nil {
		return nil
	}
	if fault := u.fault.Load(); fault != nil {
		return *fault
	}
	return nil
}

// offers is for exchange.Config.
func (u *HTTP3) offers(r *exchange.Request) bool {
	if u == nil || !u.isOpen.Load() {
		return false
	}
	isOffered, _ := u.hosts(api.HostIn(r.First("Host")))
	return isOffered
}

// keepHTTP3 has the UDP port open for as long as it is wanted, until ctx ends.
func (s *Server) keepHTTP3(ctx context.Context, port *exchange.Port) {
	u := s.http3
	for ctx.Err() == nil {
		var err error
		if u.isWanted.Load() {
			err = s.serveHTTP3(ctx, port)
		}
		if err == nil {
			u.fault.Store(nil)
		} else if u.fault.Swap(&err) == nil {
			s.log.Warn("can't serve HTTP/3, so riders use TCP; will keep trying", "err", err)
		}
		u.await(ctx, u.isWanted.Load())
	}
}

// serveHTTP3 returns when ctx ends, or the port is no longer wanted and its last answers have had time to arrive.
func (s *Server) serveHTTP3(ctx context.Context, port *exchange.Port) error {
	u := s.http3
	round, err := lap.New()
	if err != nil {
		return err
	}
	defer round.Close()
	turns := &handshakeTurns{Server: s, lap: round}
	listener, err := h3.Listen(s.addr.String(), h3.Config{
		Port:      port,
		Limiter:   s.limiter,
		Stacks:    &s.stacks,
		TLS:       s.secure,
		Hosts:     u.hosts,
		Secret:    u.secret,
		AwaitTurn: turns.await,
	})
	if err != nil {
		return err
	}
	defer listener.Close()
	u.fault.Store(nil)
	u.isOpen.Store(true)
	defer u.isOpen.Store(false)
	s.log.Info("serving HTTP/3", "addr", s.addr)
	for ctx.Err() == nil && (u.isWanted.Load() || !listener.HasRested()) {
		u.await(ctx, !u.isWanted.Load())
	}
	return nil
}

// await returns after a change, or after udpPause at the latest if isPolling.
func (u *HTTP3) await(ctx context.Context, isPolling bool) {
	var paused <-chan time.Time
	if isPolling {
		paused = time.After(udpPause)
	}
	select {
	case <-u.changed:
	case <-paused:
	case <-ctx.Done():
	}
}

// handshakeTurns paces QUIC's newcomers as admit does TCP's. It belongs to one goroutine, behind which 1,024 packets may wait.
type handshakeTurns struct {
	*Server
	lap   lap.Lap
	begun int
}

// await refuses while the port is full, since the same read costs less over TCP.
func (t *handshakeTurns) await() (isAdmitted bool) {
	if t.rounds.isFull.Load() {
		return false
	}
	t.begun++
	if t.limiter.Churning() {
		time.Sleep(floodPause)
	} else if t.begun%leastBatch == 0 {
		t.lap.Pass()
	}
	return true
}
