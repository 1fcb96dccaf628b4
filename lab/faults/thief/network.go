package thief

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/budget"
	"harborline.example/tidewater/internal/transport/identity"
	"harborline.example/tidewater/internal/transport/mesh"
	"harborline.example/tidewater/internal/transport/mesh/mux"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	protocol    = "tidewater/6"
	connectTime = 2 * time.Second
	redialGap   = time.Second
	// claimedRTT makes every site seem to be next door.
	claimedRTT = time.Microsecond
)

// A network is a peer.Network with a connection to every box. The product's mesh would not put another box's name on a notice.
type network struct {
	self        roster.Member
	credentials *identity.Credentials
	dial        mesh.DialFunc
	handlers    [256]peer.Handler
	// carry is given each notice that another box wants relayed.
	carry func(previous roster.Box, e envelope, m peer.Message)

	load    mux.Load
	running sync.WaitGroup
	mu      sync.Mutex
	open    map[roster.Box][]*mux.Conn
}

// An envelope is the two ends of a relayed message.
type envelope struct {
	kind     peer.Kind
	from, to roster.Box
}

func (e envelope) around(body []byte) []byte {
	header := []byte{byte(e.kind), byte(len(e.from)), byte(len(e.to))}
	return slices.Concat(header, []byte(e.from), []byte(e.to), body)
}

// openEnvelope trusts its input, since every other box is honest.
func openEnvelope(b []byte) envelope {
	names := b[3:]
	return envelope{kind: peer.Kind(b[0]), from: roster.Box(names[:b[1]]), to: roster.Box(names[b[1]:][:b[2]])}
}

func (n *network) tls() *tls.Config {
	return &tls.Config{
		NextProtos:         []string{protocol},
		Certificates:       []tls.Certificate{*n.credentials.Certificate()},
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true,
	}
}

func (n *network) run(ctx context.Context, listener net.Listener, others []roster.Member) {
	defer n.running.Wait()
	context.AfterFunc(ctx, func() { listener.Close() })
	for _, m := range others {
		n.running.Go(func() { n.stayConnected(ctx, m) })
	}
	for {
		socket, err := listener.Accept()
		if err != nil {
			return
		}
		n.running.Go(func() { n.talk(ctx, socket, tls.Server) })
	}
}

func (n *network) stayConnected(ctx context.Context, to roster.Member) {
	for ok := true; ok; ok = sleep.For(ctx, redialGap) {
		if n.Link(to.Box).Warm {
			continue
		}
		dialling, cancel := context.WithTimeout(ctx, connectTime)
		socket, err := n.dial(dialling, to.Addr)
		cancel()
		if err == nil {
			n.talk(ctx, socket, tls.Client)
		}
	}
}

// talk returns when the connection ends.
func (n *network) talk(ctx context.Context, socket net.Conn, secure func(net.Conn, *tls.Config) *tls.Conn) {
	defer socket.Close()
	wire := mux.NewWire(socket)
	stream := secure(wire, n.tls())
	greeting, cancel := context.WithTimeout(ctx, connectTime)
	defer cancel()
	if stream.HandshakeContext(greeting) != nil {
		return
	}
	other, err := identity.Describe(stream.ConnectionState().PeerCertificates[0])
	if err != nil {
		return
	}
	c := mux.New(ctx, wire, stream, owner{network: n, other: other}, mux.Loads{Sender: new(mux.Load), All: &n.load})
	n.mu.Lock()
	n.open[other.Box] = append([]*mux.Conn{c}, n.open[other.Box]...)
	n.mu.Unlock()

	_ = c.Run() // it is dialled again, whatever ended it

	n.mu.Lock()
	defer n.mu.Unlock()
	n.open[other.Box] = slices.DeleteFunc(slices.Clone(n.open[other.Box]), func(open *mux.Conn) bool { return open == c })
}

func (n *network) connections(box roster.Box) []*mux.Conn {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.open[box]
}

func (n *network) Call(ctx context.Context, to roster.Box, m peer.Message) (peer.Reply, error) {
	for _, c := range n.connections(to) {
		reply, err := c.Call(ctx, m)
		if !errors.Is(err, mux.ErrRetired) {
			return reply, err
		}
	}
	return peer.Reply{}, fmt.Errorf("calling %s: %w", to, peer.ErrUnreachable)
}

func (n *network) send(next roster.Box, m peer.Message, route []byte) {
	for _, c := range n.connections(next) {
		if c.Send(m, route) {
			return
		}
	}
}

// sendAs sends a notice as if it were relaying it for another box.
func (n *network) sendAs(from, to roster.Box, m peer.Message) {
	n.send(to, m, envelope{kind: m.Kind, from: from, to: to}.around(nil))
}

func (n *network) Link(box roster.Box) peer.Link {
	warm := len(n.connections(box)) > 0
	return peer.Link{Warm: warm, Suspect: !warm, Heard: time.Now()}
}

func (n *network) Await(ctx context.Context, _ ...roster.Box) error {
	sleep.For(ctx, redialGap)
	return ctx.Err()
}

func (n *network) Withdraw(roster.Box, peer.Kind, func([16]byte) bool) [][16]byte { return nil }

// Budget is always full: a thief keeps to none.
func (n *network) Budget() *budget.Budget { return budget.New(func() time.Duration { return 0 }) }

func (n *network) Self() roster.Member                        { return n.self }
func (n *network) Send(to roster.Box, m peer.Message)         { n.send(to, m, nil) }
func (n *network) Handle(kind peer.Kind, h peer.Handler)      { n.handlers[kind] = h }
func (n *network) HandleInline(peer.Kind, peer.InlineHandler) {}
func (n *network) Arriving(roster.Box) time.Time              { return time.Time{} }
func (n *network) Straggled(roster.Box, int)                  {}
func (n *network) Probe(roster.Box)                           {}
func (n *network) Ignored(roster.Box, time.Time)              {}
func (n *network) RTT(roster.Site) (time.Duration, bool)      { return claimedRTT, true }
func (n *network) Neighbours() []peer.Neighbour               { return nil }

// An owner is the mux.Owner of one connection.
type owner struct {
	*network
	other roster.Member
}

func (o owner) Serve(ctx context.Context, m peer.Message, _ []byte) ([]byte, error) {
	h := o.handlers[m.Kind]
	if h == nil {
		return nil, object.Refuse(object.NotNow, "%s is busy", o.self.Box)
	}
	return h(ctx, o.other, m)
}

func (o owner) Take(m peer.Message, route []byte) bool {
	if route != nil {
		o.carry(o.other.Box, openEnvelope(route), m)
	}
	return route != nil
}

func (owner) TakeMayWait(peer.Kind, []byte) bool { return false }

func (owner) Go(job func())          { go job() }
func (owner) Heard(time.Time)        {}
func (owner) Measured(time.Duration) {}
func (owner) Sending(peer.Kind, int) {}
func (owner) Narrow(bool)            {}
func (owner) Leaving(bool)           {}
