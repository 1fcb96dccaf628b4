// Package mesh is a box's connections to other boxes: mutual TLS over TCP, one connection to a pair, used
// in both directions, and more when that one is too narrow (lanes.go). It implements peer.Network.
//
// A cold connection triples the wait for a miss, so the mesh opens connections before they are
// needed (plan.go) and keeps them without chatter (maintain.go). It measures the round trip to other
// sites as it goes (rtt.go, survey.go). Sites share the connections between
// them (relay.go). It keeps the one record of which boxes and sites can be reached (reach.go),
// and which boxes are slow (outliers.go, standing.go). A box behind NAT is reached through its NAT relays (route.go, hidden.go, home.go).
// Package mux is what happens on one connection.
package mesh

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/barge"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/sys/socket"
	"harborline.example/tidewater/internal/sys/stack"
	"harborline.example/tidewater/internal/transport/budget"
	"harborline.example/tidewater/internal/transport/identity"
	"harborline.example/tidewater/internal/transport/liveness"
	"harborline.example/tidewater/internal/transport/mesh/mux"
	"harborline.example/tidewater/internal/transport/mesh/splice"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// Config is what a Mesh needs. The functions must be fast, and are not called before Run.
type Config struct {
	Credentials *identity.Credentials
	// Self is what the certificate says, with the box's address and disk.
	Self roster.Member
	// Listener takes other boxes' connections, and is closed when Run returns. See Listen.
	Listener net.Listener
	// Dial opens connections. See Dialer.
	Dial DialFunc
	// Roster gives the members. A box that it doesn't list may still connect: it may have just joined.
	Roster func() *roster.Roster
	// WarmBoxes is how many boxes to keep a connection to. Zero means DefaultWarmBoxes.
	WarmBoxes int
	// Seeds can be dialled while the roster doesn't list them.
	Seeds []roster.Member
	// Elsewhere, if set, lists addresses at which a member may be, besides the roster's.
	Elsewhere func(roster.Box) []string
	// Revoked reports whether a box must be refused.
	Revoked func(roster.Box) bool
	// Date is what other boxes' certificates expire by. Nil means this box's own clock.
	Date func() time.Time
	// Position is how far this box has followed the ledger. Nil means that it has every entry.
	Position func() object.Version
	// Met, if set, is told of each box that shows a good certificate. It must not block.
	Met func(roster.Box)
	// Unenrolled, if set, talks to a box that has no certificate and asks for JoinProtocol.
	Unenrolled func(context.Context, *tls.Conn)
	// Liveness judges other boxes' silence. Its owner runs its clock. If it is nil, the mesh goes by the wall clock.
	Liveness *liveness.Detector
	Log      *slog.Logger
}

// A Mesh is one box's connections.
type Mesh struct {
	cfg          Config
	serverTLS    *tls.Config
	handlers     [256]peer.Handler
	inline       [256]peer.InlineHandler
	traffic      traffic
	load         mux.Load
	trips        roundTrips
	running      chan struct{} // closed by Run
	olderShutOut atomic.Bool   // set under mu
	hidden       atomic.Bool   // this box takes no connection from other sites
	pending      pendingConns
	pace         dialPace
	budget       *budget.Budget
	reservations splice.Reservations
	// When any box of another site last answered in time, and when one last did not.
	farPromptAt, farLateAt liveness.Instant
	// life ends when Run's context does. Goroutines join workers only under mu, while it lasts.
	life    context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup
	jobs    stack.Pool // for handlers and writers

	// These are all that Link, and a message that has a warm way, need to read. They change under mu.
	atlas     atomic.Pointer[atlas]
	linkIndex sync.Map // the same as links
	// isAside is whether any of the reasons below holds, and isBusy is strain's Busy.
	isAside, isBusy atomic.Bool

	mu    barge.Mutex // also guards every link and connection
	links map[roster.Box]*link
	open  int // links that have a current connection
	// mates has those of this box's own site.
	mates []*connection
	// opening has, for each site to which this box must open a way, the link that is being dialled for that.
	opening map[roster.Site]*link
	sites   liveness.Sites
	sample  siteSample
	// mateAskedAt is when a site-mate was last asked which sites it has heard.
	mateAskedAt time.Time
	upkeep      upkeep
	survey      survey
	// This box stands aside while it has withdrawn, by StandAside, is outvoted by site-mates that find it slow, or is overstrained by its own account.
	withdrawn, outvoted, overstrained bool
	strain                            liveness.Strain
	// stalling is whether it runs only in snatches.
	stalling bool
	// accused is whether any site-mate finds it slow.
	accused bool
	// usualControl is the delay of the median site-mate, as a trial would count it.
	usualControl time.Duration
	// diskDoubtedAt is when a trial last began for no more reason than that work was late.
	diskDoubtedAt time.Time
	// nextDoubt is the earliest for a trial that rests on one late answer.
	nextDoubt time.Time
	// heldBytes is the sum of the links' held notices.
	heldBytes int
	// Lanes that this box has opened or is opening, and that others have opened to it.
	lanesOut, lanesIn int
	hosting           hosting
	// arrivals are from two different sites, the later first.
	arrivals [2]arrival
	// absentUntil says when next to probe each site in which a box was lost to its NAT relays.
	absentUntil map[roster.Site]time.Time
	// tcp is what the latest connection to a far box was given.
	tcp socket.Settings
	// What the plan was made from, besides the atlas's roster, and when.
	plannedTrips *tripTable
	plannedAt    time.Time
}

