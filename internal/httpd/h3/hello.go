package h3

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync"

	"harborline.example/tidewater/internal/sys/socket"
)

// A helloRepeater sends the box's hello twice. A client that lacks any of it can neither read nor acknowledge the rest, and
// quic-go then waits a fixed 200 ms. On a link that loses 1%, that was the p99 of a returning rider's read: journal/http3.md.
type helloRepeater struct {
	*socket.Datagrams
	// proven has the netip.AddrPort of each handshake whose ticket was given at the same address. To any other, a box may send only thrice what it has had.
	proven sync.Map
}

// watchTickets gives a handshake a Config whose tickets have the client's address, and which proves that if the client's own has it.
// QUIC's tokens would do too, but Chromium drops one that comes before its ticket, as half of quic-go's do.
func (h *helloRepeater) watchTickets(usual *tls.Config, hello *tls.ClientHelloInfo) *tls.Config {
	client := hello.Conn.RemoteAddr().(*net.UDPAddr).AddrPort()
	mark := client.Addr().Unmap().AppendTo([]byte("tidewater address "))
	handshake := hello.Context()
	own := usual.Clone()
	own.WrapSession = func(conn tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		session.Extra = append(session.Extra, mark)
		return usual.WrapSession(conn, session)
	}
	own.UnwrapSession = func(ticket []byte, conn tls.ConnectionState) (*tls.SessionState, error) {
		session, err := usual.UnwrapSession(ticket, conn)
		if session != nil && slices.ContainsFunc(session.Extra, func(extra []byte) bool { return bytes.Equal(extra, mark) }) {
			h.proven.Store(client, nil)
			context.AfterFunc(handshake, func() { h.proven.Delete(client) })
		}
		return session, err
	}
	return own
}

// WriteMsgUDP is how quic-go sends.
func (h *helloRepeater) WriteMsgUDP(datagram, control []byte, to *net.UDPAddr) (n, controlBytes int, err error) {
	if beginsWithHello(datagram) {
		if _, isProven := h.proven.Load(to.AddrPort()); isProven {
			_, _, _ = h.Datagrams.WriteMsgUDP(datagram, control, to) // the second would fail too
		}
	}
	return h.Datagrams.WriteMsgUDP(datagram, control, to)
}

// beginsWithHello knows an Initial packet that is more than an acknowledgement, since those are padded (RFC 9000, sections 14.1 and 17.2.2).
func beginsWithHello(datagram []byte) bool {
	const (
		kindMask    = 0xf0
		initialKind = 0xc0
		paddedBytes = 1200
	)
	return len(datagram) >= paddedBytes && datagram[0]&kindMask == initialKind
}
