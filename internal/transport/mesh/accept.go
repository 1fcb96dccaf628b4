package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"harborline.example/tidewater/internal/transport/identity"
	"harborline.example/tidewater/internal/transport/mesh/mux"
)

const (
	// maxHandshakes bounds the connections that have not finished a handshake. At the limit, one that has
	// had handshakeGrace gives way to a newcomer, so that connections left hanging can't keep real boxes out.
	maxHandshakes  = 256
	handshakeGrace = time.Second
	// maxHandshakeBytes is several times what a box sends. TLS would take a certificate of 256 KB, and make 13 MB of it.
	maxHandshakeBytes = 8 << 10
	// maxGuests bounds the boxes that are joining. They are counted apart because they wait on the ledger,
	// and the ledger may be waiting on a connection between voters.
	maxGuests = 256
	// acceptPause keeps a box that is out of file descriptors from spinning.
	acceptPause = 100 * time.Millisecond
)

// pendingConns holds the connections that are not yet known to be members'.
type pendingConns struct {
	handshaking, guests chan struct{} // one element for each
	giveWay             chan struct{}
}

func (m *Mesh) accept() {
	in := pendingConns{handshaking: make(chan struct{}, maxHandshakes), guests: make(chan struct{}, maxGuests), giveWay: make(chan struct{})}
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
		in.enter()
		m.workers.Go(func() {
			if err := m.greet(in, socket); err != nil {
				socket.Close()
				m.cfg.Log.Debug("turned a connection away", "from", socket.RemoteAddr(), "err", err)
			}
		})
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

// handshake gives back the place that enter took.
func (in pendingConns) handshake(ctx context.Context, conn *tls.Conn) error {
	defer func() { <-in.handshaking }()
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	defer time.AfterFunc(handshakeGrace, func() {
		select {
		case <-in.giveWay:
			cancel()
		case <-ctx.Done():
		}
	}).Stop()
	return conn.HandshakeContext(ctx)
}

// A rationed connection gives only so many bytes, until that is lifted.
type rationed struct {
	net.Conn
	leftBytes int
	lifted    bool
}

func (r *rationed) Read(p []byte) (int, error) {
	if r.lifted {
		return r.Conn.Read(p)
	}
	if r.leftBytes == 0 {
		return 0, errors.New("its handshake is too long")
	}
	n, err := r.Conn.Read(p[:min(len(p), r.leftBytes)])
	r.leftBytes -= n
	return n, err
}

func (m *Mesh) greet(in pendingConns, socket net.Conn) error {
	wire := mux.NewWire(socket)
	stranger := &rationed{Conn: wire, leftBytes: maxHandshakeBytes}
	conn := tls.Server(stranger, m.serverTLS)
	if err := in.handshake(m.life, conn); err != nil {
		return err
	}
	stranger.lifted = true
	state := conn.ConnectionState()
	if state.NegotiatedProtocol != JoinProtocol {
		member, err := identity.Describe(state.PeerCertificates[0]) // VerifyConnection has checked it
		if err == nil && state.NegotiatedProtocol == laneProtocol {
			return m.acceptLane(wire, &secured{conn, member})
		} else if err == nil {
			m.adopt(wire, &secured{conn, member}, false)
		}
		return err
	}
	select {
	case in.guests <- struct{}{}:
		defer func() { <-in.guests }()
	default:
		return errors.New("too many boxes are joining at once")
	}
	defer socket.Close()
	defer context.AfterFunc(m.life, func() { socket.Close() })()
	m.cfg.Guest(m.life, conn)
	return nil
}