var _ peer.Network = (*Mesh)(nil)

// New makes a Mesh. Register its handlers, and then Run it.
func New(cfg Config) *Mesh {
	if cfg.Liveness == nil {
		cfg.Liveness = new(liveness.Detector)
	}
	cfg.WarmBoxes = cmp.Or(cfg.WarmBoxes, DefaultWarmBoxes)
	if cfg.Date == nil {
		cfg.Date = time.Now
	}
	m := &Mesh{
		cfg:     cfg,
		running: make(chan struct{}),
		links:   map[roster.Box]*link{},
		opening: map[roster.Site]*link{},
		pace:    dialPace{window: firstDialWindow},
		survey:  newSurvey(),
		pending: newPendingConns(),
		hosting: hosting{splicesOf: map[roster.Box]int{}},

		absentUntil: map[roster.Site]time.Time{},
	}
	m.atlas.Store(newAtlas())
	m.budget = budget.New(m.lateness)
	m.life, m.stop = context.WithCancel(context.Background())
	m.serverTLS = m.serverConfig()
	m.trips.bySite = map[roster.Site]*roundTrip{}
	m.trips.table.Store(&tripTable{})
	m.Handle(peer.KindPing, m.answerPing)
	m.Handle(peer.KindNeighbours, m.tellNeighbours)
	m.Handle(peer.KindRoundTrips, m.takeReport)
	m.Handle(peer.KindSitesHeard, m.tellSitesHeard)
	m.Handle(peer.KindForward, m.relayCall)
	wire.Handle(m, peer.KindIntroduce, m.answerIntroduction)
	wire.Handle(m, peer.KindSummon, m.answerSummons)
	wire.Handle(m, peer.KindVisit, m.answerVisit)
	wire.Handle(m, peer.KindDialMe, m.answerDialMe)
	return m
}

// Run accepts, opens and maintains connections until ctx ends, and then closes them all.
func (m *Mesh) Run(ctx context.Context) error {
	close(m.running)
	m.workers.Go(m.accept)
	defer m.jobs.Close()
	for ctx.Err() == nil {
		m.maintain(time.Now())
		sleep.Tick(ctx, tick)
	}
	m.mu.Lock()
	m.stop()
	m.mu.Unlock()
	m.cfg.Listener.Close()
	m.workers.Wait()
	return nil
}

// Self implements peer.Network.
func (m *Mesh) Self() roster.Member { return m.cfg.Self }

// Budget implements peer.Network.
func (m *Mesh) Budget() *budget.Budget { return m.budget }

// lateness is what shrinks the budget: this box's own lag, or its uplink's queue while no other
// site answers in time. A real network always has some boxes that are late, and those don't count.
func (m *Mesh) lateness() time.Duration {
	const promptSpan = 2 * time.Second
	if m.farLateAt.Load().Sub(m.farPromptAt.Load()) > promptSpan {
		return m.cfg.Liveness.Lateness()
	}
	return m.cfg.Liveness.Lag()
}

