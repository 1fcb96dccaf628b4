package h3

import (
	"net"
	"sync"

	"harborline.example/tidewater/internal/sys/socket"
)

// A helloRepeater sends the box's hello twice. A client that lacks any of it can neither read nor acknowledge the rest, and
// quic-go then waits a fixed 200 ms. On a link that loses 1%, that was the p99 of a returning rider's read: journal/http3.md.
type helloRepeater struct {
	*socket.Datagrams
	// proven has the netip.AddrPort of each handshake that came with a good token. To any other, a box may send only thrice what it has had.
	proven sync.Map
}

// expect notes a handshake from an address that is proven, until forget is called.
func (h *helloRepeater) expect(client net.Addr) (forget func()) {
	address := client.(*net.UDPAddr).AddrPort()
	h.proven.Store(address, nil)
	return sync.OnceFunc(func() { h.proven.Delete(address) })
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
