package mesh

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/liveness"
	"harborline.example/tidewater/internal/transport/mesh/mux"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// crossingWindow is how close together two connections in opposite directions must be to count as simultaneous.
	crossingWindow = 5 * time.Second
	// maxConnectionsPerBox counts those that are being retired. Only a hostile box gets near it.
	maxConnectionsPerBox = 4
	// crowdedPause is how long a box that had too many connections is dialled only on demand.
	crowdedPause = 10 * time.Minute
)

var errSuperseded = errors.New("the box has opened too many newer connections")

// A link is all that this box knows of another. Its plain fields are guarded by Mesh.mu.
type link struct {
	box   roster.Box
	alive liveness.Record
	used  liveness.Instant // by a call or a notice, in either direction
	load  mux.Load         // its messages that are being handled, whichever connection brought them

	soughtAt time.Time // when it last had the probe that is kept for trusted boxes

	// onTrial is set while a goroutine probes its service time, with pings of probeBytes.
	onTrial    bool
	probeBytes int
	triedAt    time.Time
	// lateInRow counts a site-mate's latest answers, if they were late.
	lateInRow atomic.Int32
	// promptAt is when a box of another site last answered in time.
	promptAt liveness.Instant

	current     *connection   // takes new calls; nil if there is none
	connections []*connection // current, and those being retired
	// relayedAt is when a relay last brought a message in the box's name, and isProbeDue is set while a
	// probe waits for one.
	relayedAt  liveness.Instant
	isProbeDue bool
	// wayBack is the relay that brought the box's last request for chunks, at askedAt.
	wayBack atomic.Pointer[roster.Box]
	askedAt liveness.Instant
	held    pendingNotices // notices that wait for the dial

	// isNATRelay is whether the box is a NAT relay of this one. wardUntil is zero unless this one is a NAT relay of that.
	isNATRelay bool
	wardUntil  time.Time
	// shunned is the NAT relay whose connection to the box last stalled, or broke while it was young.
	shunned   roster.Box
	shunnedAt time.Time
	// A shorter path to the box was last sought at reroutedAt, when the roster had reroutedFor, and reroutedFrom carried the connection.
	reroutedFrom roster.Box
	reroutedFor  roster.PackedReach
	reroutedAt   time.Time

	// sheds counts the connections between the two boxes that either has closed for want of room.
	sheds int

	planned  bool      // kept warm, needed or not
	dialing  *dial     // nil unless one is under way
	nextDial time.Time // the earliest for a dial that nobody is waiting on
	// restsUntil is the same for a box that has been silent, but no Await heeds it.
	restsUntil time.Time
	// healedAt is when a cut last ended that had hidden the box's site.
	healedAt  time.Time
	dialledAt time.Time
	failures  int // since the box was last heard
	failedAt  time.Time
	failure   error
	rejected  bool // the box refused this one's certificate, and has not answered since
	// waiters has a channel for each Await that names the box.
	waiters map[chan struct{}]struct{}
}

// crowded reports whether the box has asked not to be dialled without need.
func (l *link) crowded(now time.Time) bool { return l.nextDial.Sub(now) > refusedBackoff }

// A connection is an authenticated mux.Conn, and its mux.Owner.
type connection struct {
	*mux.Conn
	mesh     *Mesh
	link     *link
	peer     roster.Member // what its certificate says
	trip     *roundTrip    // of the peer's site
	site     *liveness.Site
	outbound bool
	opened   time.Time
	answered atomic.Bool // it has carried a frame, so the peer has accepted this box's certificate
	heard    liveness.Instant

	passage
	remote net.Addr
	// provenRemote is where the peer dialled from on this box's own summons, if a NAT relay arranged the connection.
	provenRemote atomic.Pointer[net.Addr]
	// splicedRTT is the least round trip of a spliced connection, whose path is its own and not its site's.
	splicedRTT atomic.Int64
	// natRelayInDoubt is set while its silence may be its NAT relay's. It is guarded by Mesh.mu.
	natRelayInDoubt bool

	olderWire *mux.Wire // nil unless it speaks formerProtocol

	id    string    // the same at both ends
	lanes laneCount // guarded by Mesh.mu

	watch     watch       // guarded by Mesh.mu
	isStalled atomic.Bool // by the watch
	told      *tripReport // the last that a site-mate was sent on it; guarded by Mesh.mu

	// These change under Mesh.mu. ailingAt is when theirs last came to say that.
	ours     standing
	said     atomic.Pointer[standing] // see theirs
	ailingAt time.Time

	// The other end has said that it is late until lateUntil, and this one until saidLateUntil.
	lateUntil, saidLateUntil liveness.Instant
}

