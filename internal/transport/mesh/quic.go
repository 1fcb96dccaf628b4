package mesh

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"time"

	"github.com/quic-go/quic-go"

	"harborline.example/tidewater/internal/transport/identity"
	"harborline.example/tidewater/internal/transport/peer"
)

// QUIC is the rival of lanes. With Config.QUIC set, a box that finds its TCP connection narrow opens one QUIC
// connection instead, and gives each message a stream. TCP stays for those who can't be reached by UDP.

const quicWindowBytes = 16 << 20

func quicConfig() *quic.Config {
	return &quic.Config{
		MaxIdleTimeout: 30 * time.Second, KeepAlivePeriod: 15 * time.Second, MaxIncomingUniStreams: 4096,
		InitialConnectionReceiveWindow: quicWindowBytes, MaxConnectionReceiveWindow: quicWindowBytes,
	}
}

func (m *Mesh) quicTLS() *tls.Config {
	config := m.baseConfig()
	config.NextProtos, config.SessionTicketsDisabled = []string{laneProtocol}, false
	config.VerifyConnection = func(state tls.ConnectionState) error {
		_, err := m.identify(state)
		return err
	}
	return config
}

func (c *connection) runQUIC() {
	m := c.mesh
	addr, err := net.ResolveUDPAddr("udp", m.address(c.peer.Box))
	if err != nil {
		return
	}
	conn, err := m.quic.Dial(m.life, addr, m.quicTLS(), quicConfig())
	if err != nil {
		return
	}
	defer conn.CloseWithError(0, "")
	if other, _ := identity.Describe(conn.ConnectionState().TLS.PeerCertificates[0]); other.Box != c.peer.Box {
		return
	}
	open := func(class peer.Class) (io.WriteCloser, error) {
		stream, err := conn.OpenUniStream()
		if err == nil {
			stream.SetPriority(int8(class), false)
		}
		return stream, err
	}
	first, err := open(peer.Urgent)
	if err != nil {
		return
	}
	_, _ = io.WriteString(first, c.id) // a failure ends conn
	first.Close()
	c.SendByStreams(open)
	select {
	case <-c.Done():
	case <-conn.Context().Done():
		c.Close(context.Cause(conn.Context()))
	}
}

func (m *Mesh) acceptQUIC() {
	defer m.quic.Close()
	listener, err := m.quic.Listen(m.quicTLS(), quicConfig())
	for err == nil {
		var conn *quic.Conn
		if conn, err = listener.Accept(m.life); err == nil {
			m.workers.Go(func() { m.receiveQUIC(conn) })
		}
	}
}

func (m *Mesh) receiveQUIC(conn *quic.Conn) {
	defer conn.CloseWithError(0, "")
	stream, err := conn.AcceptUniStream(m.life)
	if err != nil {
		return
	}
	id, _ := io.ReadAll(io.LimitReader(stream, idBytes+1))
	from, _ := identity.Describe(conn.ConnectionState().TLS.PeerCertificates[0])
	m.mu.Lock()
	connections := slices.Clone(m.linkLocked(from.Box).connections)
	m.mu.Unlock()
	i := slices.IndexFunc(connections, func(c *connection) bool { return c.id == string(id) })
	for i >= 0 {
		if stream, err = conn.AcceptUniStream(m.life); err != nil {
			return
		}
		go connections[i].ReceiveStream(stream)
	}
}
