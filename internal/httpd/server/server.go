// Package server puts a frontend on a port, with limits that keep one client from crowding out the rest.
package server

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"slices"
	"time"

	"harborline.example/tidewater/internal/httpd/connlimit"
	"harborline.example/tidewater/internal/httpd/express"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

const (
	// maxFrameBytes is HTTP/2's least. A connection keeps a buffer as large as its largest frame.
	maxFrameBytes = 16 << 10
	// headerTimeout also bounds a TLS handshake.
	headerTimeout = 10 * time.Second
	// stallTimeout is how long a client may leave an HTTP/2 connection unread.
	stallTimeout = 30 * time.Second
	// idleTimeout is for the fast path alone, and other idle connections stay until their room is needed. net/http's HTTP/2
	// starts its idle timer again when a connection breaks in mid-request, and the timer keeps all its buffers alive.
	idleTimeout = 5 * time.Minute
	// drainTimeout is how long requests in flight may go on once the box is stopping.
	drainTimeout = time.Second
	drainPoll    = 5 * time.Millisecond
	// acceptPause lets a shortage of files pass.
	acceptPause = 100 * time.Millisecond
	// floodPause is how long a newcomer waits before it looks for room again.
	floodPause = time.Millisecond
	// At least leastBatch connections are begun before they are given a turn to run. A turn after each one puts
	// the queue behind every other goroutine, and its wait then nears a rider's patience in a flood.
	leastBatch = 16
	// largestBatch connections hold 12 MB before any of them has been read.
	largestBatch = 1024
	// mostQueued connections may wait to be begun, beyond those in the kernel's queue.
	mostQueued = 12_000
	// silentBytes is roughly the memory of a connection in the lobby.
	silentBytes = 1 << 10
)

// A Server is one port. It speaks HTTP/1.1, and with TLS also HTTP/2.
type Server struct {
	// Record may be set before Serve.
	Record Record

	listener *fencedListener
	// fences is nil if the port takes no writes.
	fences  *Fences
	secure  *tls.Config
	log     *slog.Logger
	http    http.Server
	limiter *connlimit.Limiter
	// answerTimeout is how long a client may take over each piece of an answer.
	answerTimeout time.Duration
	toHTTP        *handoffListener
}

// Listen takes the port. Connections wait until Serve. secure may be nil, for plain HTTP.
func Listen(addr string, limits connlimit.Limits, secure *tls.Config, log *slog.Logger) (*Server, error) {
	config := net.ListenConfig{Control: limitUnsent}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", addr)
	if err != nil {
		return nil, err
	}
	secure = secure.Clone()
	if secure != nil {
		secure.NextProtos = []string{"h2", "http/1.1"}
		secure.GetConfigForClient = withoutLateTickets(secure)
	}
	s := &Server{listener: &fencedListener{TCPListener: listener.(*net.TCPListener)}, secure: secure, log: log, limiter: connlimit.New(limits), answerTimeout: reply.StallTimeout}
	s.toHTTP = newHandoffListener(listener)
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(secure != nil) // package express sees to TLS
	s.http = http.Server{
		Protocols:         &protocols,
		MaxHeaderBytes:    express.MaxHeaderBytes,
		ReadHeaderTimeout: headerTimeout,
		HTTP2: &http.HTTP2Config{
			WriteByteTimeout:              stallTimeout,
			MaxReadFrameSize:              maxFrameBytes,
			MaxReceiveBufferPerConnection: express.WindowBytes,
		},
		DisableGeneralOptionsHandler: true, // it would wait for a body, on nobody's account
		ConnContext:                  withSocket,
		ConnState:                    betweenRequests,
		ErrorLog:                     slog.NewLogLogger(log.Handler(), slog.LevelWarn),
	}
	return s, nil
}

// withoutLateTickets sends no session ticket after the handshake, as TLS 1.3 would, to a client that may never read. If it closes with
// that unread, its kernel resets the connection and drops the rest of its request. One that speaks HTTP/2 has to read in any case.
func withoutLateTickets(usual *tls.Config) func(*tls.ClientHelloInfo) (*tls.Config, error) {
	ticketless := usual.Clone()
	ticketless.SessionTicketsDisabled = true
	return func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, "h2") || !slices.Contains(hello.SupportedVersions, tls.VersionTLS13) {
			return nil, nil
		}
		return ticketless, nil
	}
}

// Addr is the address that the server listens on.
func (s *Server) Addr() net.Addr { return s.listener.Addr() }

