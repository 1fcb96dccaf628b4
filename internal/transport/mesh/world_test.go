package mesh

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/identity"
	"harborline.example/tidewater/internal/transport/mesh/splice"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	kindEcho peer.Kind = 200 + iota
	kindOther
)

// A world runs real meshes, TLS included, over sockets in memory. It belongs in a synctest bubble.
type world struct {
	t         testing.TB
	authority *identity.Credentials
	members   atomic.Pointer[roster.Roster]
	revoked   sync.Map
	// position is the ledger's. Certificates name it, and a box stays where it was at its start.
	position  object.Version
	oneWay    func(a, b roster.Site) time.Duration
	answers   []peer.Kind                              // are handled like kindOther
	inline    func(*host, roster.Member, peer.Message) // if set, takes KindAskChunks and its answers
	warmBoxes int
	window    int // if set, sockets between sites say that they may have so many bytes in flight
	lossy     bool
	paced     bool         // as by BBR
	written   atomic.Int64 // between sites
	dials     atomic.Int64
	// natted has the public IP address of each site that takes no connection from another. dropped counts the dials that it has lost.
	natted  sync.Map
	dropped atomic.Int64

	mu      sync.Mutex
	dialled []*pipe
	hosts   map[string]*host // by address, which is the box's name
}

type host struct {
	*Mesh
	member      roster.Member
	credentials *identity.Credentials
	stop        func()
	arrivals    chan net.Conn
	chunks      chan peer.Message
	down        chan struct{}
	sockets     atomic.Int64
	// While cut is set, dials hang, and a connection that loses any bytes is dead for good, without a sign.
	cut atomic.Bool
	// siteCut is the same, but only between sites.
	siteCut atomic.Bool
	// While passive is set, the host can be dialled, but its own dials hang.
	passive atomic.Bool
	// While swallows is set, the host drops all that it should carry as a NAT relay.
	swallows atomic.Bool
}

func parted(a, b *host) bool {
	return a.cut.Load() || b.cut.Load() || a.member.Site != b.member.Site && (a.siteCut.Load() || b.siteCut.Load())
}

func newWorld(t testing.TB) *world {
	authority, err := identity.Init(t.TempDir(), "founder", "depot", "")
	if err != nil {
		t.Fatal(err)
	}
	w := &world{t: t, authority: authority, hosts: map[string]*host{}}
	w.members.Store(roster.New(nil))
	t.Cleanup(func() { time.Sleep(time.Microsecond) }) // a dial that has just begun is asleep, and a bubble's time ends with its test
	w.oneWay = func(a, b roster.Site) time.Duration {
		if a == b {
			return time.Millisecond
		}
		return 10 * time.Millisecond
	}
	return w
}

// certify makes an ordinary box's credentials, without listing it.
func (w *world) certify(box roster.Box, site roster.Site) *identity.Credentials {
	dir := w.t.TempDir()
	key, keyErr := identity.BoxKey(dir)
	grant, grantErr := w.authority.GrantToMember(roster.Member{Box: box, Site: site}, key.Public().(ed25519.PublicKey), time.Now(), w.position)
	credentials, err := identity.Accept(dir, grant, identity.Notes{})
	err = errors.Join(keyErr, grantErr, err)
	if err != nil {
		w.t.Fatal(err)
	}
	return credentials
}

// enrol certifies a box and lists it.
func (w *world) enrol(box roster.Box, site roster.Site) *identity.Credentials {
	credentials := w.certify(box, site)
	member := credentials.Self()
	member.Addr = string(box)
	w.members.Store(roster.New(append(slices.Clone(w.members.Load().Members()), member)))
	return credentials
}

// start runs a box that echoes kindEcho, and gives kindOther to other.
func (w *world) start(credentials *identity.Credentials, other peer.Handler) *host {
	h := &host{member: credentials.Self(), credentials: credentials, arrivals: make(chan net.Conn, 1024), down: make(chan struct{})}
	position := w.position
	h.Mesh = New(Config{
		Position:    func() object.Version { return position },
		WarmBoxes:   w.warmBoxes,
		Credentials: credentials, Self: h.member, Listener: listener{h}, Roster: w.members.Load, Log: slog.New(slog.DiscardHandler),
		Dial: func(ctx context.Context, addr string) (net.Conn, error) { return w.dial(ctx, h, addr) },
		Revoked: func(box roster.Box) bool {
			_, revoked := w.revoked.Load(box)
			return revoked
		},
	})
	h.Handle(kindEcho, func(_ context.Context, _ roster.Member, m peer.Message) ([]byte, error) { return m.Body, nil })
	for _, kind := range append([]peer.Kind{kindOther}, w.answers...) {
		h.Handle(kind, other)
	}
	if w.inline != nil {
		h.chunks = make(chan peer.Message, 1024)
		for _, kind := range []peer.Kind{peer.KindAskChunks, peer.KindChunkData, peer.KindTurnedBack} {
			h.HandleInline(kind, func(from roster.Member, m peer.Message) { w.inline(h, from, m) })
		}
	}
	w.mu.Lock()
	w.hosts[string(h.member.Box)] = h
	w.mu.Unlock()
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { h.Run(ctx) })
	h.stop = func() {
		cancel()
		running.Wait()
	}
	w.t.Cleanup(h.stop)
	return h
}

