// Package server puts a door on a port, with limits that keep one client from crowding out the rest.
package server

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/api/reply"
	"harborline.example/tidewater/internal/frontend/express"
)

const (
	// maxHeaderBytes leaves room for the longest key, a signature, metadata and a full cookie.
	maxHeaderBytes = 32 << 10
	// headerTimeout also bounds a TLS handshake.
	headerTimeout = 10 * time.Second
	// stallTimeout is how long a client may leave an HTTP/2 connection unread. The doors time their own bodies.
	stallTimeout = 30 * time.Second
	idleTimeout  = 5 * time.Minute
	// drainTimeout is how long requests in flight may go on once the box is stopping.
	drainTimeout = time.Second
	drainPoll    = 5 * time.Millisecond
	// acceptPause lets a shortage of files pass.
	acceptPause = 100 * time.Millisecond
)

// A Server is one port. It speaks HTTP/1.1, and with TLS also HTTP/2.
type Server struct {
	listener net.Listener
	secure   *tls.Config
	log      *slog.Logger
	http     http.Server
	crowd    crowd
	stopping atomic.Bool
}

// Listen takes the port. Connections wait until Serve. secure may be nil, for plain HTTP.
func Listen(addr string, maxConnections int, secure *tls.Config, log *slog.Logger) (*Server, error) {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", addr)
	if err != nil {
		return nil, err
	}
	if secure = secure.Clone(); secure != nil {
		secure.NextProtos = []string{"h2", "http/1.1"}
	}
	s := &Server{listener: listener, secure: secure, log: log}
	s.crowd = crowd{limit: maxConnections, began: time.Now(), open: map[net.Conn]*seat{}}
	s.http = http.Server{
		TLSConfig:         secure.Clone(),
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		HTTP2:             &http.HTTP2Config{WriteByteTimeout: stallTimeout},
		ConnState:         s.crowd.follow,
		ConnContext:       s.crowd.context,
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelWarn),
	}
	return s, nil
}

// Addr is the address that the server listens on.
func (s *Server) Addr() net.Addr { return s.listener.Addr() }

// Close gives the port back.
func (s *Server) Close() { s.listener.Close() }

// Serve answers with h until ctx ends, and then lets requests in flight finish, briefly.
// If h is also an express.Handler, each connection begins in the express lane.
func (s *Server) Serve(ctx context.Context, h http.Handler) error {
	s.http.Handler = h
	var lane *express.Lane
	if reads, ok := h.(express.Handler); ok {
		lane = &express.Lane{Handler: reads, TLS: s.secure, GreetTimeout: headerTimeout, IdleTimeout: idleTimeout, StallTimeout: reply.StallTimeout}
	}
	toHTTP := newHatch(s.listener)
	failed := make(chan error, 2)
	go func() { failed <- s.http.Serve(toHTTP) }()
	go func() { failed <- s.accept(lane, toHTTP) }()
	var err error
	select {
	case err = <-failed:
	case <-ctx.Done():
	}
	s.stopping.Store(true)
	toHTTP.Close()
	drain, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	s.http.Shutdown(drain)
	for s.crowd.dismiss(drain.Err() != nil) > 0 {
		time.Sleep(drainPoll)
	}
	return err
}

func (s *Server) accept(lane *express.Lane, toHTTP *hatch) error {
	for {
		tcp, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return err
		} else if err != nil {
			s.log.Warn("can't accept a connection", "err", err)
			time.Sleep(acceptPause)
			continue
		}
		seat := s.crowd.admit(tcp)
		go func() {
			if rest := s.begin(lane, tcp, seat); rest == nil || !toHTTP.pass(rest) {
				tcp.Close()
				s.crowd.leave(tcp)
			}
		}()
	}
}

// begin serves a connection for as long as the lane can, and gives what is left of it, if anything.
func (s *Server) begin(lane *express.Lane, tcp net.Conn, seat *seat) net.Conn {
	switch {
	case lane == nil && s.secure == nil:
		return tcp
	case lane == nil:
		return tls.Server(tcp, s.secure)
	}
	rest, err := lane.Serve(tcp.(*net.TCPConn), func(busy bool) bool {
		s.crowd.mark(seat, busy)
		if !busy {
			seat.reused.Store(true)
		}
		return !s.stopping.Load()
	})
	if err != nil {
		s.log.Error("a read panicked", "client", tcp.RemoteAddr(), "err", err)
	}
	return rest
}
