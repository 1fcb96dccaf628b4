package mesh

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// A route has a head start over the next: enough to succeed in, if nothing is wrong with it.
	localHeadStart    = 100 * time.Millisecond
	natRelayHeadStart = 500 * time.Millisecond
	// shunSpan is how long a NAT relay that has failed a pair of boxes is their last choice.
	shunSpan = 5 * time.Minute
	// keptNATRelays is how many of its NAT relays a hidden box is connected to.
	keptNATRelays = 2
)

// A route is one way to open a connection to a box: at an address, or by asking one of its NAT relays.
type route struct {
	addr      string
	natRelay  roster.Box
	headStart time.Duration
}

// A passage says how a socket came to be. It is zero for one that was simply dialled.
type passage struct {
	// natRelay arranged it, and carries its bytes too if it is spliced.
	natRelay roster.Box
	spliced  bool
}

// routes lists the ways to a box, best first. A hidden box's address means nothing outside its site, so it is not tried there.
func (m *Mesh) routes(box roster.Box) []route {
	members := m.cfg.Roster()
	member, listed := members.Lookup(box)
	if i := slices.IndexFunc(m.cfg.Seeds, func(seed roster.Member) bool { return seed.Box == box }); !listed && i >= 0 {
		member = m.cfg.Seeds[i]
	}
	reach := member.Reach.Unpack()
	isMate := member.Site == m.cfg.Self.Site
	if reach.Hidden && !isMate {
		return m.routesByNATRelays(box, members.NATRelays(box, m.natRelaysByPath(members, reach)))
	}
	var routes []route
	if isMate && reach.Local != "" {
		routes = append(routes, route{addr: reach.Local, headStart: localHeadStart})
	}
	if member.Addr == "" {
		return routes
	}
	addrs := []string{member.Addr}
	if m.cfg.Elsewhere != nil {
		addrs = append(addrs, m.cfg.Elsewhere(box)...)
	}
	return append(routes, route{addr: addrs[rand.IntN(len(addrs))]}) // a dial that fails is soon followed by another
}

func (m *Mesh) routesByNATRelays(box roster.Box, natRelays []roster.Member) (routes []route) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var last []route
	allLost := true
	for _, natRelay := range natRelays {
		r := route{natRelay: natRelay.Box, headStart: natRelayHeadStart}
		allLost = allLost && m.suspectLocked(natRelay.Box)
		if l := m.links[box]; l != nil && l.shuns(natRelay.Box) {
			last = append(last, r)
		} else {
			routes = append(routes, r)
		}
	}
	if allLost {
		routes = append(routes, m.routesByAnyoneLocked()...)
	}
	return append(routes, last...)
}

// routesByAnyoneLocked is for a cut that hides all of a box's NAT relays. On the small side of one, any other box may be connected to it.
func (m *Mesh) routesByAnyoneLocked() (routes []route) {
	for box := range m.links {
		if m.roster() == nil || len(routes) == keptNATRelays {
			break
		}
		if member, listed := m.roster().Lookup(box); listed && !member.Hidden() && m.usable(box) != nil {
			routes = append(routes, route{natRelay: box, headStart: natRelayHeadStart})
		}
	}
	return routes
}

func (l *link) shuns(natRelay roster.Box) bool {
	return l.shunned == natRelay && time.Since(l.shunnedAt) < shunSpan
}

// shun needs Mesh.mu. A stolen NAT relay can answer for itself, and yet drop what it carries.
func (l *link) shun(natRelay roster.Box) {
	if natRelay != "" {
		l.shunned = natRelay
		l.shunnedAt = time.Now()
	}
}

// race tries routes in order until one works. It begins each when the one before has failed, or has had its head start, or its NAT relay is a suspect.
func (m *Mesh) race(ctx context.Context, routes []route, try func(route) error) error {
	if len(routes) == 1 {
		return try(routes[0])
	}
	racing, stop := context.WithCancel(ctx)
	defer stop()
	results := make(chan error, len(routes))
	failure := errNoAddress
	running := 0
	absences := 0
	for {
		headStartOver := make(chan struct{})
		if len(routes) > 0 && absences < keptNATRelays && ctx.Err() == nil {
			next := routes[0]
			rest := routes[1:]
			routes = rest
			running++
			m.workers.Go(func() { results <- try(next) }) // the caller is a worker, so Run is still waiting
			m.workers.Go(func() {
				m.awaitHeadStart(racing, next, rest)
				close(headStartOver)
			})
		}
		if running == 0 {
			return failure
		}
		select {
		case <-headStartOver:
		case err := <-results:
			if err == nil {
				return nil
			}
			running--
			if errors.Is(err, errAbsent) {
				absences++
			}
			// One route may lead to a stranger, so a refusal stands only if all give one.
			if failure == errNoAddress || !errors.Is(err, errRefused) && !errors.Is(failure, errAbsent) {
				failure = err
			}
		}
	}
}

// awaitHeadStart waits out a route's head start, unless its NAT relay proves silent. NAT relays are often lost together,
// so those of the other routes are then probed all at once, and their silences don't add up.
func (m *Mesh) awaitHeadStart(ctx context.Context, r route, rest []route) {
	if r.natRelay == "" || r.natRelay == m.cfg.Self.Box {
		sleep.For(ctx, r.headStart)
		return
	}
	m.probeNATRelays(r)
	for began := time.Now(); !m.Link(r.natRelay).Suspect; {
		if time.Since(began) >= r.headStart || !sleep.For(ctx, suspicionPoll) {
			return
		}
	}
	m.probeNATRelays(rest...)
}

func (m *Mesh) probeNATRelays(routes ...route) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, r := range routes {
		if r.natRelay != m.cfg.Self.Box {
			m.probeLocked(m.linkLocked(r.natRelay))
		}
	}
}

// openRoute returns a socket at whose other end the box should be waiting for a TLS handshake.
func (m *Mesh) openRoute(ctx context.Context, box roster.Box, r route) (net.Conn, passage, error) {
	if r.natRelay != "" {
		return m.openByNATRelay(ctx, box, r.natRelay)
	}
	ctx, cancel := context.WithTimeout(ctx, m.allowed(connectTimeout))
	defer cancel()
	socket, err := m.cfg.Dial(ctx, r.addr)
	return socket, passage{}, err
}

// directRoute is the best route to a box that involves no third one. A hidden box is asked to dial back, by its own connection.
func (m *Mesh) directRoute(box roster.Box) route {
	if routes := m.routes(box); len(routes) > 0 && routes[0].natRelay == "" {
		return routes[0]
	}
	return route{natRelay: m.cfg.Self.Box}
}

// followMovesLocked forgets the failures of the boxes that a new roster puts elsewhere.
func (m *Mesh) followMovesLocked(members *roster.Roster, now time.Time) {
	if m.roster() == nil || m.roster() == members {
		return
	}
	for box, l := range m.links {
		if l.failure == nil && l.dialing == nil {
			continue
		}
		was, wasListed := m.roster().Lookup(box)
		is, _ := members.Lookup(box)
		if !wasListed || was.Addr == is.Addr && was.Reach == is.Reach {
			continue
		}
		l.nextDial = now
		if l.current == nil {
			l.forgive()
			l.failure = nil
		}
		if l.dialing != nil {
			l.dialing.restartLocked()
		}
	}
}
