package mesh

import (
	"crypto/tls"
	"errors"
	"io"
	"slices"
	"time"

	"harborline.example/tidewater/internal/sys/socket"
	"harborline.example/tidewater/internal/transport/mesh/mux"
)

// One TCP connection is narrow after a pause or a loss, and all that it carries waits for each lost packet. So a
// box that has more to send than its window allows opens more connections to the same box, called lanes.

const (
	// maxLanes bounds the lanes that a box opens, and also those that it accepts.
	maxLanes = 256
	// A pair may have one lane for every so many that are still free, so the first to ask can't take them all. That
	// comes to four, which with the first connection start a chunk off in one flight, or to 28 if packets are being lost.
	freePerLane      = 64
	freePerLossyLane = 8
	// laneBackoff follows a lane that could not be opened.
	laneBackoff = 5 * time.Second
	idBytes     = 16
	// laneIdle is how long a lane is kept unused. It is long because a link that has been idle needs its lanes most.
	laneIdle = 2 * time.Minute
	// natLaneIdle is that of one which crosses a NAT. Some forget a silent connection after 30 s, with no sign to either end.
	natLaneIdle = 10 * time.Second
)

var errNoLane = errors.New("there is no room for a lane, or no connection to add it to")

type laneCount struct {
	out, in int // out includes those that are opening
	opening int
	after   time.Time
}

// connectionID is a secret that only the two ends of a connection share.
func connectionID(conn *tls.Conn) string {
	state := conn.ConnectionState()
	id, _ := state.ExportKeyingMaterial("EXPERIMENTAL tidewater lanes", nil, idBytes) // TLS 1.3 always has it
	return string(id)
}

// Narrow opens more lanes: about as many again, once those that it last asked for have had their chance.
// A spliced connection has none: its NAT relay could drop all that a lane carried, and no ping would show it.
func (c *connection) Narrow(lossy bool) {
	if c.spliced {
		return
	}
	m := c.mesh
	n := &c.lanes
	per := freePerLane
	if lossy {
		per = freePerLossyLane
	}
	if !m.mu.TryLock() { // the connection's writer must not wait, and will ask again
		return
	}
	defer m.mu.Unlock()
	if n.opening > 0 || time.Now().Before(n.after) || m.life.Err() != nil {
		return
	}
	for more := min(max(n.out, maxLanes/freePerLane), m.spareDialsLocked()); more > 0 && n.out*per < maxLanes-m.lanesOut; more-- {
		n.out++
		n.opening++
		m.upkeep.unawaited++
		m.lanesOut++
		m.workers.Go(c.runLane)
	}
}

func (c *connection) runLane() {
	m := c.mesh
	wire, stream, err := m.handshake(m.life, c.peer.Box, m.directRoute(c.peer.Box), laneProtocol)
	if err == nil {
		// Nothing is sent by the lane until the other box has agreed to read it.
		stop := time.AfterFunc(m.allowed(handshakeTimeout), func() { wire.Close() })
		_, err = io.WriteString(stream, c.id)
		if err == nil {
			_, err = io.ReadFull(stream, make([]byte, 1))
		}
		if !stop.Stop() || err != nil {
			err = errNoLane
			wire.Close()
		}
	}
	m.mu.Lock()
	c.lanes.opening--
	m.unawaitedDialEndedLocked(err == nil)
	if err != nil {
		c.lanes.after = time.Now().Add(laneBackoff)
	}
	m.mu.Unlock()
	if err == nil {
		m.traffic.handshakes.Add(1)
		c.SendOn(wire, m.guard(stream), c.laneIdle())
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	c.lanes.out--
	m.lanesOut--
}

func (c *connection) laneIdle() time.Duration {
	members := c.mesh.cfg.Roster()
	self, _ := members.Lookup(c.mesh.cfg.Self.Box)
	other, _ := members.Lookup(c.peer.Box)
	if c.isFar() && (self.IsBehindNAT() || other.IsBehindNAT()) {
		return natLaneIdle
	}
	return laneIdle
}

func (m *Mesh) acceptLane(wire *mux.Wire, stream *secured) error {
	id := make([]byte, idBytes)
	stop := time.AfterFunc(m.allowed(handshakeTimeout), func() { wire.Close() })
	_, err := io.ReadFull(stream, id)
	stop.Stop()
	if err != nil {
		return err
	}
	c := m.admitLane(stream, string(id))
	if c == nil {
		return errNoLane
	}
	_, err = stream.Write([]byte{1})
	if err == nil {
		m.traffic.handshakes.Add(1)
		c.ReceiveOn(wire, m.guard(stream))
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	c.lanes.in--
	m.lanesIn--
	return err
}

func (m *Mesh) admitLane(stream *secured, id string) *connection {
	m.mu.Lock()
	defer m.mu.Unlock()
	l := m.links[stream.peer.Box]
	if l == nil || stream.spliced {
		return nil
	}
	i := slices.IndexFunc(l.connections, func(c *connection) bool { return c.id == id })
	if i < 0 || l.connections[i].lanes.in*freePerLossyLane >= maxLanes-m.lanesIn {
		return nil
	}
	l.connections[i].lanes.in++
	m.lanesIn++
	return l.connections[i]
}

// noteSettings warns when the host's settings begin to hold the box back.
func (m *Mesh) noteSettings(s socket.Settings) {
	if s.Congestion == "" || s == m.tcp {
		return
	}
	m.tcp = s
	if heldBack(s) != "" {
		m.cfg.Log.Warn("this host's TCP settings slow reads between sites: install deploy/90-tidewater.conf", "why", heldBack(s))
	}
}

func heldBack(s socket.Settings) string {
	switch {
	case s.Congestion == "" || s.Congestion == socket.BBR:
		return ""
	case s.RestartsAfterIdle:
		return "the kernel refuses BBR, and " + s.Congestion + " slows down after every lost packet and every pause"
	}
	return "the kernel refuses BBR, and " + s.Congestion + " slows down after every lost packet"
}
