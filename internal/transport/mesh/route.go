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
	localHeadStart = 100 * time.Millisecond
	homeHeadStart  = 500 * time.Millisecond
	// shunSpan is how long a home that has failed a pair of boxes is their last choice.
	shunSpan = 5 * time.Minute
	// keptHomes is how many of its homes a hidden box is connected to.
	keptHomes = 2
)

// A route is one way to open a connection to a box: at an address, or by asking one of its homes.
type route struct {
	addr      string
	home      roster.Box
	headStart time.Duration
}

// A passage says how a socket came to be. It is zero for one that was simply dialled.
type passage struct {
	// home arranged it, and carries its bytes too if it is spliced.
	home    roster.Box
	spliced bool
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
		return m.routesByHomes(box, members.Homes(box, m.homesByPath(members, reach)))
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

func (m *Mesh) routesByHomes(box roster.Box, homes []roster.Member) (routes []route) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	var last []route
	allLost := true
	for _, home := range homes {
		r := route{home: home.Box, headStart: homeHeadStart}
		allLost = allLost && m.suspectLocked(home.Box)
		if l := m.links[box]; l != nil && l.shuns(home.Box) {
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

// routesByAnyoneLocked is for a cut that hides all of a box's homes. On the small side of one, any other box may be connected to it.
func (m *Mesh) routesByAnyoneLocked() (routes []route) {
	for box := range m.links {
		if m.roster == nil || len(routes) == keptHomes {
			break
		}
		if member, listed := m.roster.Lookup(box); listed && !member.Hidden() && m.usableLocked(box) != nil {
			routes = append(routes, route{home: box, headStart: homeHeadStart})
		}
	}
	return routes
}

func (l *link) shuns(home roster.Box) bool {
	return l.shunned == home && time.Since(l.shunnedAt) < shunSpan
}

// shun needs Mesh.mu. A stolen home can answer for itself, and yet drop what it carries.
func (l *link) shun(home roster.Box) {
	if home != "" {
		l.shunned = home
		l.shunnedAt = time.Now()
	}
}

// race tries routes in order until one works. It begins each when the one before has failed, or has had its head start, or its home is a suspect.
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
		if len(routes) > 0 && absences < keptHomes && ctx.Err() == nil {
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

// awaitHeadStart waits out a route's head start, unless its home proves silent. Homes are often lost together,
// so those of the other routes are then probed all at once, and their silences don't add up.
func (m *Mesh) awaitHeadStart(ctx context.Context, r route, rest []route) {
	if r.home == "" || r.home == m.cfg.Self.Box {
		sleep.For(ctx, r.headStart)
		return
	}
	m.probeHomes(r)
	for began := time.Now(); !m.Link(r.home).Suspect; {
		if time.Since(began) >= r.headStart || !sleep.For(ctx, suspicionPoll) {
			return
		}
	}
	m.probeHomes(rest...)
}

func (m *Mesh) probeHomes(routes ...route) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, r := range routes {
		if r.home != m.cfg.Self.Box {
			m.probeLocked(m.linkLocked(r.home))
		}
	}
}

// openRoute returns a socket at whose other end the box should be waiting for a TLS handshake.
func (m *Mesh) openRoute(ctx context.Context, box roster.Box, r route) (net.Conn, passage, error) {
	if r.home != "" {
		return m.openByHome(ctx, box, r.home)
	}
	ctx, cancel := context.WithTimeout(ctx, m.allowed(connectTimeout))
	defer cancel()
	socket, err := m.cfg.Dial(ctx, r.addr)
	return socket, passage{}, err
}

// directRoute is the best route to a box that involves no third one. A hidden box is asked to dial back, by its own connection.
func (m *Mesh) directRoute(box roster.Box) route {
	if routes := m.routes(box); len(routes) > 0 && routes[0].home == "" {
		return routes[0]
	}
	return route{home: m.cfg.Self.Box}
}

// followMovesLocked forgets the failures of the boxes that a new roster puts elsewhere.
func (m *Mesh) followMovesLocked(members *roster.Roster, now time.Time) {
	if m.roster == nil || m.roster == members {
		return
	}
	for box, l := range m.links {
		if l.failure == nil && l.dialing == nil {
			continue
		}
		was, wasListed := m.roster.Lookup(box)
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