// pair starts two boxes in different sites, and waits until they are connected.
func (w *world) pair(other peer.Handler) (a, b *host) {
	first := w.enrol("a", "north")
	second := w.enrol("b", "south")
	a = w.start(first, other)
	b = w.start(second, other)
	w.settle(a, b)
	return a, b
}

func (w *world) settle(hosts ...*host) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	for _, h := range hosts {
		if err := h.Settle(ctx); err != nil {
			w.t.Fatalf("%s did not settle: %v", h.member.Box, err)
		}
	}
}

func (h *host) echo(to roster.Box) error {
	_, err := h.Call(context.Background(), to, peer.Message{Kind: kindEcho})
	return err
}

func (w *world) dial(ctx context.Context, from *host, addr string) (net.Conn, error) {
	w.dials.Add(1)
	time.Sleep(time.Nanosecond) // so that boxes started in the same instant are all there
	w.mu.Lock()
	to := w.hosts[addr]
	w.mu.Unlock()
	if to == nil {
		return nil, errors.New("no route")
	}
	delay := w.oneWay(from.member.Site, to.member.Site)
	arrived := time.After(2 * delay)
	if parted(from, to) || from.passive.Load() {
		arrived = nil
	}
	if _, natted := w.natted.Load(to.member.Site); natted && from.member.Site != to.member.Site {
		w.dropped.Add(1)
		arrived = nil
	}
	select {
	case <-arrived:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	select {
	case <-to.down:
		return nil, errors.New("connection refused")
	default:
	}
	near := newSocket(w, from, delay)
	far := newSocket(w, to, delay)
	near.other = far
	far.other = near
	w.mu.Lock()
	w.dialled = append(w.dialled, near)
	w.mu.Unlock()
	to.arrivals <- far
	return near, nil
}

type listener struct{ h *host }

func (l listener) Addr() net.Addr { return nil }

func (l listener) Close() error {
	close(l.h.down)
	return nil
}

func (l listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.h.arrivals:
		return conn, nil
	case <-l.h.down:
		return nil, net.ErrClosed
	}
}

// A pipe is a socket that never blocks a write, and delivers it after a delay.
type pipe struct {
	net.Conn // for the methods that nothing calls
	world    *world
	host     *host
	other    *pipe
	delay    time.Duration
	changed  chan struct{}
	closed   chan struct{}
	close    sync.Once
	dead     atomic.Bool
	// ticketed is whether the other end began with a ticket.
	written, ticketed atomic.Bool

	mu       sync.Mutex
	packets  []packet
	deadline time.Time
	flight   []packet      // sent, and due to be acknowledged
	lag      time.Duration // is added to what it sends
}

type packet struct {
	due   time.Time
	bytes []byte // nil for the end
}

func newSocket(w *world, h *host, delay time.Duration) *pipe {
	h.sockets.Add(1)
	return &pipe{world: w, host: h, delay: delay, changed: make(chan struct{}, 1), closed: make(chan struct{})}
}

func (s *pipe) RemoteAddr() net.Addr {
	if ip, natted := s.world.natted.Load(s.other.host.member.Site); natted {
		return &net.TCPAddr{IP: net.ParseIP(ip.(string))}
	}
	return nil
}

func (s *pipe) Write(p []byte) (int, error) {
	if s.host.member.Site != s.other.host.member.Site {
		s.world.written.Add(int64(len(p)))
	}
	if len(p) > 0 && p[0] == splice.Marker && !s.written.Load() {
		s.other.ticketed.Store(true)
	}
	s.written.Store(true)
	if !s.ticketed.Load() || !s.host.swallows.Load() {
		s.send(slices.Clone(p))
	}
	return len(p), nil
}

func (s *pipe) send(bytes []byte) {
	to := s.other
	if parted(s.host, to.host) || s.dead.Load() {
		s.dead.Store(true)
		return
	}
	s.mu.Lock()
	due := time.Now().Add(s.delay + s.lag)
	if s.world.window > 0 {
		s.flight = append(s.flight, packet{due.Add(s.delay), bytes})
	}
	s.mu.Unlock()
	to.mu.Lock()
	to.packets = append(to.packets, packet{due, bytes})
	to.mu.Unlock()
	select {
	case to.changed <- struct{}{}:
	default:
	}
}

func (s *pipe) Read(p []byte) (int, error) {
	for {
		n, due, err := s.take(p)
		if n > 0 || err != nil {
			return n, err
		}
		select {
		case <-due:
		case <-s.changed:
		case <-s.closed:
			return 0, net.ErrClosed
		}
	}
}

func (s *pipe) take(p []byte) (n int, due <-chan time.Time, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.deadline.IsZero() && len(s.packets) == 0 {
		if time.Now().Before(s.deadline) {
			return 0, time.After(time.Until(s.deadline)), nil
		}
		return 0, nil, os.ErrDeadlineExceeded
	}
	if len(s.packets) == 0 {
		return 0, nil, nil
	}
	next := &s.packets[0]
	switch {
	case time.Now().Before(next.due):
		return 0, time.After(time.Until(next.due)), nil
	case next.bytes == nil:
		return 0, nil, io.EOF
	}
	n = copy(p, next.bytes)
	next.bytes = next.bytes[n:]
	if len(next.bytes) == 0 {
		s.packets = s.packets[1:]
	}
	return n, nil, nil
}

func (s *pipe) Close() error {
	s.close.Do(func() {
		close(s.closed)
		s.host.sockets.Add(-1)
		s.send(nil)
	})
	return nil
}