// Handle implements peer.Network.
func (m *Mesh) Handle(kind peer.Kind, h peer.Handler) {
	if m.handlers[kind] != nil || m.inline[kind] != nil {
		panic(fmt.Sprintf("mesh: two handlers for messages of kind %d", kind))
	}
	m.handlers[kind] = h
}

// Call implements peer.Network.
func (m *Mesh) Call(ctx context.Context, to roster.Box, msg peer.Message) (peer.Reply, error) {
	if err := ctx.Err(); err != nil {
		return peer.Reply{}, err
	}
	if len(msg.Body) > peer.MaxBodyBytes {
		return peer.Reply{}, tooLarge(msg.Body)
	}
	if to == m.cfg.Self.Box {
		return m.callSelf(ctx, msg)
	}
	for range maxConnectionsPerBox { // each may have just been replaced
		c, err := m.connectionFor(ctx, to, msg)
		if err != nil {
			return peer.Reply{}, err
		}
		var reply peer.Reply
		if c.peer.Box == to {
			reply, err = c.call(ctx, msg)
		} else {
			reply, err = m.callThrough(ctx, c, to, msg)
		}
		if err == mux.ErrRetired {
			m.detach(c)
			continue
		}
		return reply, err
	}
	return peer.Reply{}, fmt.Errorf("%w: %s keeps closing its connections", peer.ErrUnreachable, to)
}

// connectionFor returns the connection on which a request leaves: the box's own, or a relay's.
func (m *Mesh) connectionFor(ctx context.Context, to roster.Box, msg peer.Message) (*connection, error) {
	if relayable(msg.Kind) && !msg.Direct {
		return m.way(ctx, to, ownMessage)
	}
	return m.connection(ctx, to)
}

func tooLarge(body []byte) error {
	return object.Refuse(object.TooLarge, "a message of %d bytes is over the limit of %d", len(body), peer.MaxBodyBytes)
}

// callSelf copies both bodies, as a connection would, because each side owns what it receives.
func (m *Mesh) callSelf(ctx context.Context, msg peer.Message) (peer.Reply, error) {
	type result struct {
		body []byte
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	msg.Tag = [16]byte{}
	msg.Body = bytes.Clone(msg.Body)
	done := make(chan result, 1)
	go func() {
		body, err := m.serve(ctx, m.cfg.Credentials.Self(), msg)
		done <- result{bytes.Clone(body), err}
	}()
	select {
	case r := <-done:
		if r.err != nil {
			return peer.Reply{}, object.AsRefusal(r.err)
		}
		return peer.Reply{Body: r.body}, nil
	case <-ctx.Done():
		return peer.Reply{}, ctx.Err()
	}
}

// serve runs a handler. A panic costs the sender its answer, and nothing more.
func (m *Mesh) serve(ctx context.Context, from roster.Member, msg peer.Message) (body []byte, err error) {
	defer func() {
		if p := recover(); p != nil {
			m.panicked(p, from, msg.Kind)
			body = nil
			err = object.Refuse(object.NotNow, "%s failed while answering", m.cfg.Self.Box)
		}
	}()
	h := m.handlers[msg.Kind]
	if h == nil {
		return nil, object.Refuse(object.NotNow, "%s does not handle messages of kind %d", m.cfg.Self.Box, msg.Kind)
	}
	body, err = h(ctx, from, msg)
	if len(body) > peer.MaxBodyBytes {
		// Not TooLarge, which would promise that the request had no effect.
		return nil, object.Refuse(object.NotNow, "%v", tooLarge(body))
	}
	return body, err
}

func (m *Mesh) panicked(p any, from roster.Member, kind peer.Kind) {
	m.traffic.panics.Add(1)
	m.cfg.Log.Error("a handler panicked", "kind", kind, "from", from.Box, "panic", p, "stack", string(debug.Stack()))
}

// RTT implements peer.Network.
func (m *Mesh) RTT(site roster.Site) (time.Duration, bool) {
	rtt, ok := m.trips.published().bySite[site]
	return rtt, ok
}

// Neighbours implements peer.Network.
func (m *Mesh) Neighbours() []peer.Neighbour { return m.trips.published().neighbours }