// Limiter is the port's connections.
func (s *Server) Limiter() *connlimit.Limiter { return s.limiter }

// Close gives the port back.
func (s *Server) Close() { s.listener.Close() }

// Serve answers with h until ctx ends, and then lets requests in flight finish, briefly.
// If h is also an express.Handler, it serves plain reads on the fast path.
func (s *Server) Serve(ctx context.Context, h http.Handler) error {
	silent, err := newLobby()
	if err != nil {
		return err
	}
	defer silent.close()
	s.http.Handler = s.accounted(h)
	s.http.WriteTimeout = s.answerTimeout // for the refusals that net/http makes itself
	fastPath := &express.FastPath{TLS: s.secure, HandshakeTimeout: headerTimeout, IdleTimeout: idleTimeout, StallTimeout: s.answerTimeout}
	fastPath.Handler, _ = h.(express.Handler)
	fastPath.Answered = s.Record.fastPath
	failed := make(chan error, 2)
	go func() { failed <- s.http.Serve(s.toHTTP) }()
	newcomers := make(chan pendingConn, min(s.limiter.FreeSlots(), mostQueued))
	go func() { failed <- s.accept(newcomers) }()
	go s.admit(newcomers, silent, fastPath)
	select {
	case err = <-failed:
	case <-ctx.Done():
	}
	fastPath.Stop()
	s.toHTTP.Close()
	drain, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	s.http.Shutdown(drain)
	for s.limiter.CloseConns(drain.Err() != nil) > 0 {
		time.Sleep(drainPoll)
	}
	return err
}

// A pendingConn has been accepted, and costs only its file until it is admitted.
type pendingConn struct {
	tcp      *net.TCPConn
	accepted time.Time
	fence    object.Version
	// slot is nil until then.
	slot *connlimit.Slot
}

// accept empties the kernel's queue as fast as it can: that queue is short, and drops honest clients with the rest.
func (s *Server) accept(newcomers chan<- pendingConn) error {
	defer close(newcomers)
	for {
		for len(newcomers) > max(s.limiter.FreeSlots(), 0) {
			time.Sleep(floodPause)
		}
		tcp, fence, err := s.listener.accept()
		if errors.Is(err, net.ErrClosed) {
			return err
		}
		if err != nil {
			s.log.Warn("can't accept a connection", "err", err)
			time.Sleep(acceptPause)
			continue
		}
		newcomers <- pendingConn{tcp: tcp, accepted: time.Now(), fence: fence}
	}
}

// admit begins newcomers no faster than the box can serve them. Begun all at once, they would evict each other unread.
func (s *Server) admit(newcomers <-chan pendingConn, silent *lobby, fastPath *express.FastPath) {
	waiting := newQueue(s.limiter, newcomers, silent)
	defer waiting.close()
	batch := leastBatch
	for {
		n, ok := waiting.next()
		if !ok {
			return
		}
		if fastPath.Stopped() {
			n.slot.Close()
			continue
		}
		n.slot.FirstBytesCame()
		n.slot.Hold(express.ConnectionBytes - silentBytes)
		go s.begin(n, fastPath)
		if s.limiter.Churning() {
			time.Sleep(floodPause)
			continue
		}
		batch--
		if batch == 0 {
			batch = s.yield()
		}
	}
}

// yield lets all else that is ready run once, and says how many newcomers may be begun next: one for each request that the older
// connections had meanwhile. Were it a fixed number, a crowd that keeps asking would shut the others out, who would give up and come again.
func (s *Server) yield() (batch int) {
	before := s.limiter.Repeats()
	runtime.Gosched()
	return s.batchAfter(s.limiter.Repeats() - before)
}

// batchAfter bounds a batch. Under TLS it never grows: a handshake holds its memory for many rounds, so large batches
// would pile up and evict riders, who would come back with more handshakes.
func (s *Server) batchAfter(repeats uint64) int {
	if s.secure != nil {
		return leastBatch
	}
	return int(min(max(repeats, leastBatch), largestBatch))
}

func (s *Server) begin(n pendingConn, fastPath *express.FastPath) {
	rest, err := fastPath.Serve(n.tcp, n.slot)
	if err != nil {
		s.log.Error("a read panicked", "client", n.tcp.RemoteAddr(), "err", err)
	}
	if rest == nil || !s.toHTTP.pass(rest) {
		n.slot.Close()
	}
}