func (c *connection) Serve(ctx context.Context, m peer.Message, route []byte) ([]byte, error) {
	c.sayIfLate(m)
	from := c.peer
	if route != nil {
		e, _ := parseEnvelope(route) // Take has checked it
		from, _, _ = c.mesh.routed(c.peer, e)
	}
	return c.mesh.serve(ctx, from, m)
}

func (c *connection) Go(job func()) { c.mesh.jobs.Go(job) }

func (c *connection) Heard(now time.Time) {
	c.answered.Store(true)
	c.heard.Store(now)
	c.link.alive.Hear(now)
	c.site.Hear(now)
}

// call makes a call of the box at the other end. A small one is a sample of the round trip too.
func (c *connection) call(ctx context.Context, msg peer.Message) (peer.Reply, error) {
	if c.spliced {
		defer c.doubtIfSilent()()
	}
	reply, err := c.Call(ctx, msg)
	if err == nil && len(msg.Body)+len(reply.Body) <= maxSampleBytes {
		c.Measured(reply.Transit)
	}
	return reply, err
}

func (c *connection) Measured(rtt time.Duration) {
	c.trip.sample(rtt)
	if least := time.Duration(c.splicedRTT.Load()); c.spliced && (least == 0 || rtt < least) {
		c.splicedRTT.Store(int64(rtt))
	}
	path := c.path()
	c.mesh.cfg.Liveness.Answered(path, rtt)
	c.link.alive.Answered(rtt - path.RTT)
	c.weighAnswer(path, rtt)
}

func (c *connection) path() liveness.Path {
	return liveness.Path{To: c.peer.Box, Far: c.isFar(), RTT: max(c.trip.estimate(), time.Duration(c.splicedRTT.Load()))}
}

func (c *connection) Sending(kind peer.Kind, bytes int) {
	c.link.used.Store(time.Now())
	c.mesh.traffic.count(kind, c.isFar(), bytes)
}

func (c *connection) Leaving(crowded bool) {
	c.mesh.mu.Lock()
	defer c.mesh.mu.Unlock()
	if c.mesh.detachLocked(c) {
		// Unless it was crowded, the box has a newer connection that is about to arrive.
		c.link.nextDial = time.Now().Add(patience)
		if crowded {
			c.link.sheds++
			c.link.nextDial = time.Now().Add(crowdedPause)
		}
	}
}

func (m *Mesh) linkLocked(box roster.Box) *link {
	l := m.links[box]
	if l == nil {
		l = &link{box: box}
		l.used.Store(time.Now())
		m.links[box] = l
		m.linkIndex.Store(box, l)
	}
	return l
}

// connection returns the current connection to a box, and waits for one dial if there is none.
func (m *Mesh) connection(ctx context.Context, box roster.Box) (*connection, error) {
	if c := m.current(box); c != nil && !c.link.alive.Suspect() {
		return c, nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	l := m.linkLocked(box)
	now := time.Now()
	l.used.Store(now)
	// The call takes a connection that has stalled, since that may yet recover. The next call may find a new one.
	needsDial := l.current == nil || l.current.stalled()
	if needsDial && now.Sub(l.failedAt) >= failFastFor {
		m.dialLocked(l)
	}
	return m.awaitDialLocked(ctx, l)
}

// awaitDialLocked returns a link's connection. If there is none yet, it lets go of the lock until the dial has ended.
func (m *Mesh) awaitDialLocked(ctx context.Context, l *link) (*connection, error) {
	for retired := 0; l.current == nil && l.dialing != nil && ctx.Err() == nil; retired++ {
		done := l.dialing.done
		failedAt := l.failedAt
		m.mu.Unlock()
		select {
		case <-done:
		case <-ctx.Done():
		}
		m.mu.Lock()
		if !l.failedAt.Equal(failedAt) || retired == maxConnectionsPerBox {
			break
		}
		// The dial has not failed. If its connection is gone already, the other box has retired it for one that it crossed with.
		if l.current == nil {
			m.dialLocked(l)
		}
	}
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case l.current != nil:
		return l.current, nil
	}
	return nil, l.unreachable()
}

