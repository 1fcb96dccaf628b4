package mesh

import (
	"context"
	"net"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// This file is what the mesh can tell of whether a box can be dialled, and where it is seen. Package address draws the conclusions.

// An arrival is the last time that a box of some other site dialled this one, unasked by any summons.
type arrival struct {
	site roster.Site
	at   time.Time
}

func (m *Mesh) noteArrival(site roster.Site) {
	if site == m.cfg.Self.Site {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.arrivals[0].site != site {
		m.arrivals[1] = m.arrivals[0]
	}
	m.arrivals[0] = arrival{site: site, at: time.Now()}
}

// DialledFrom counts the other sites, up to two, whose boxes have dialled this one since a time.
func (m *Mesh) DialledFrom(since time.Time) (sites int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, a := range m.arrivals {
		if a.at.After(since) {
			sites++
		}
	}
	return sites
}

// answerDialMe reports whether the asker can be dialled at its address. Only the roster's is tried.
func (m *Mesh) answerDialMe(ctx context.Context, from roster.Member, addr string) (bool, error) {
	if listed, _ := m.cfg.Roster().Lookup(from.Box); addr == "" || listed.Addr != addr {
		return false, object.Refuse(object.NotNow, "%s does not list %s at that address", m.cfg.Self.Box, from.Box)
	}
	wire, stream, err := m.handshake(ctx, from.Box, route{addr: addr}, probeProtocol)
	if err != nil {
		return false, nil
	}
	defer wire.Close()
	defer time.AfterFunc(connectTimeout, func() { wire.Close() }).Stop()
	_, _ = stream.Read(make([]byte, 1)) // the asker hangs up once it has noted the arrival
	return true, nil
}

// SeenAt is the IP address from which a box in another site connects to this one. It is empty if there is no connection, or a NAT relay carries it.
// It may take two round trips.
func (m *Mesh) SeenAt(box roster.Box) string {
	c := m.current(box)
	if c == nil || c.spliced || !c.isFar() {
		return ""
	}
	tcp, isTCP := m.remoteOf(c).(*net.TCPAddr)
	if !isTCP {
		return ""
	}
	return tcp.IP.String()
}

// remoteOf is the peer's own address, or nil. The NAT relay that arranged a dial back knew its ticket, and may have
// presented that itself. So the peer is then given one that no NAT relay sees.
func (m *Mesh) remoteOf(c *connection) net.Addr {
	if c.natRelay == "" || c.natRelay == m.cfg.Self.Box {
		return c.remote
	}
	if c.provenRemote.Load() == nil {
		socket, err := m.beDialledBack(m.life, c.peer.Box, m.cfg.Self.Box)
		if err != nil {
			return nil
		}
		defer socket.Close()
		c.provenRemote.Store(new(socket.RemoteAddr()))
	}
	return *c.provenRemote.Load()
}

// Hide says whether this box is hidden, and which NAT relays to stay connected to.
func (m *Mesh) Hide(hidden bool, natRelays []roster.Box) {
	if wasHidden := m.hidden.Swap(hidden); !wasHidden && !hidden {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, natRelay := range natRelays {
		m.linkLocked(natRelay)
	}
	for box, l := range m.links {
		l.isNATRelay = slices.Contains(natRelays, box)
	}
}

// Moved says that this box's address has changed. Its connections have probably died without a sign, so each is tested.
func (m *Mesh) Moved() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, l := range m.links {
		if l.current != nil {
			l.current.Ping()
		}
	}
}
