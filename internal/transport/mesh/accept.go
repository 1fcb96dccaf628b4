package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/identity"
	"harborline.example/tidewater/internal/transport/mesh/mux"
	"harborline.example/tidewater/internal/transport/mesh/splice"
)

const (
	// maxHandshakes bounds the connections that have not finished a handshake. At the limit, one that has
	// had handshakeGrace gives way to a newcomer, so that connections left hanging can't keep real boxes out.
	maxHandshakes  = 256
	handshakeGrace = time.Second
	// maxHandshakeBytes is several times what a box sends. TLS would take a certificate of 256 KB, and make 13 MB of it.
	maxHandshakeBytes = 8 << 10
	// maxUnenrolled bounds the boxes that are joining. They are counted apart because they wait on the ledger,
	// and the ledger may be waiting on a connection between voters.
	maxUnenrolled = 256
	// acceptPause keeps a box that is out of file descriptors from spinning.
	acceptPause = 100 * time.Millisecond
)

// pendingConns holds the connections that are not yet known to be members'.
type pendingConns struct {
	handshaking, unenrolled chan struct{} // one element for each
	giveWay                 chan struct{}
}

func newPendingConns() pendingConns {
	return pendingConns{handshaking: make(chan struct{}, maxHandshakes), unenrolled: make(chan struct{}, maxUnenrolled), giveWay: make(chan struct{})}
}

func (m *Mesh) accept() {
	for m.life.Err() == nil {
		socket, err := m.cfg.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			m.cfg.Log.Warn("can't accept connections from other boxes", "err", err)
			time.Sleep(acceptPause)
			continue
		}
		m.pending.enter()
		m.workers.Go(func() { m.receive(socket, "") })
	}
}

// receive takes a socket whose other end is to begin a handshake. summonedTo is the box that this one dialled for it, if it did.
func (m *Mesh) receive(socket net.Conn, summonedTo roster.Box) {
	if err := m.greet(socket, summonedTo); err != nil {
		socket.Close()
		m.cfg.Log.Debug("turned a connection away", "from", socket.RemoteAddr(), "err", err)
	}
}

// enter waits for a handshake's place, for handshakeGrace at most.
func (in pendingConns) enter() {
	if len(in.handshaking) == maxHandshakes {
		select {
		case in.handshaking <- struct{}{}:
			return
		case in.giveWay <- struct{}{}:
		}
	}
	in.handshaking <- struct{}{}
}

// secureInbound gives back the place that enter took. If the stranger brings a ticket in place of a handshake, it returns that.
func (m *Mesh) secureInbound(stranger *rationed, conn *tls.Conn) (*splice.Ticket, error) {
	in := m.pending
	defer func() { <-in.handshaking }()
	ctx, cancel := context.WithTimeout(m.life, m.allowed(handshakeTimeout))
	defer cancel()
	defer time.AfterFunc(m.allowed(handshakeGrace), func() {
		select {
		case <-in.giveWay:
			cancel()
		case <-ctx.Done():
		}
	}).Stop()
	stop := context.AfterFunc(ctx, func() { stranger.Close() })
	ticket, err := stranger.readTicket()
	stop()
	if ticket != nil || err != nil {
		return ticket, err
	}
	return nil, conn.HandshakeContext(ctx)
}

// A rationed connection gives only so many bytes, until that is lifted.
type rationed struct {
	*mux.Wire
	leftBytes int
	lifted    bool
	unread    []byte // was taken by readTicket, and is no ticket's
}

// readTicket returns nil if the connection begins with anything else.
func (r *rationed) readTicket() (*splice.Ticket, error) {
	first := make([]byte, 1)
	if _, err := io.ReadFull(r, first); err != nil || first[0] != splice.Marker {
		r.unread = first
		return nil, err
	}
	var ticket splice.Ticket
	_, err := io.ReadFull(r.Wire.Conn, ticket[:]) // the Wire would take it for a TLS record
	return &ticket, err
}

func (r *rationed) Read(p []byte) (int, error) {
	if r.lifted {
		return r.Wire.Read(p)
	}
	if len(r.unread) > 0 {
		n := copy(p, r.unread)
		r.unread = r.unread[n:]
		return n, nil
	}
	if r.leftBytes == 0 {
		return 0, errors.New("its handshake is too long")
	}
	n, err := r.Wire.Read(p[:min(len(p), r.leftBytes)])
	r.leftBytes -= n
	return n, err
}

func (m *Mesh) greet(socket net.Conn, summonedTo roster.Box) error {
	wire := mux.NewWire(socket)
	stranger := &rationed{Wire: wire, leftBytes: maxHandshakeBytes}
	conn := tls.Server(stranger, m.serverTLS)
	ticket, err := m.secureInbound(stranger, conn)
	if err != nil {
		return err
	}
	if ticket != nil {
		if !m.reservations.Deliver(*ticket, socket) {
			return errors.New("nobody is waiting for its ticket")
		}
		return nil
	}
	stranger.lifted = true
	state := conn.ConnectionState()
	if state.NegotiatedProtocol == JoinProtocol {
		return m.receiveUnenrolled(socket, conn)
	}
	member, err := identity.Describe(state.PeerCertificates[0]) // VerifyConnection has checked it
	if err != nil {
		return err
	}
	stream := &secured{Conn: conn, peer: member}
	if summonedTo == "" {
		m.noteArrival(member.Site)
	} else if summonedTo != member.Box {
		stream.passage = passage{natRelay: summonedTo, spliced: true}
	}
	switch state.NegotiatedProtocol {
	case laneProtocol:
		return m.acceptLane(wire, stream)
	case probeProtocol:
		return socket.Close()
	}
	m.adopt(wire, stream, false)
	return nil
}

func (m *Mesh) receiveUnenrolled(socket net.Conn, conn *tls.Conn) error {
	in := m.pending
	select {
	case in.unenrolled <- struct{}{}:
		defer func() { <-in.unenrolled }()
	default:
		return errors.New("too many boxes are joining at once")
	}
	defer socket.Close()
	defer context.AfterFunc(m.life, func() { socket.Close() })()
	m.cfg.Unenrolled(m.life, conn)
	return nil
}