// unreachable is the error for a call that has found no connection. It gives the last known reason.
func (l *link) unreachable() error {
	if l.failure != nil {
		return fmt.Errorf("%w: %s: %v", peer.ErrUnreachable, l.box, l.failure)
	}
	return fmt.Errorf("%w: %s", peer.ErrUnreachable, l.box)
}

// adopt starts a connection whose handshake is done, and makes it current unless the one it crossed with wins.
func (m *Mesh) adopt(wire *mux.Wire, stream *secured, outbound bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	isOlderBuild := stream.ConnectionState().NegotiatedProtocol == formerProtocol
	if m.life.Err() != nil || isOlderBuild && m.olderShutOut.Load() {
		wire.Close()
		return
	}
	m.traffic.handshakes.Add(1)
	now := time.Now()
	l := m.linkLocked(stream.peer.Box)
	c := &connection{mesh: m, link: l, peer: stream.peer, trip: m.trips.of(stream.peer.Site), outbound: outbound, opened: now}
	c.passage = stream.passage
	c.remote = wire.RemoteAddr()
	if isOlderBuild {
		c.olderWire = wire
	}
	c.site = m.sites.Of(stream.peer.Site)
	c.Conn = mux.New(m.life, wire, m.guard(stream), c, mux.Loads{Sender: &l.load, All: &m.load})
	c.id = connectionID(stream.Conn)
	m.noteSettings(wire.Settings)
	l.connections = append(l.connections, c)
	if len(l.connections) > maxConnectionsPerBox {
		l.connections[len(l.connections)-1-maxConnectionsPerBox].Close(errSuperseded)
	}
	m.workers.Go(func() { m.ended(c, c.Run()) })
	// In TLS 1.3 a client finishes before the server has judged its certificate. The pong says that it has.
	if outbound || c.spliced || c.trip.estimate() == 0 {
		c.Ping()
	}
	c.site.Hear(now)
	if !outbound {
		c.Heard(now)
	}

	old := l.current
	if old != nil && m.prefers(old, c) {
		c.Retire(false)
		return
	}
	m.setCurrentLocked(l, c)
	l.restsUntil = time.Time{}
	if old != nil {
		old.Retire(false)
		old.Ping() // if it is dead, find out soon
	}
	m.tellStandingLocked(c)
	l.used.Store(now)
	for _, n := range l.held.notices {
		c.send(n)
	}
	m.endDialLocked(l)
	m.makeRoomLocked()
	if m.sites.Marked(c.peer.Site) {
		m.healLocked(now)
	}
}

// prefers reports whether to keep old rather than next. When two boxes dial each other at once, each
// sees the connections in its own order, so both must choose by name. Otherwise the newer wins: a box dials
// only when it has no connection that works. If they do disagree, both connections are retired and no call is lost.
func (m *Mesh) prefers(old, next *connection) bool {
	crossed := old.outbound != next.outbound && next.opened.Sub(old.opened) < crossingWindow && old.watch.unanswered < suspectTicks
	return crossed && old.outbound == (m.cfg.Self.Box < old.peer.Box)
}

func (m *Mesh) detach(c *connection) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.detachLocked(c)
}

// detachLocked stops giving new calls to c, and reports whether it was current.
func (m *Mesh) detachLocked(c *connection) bool {
	if c.link.current != c {
		return false
	}
	m.setCurrentLocked(c.link, nil)
	return true
}

func (m *Mesh) ended(c *connection, why error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	l := c.link
	l.connections = slices.DeleteFunc(l.connections, func(other *connection) bool { return other == c })
	if !m.detachLocked(c) || m.life.Err() != nil {
		return
	}
	if c.answered.Load() {
		l.failures = 0
		l.rejected = false
	}
	if time.Since(c.opened) < interestSpan {
		l.shun(c.natRelay)
	}
	m.failedLocked(l, time.Now(), explain(why))
	// A box that wakes from a pause finds others' dials waiting for it, unless it is hidden.
	if m.hidden.Load() && c.isFar() && !c.spliced && time.Since(c.opened) >= crossingWindow {
		m.redialNowLocked(l)
	}
}
