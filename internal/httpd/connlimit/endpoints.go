package connlimit

import (
	"net"
	"net/netip"
)

// ClientsAt lists the far ends of the TCP connections that came to one of the host's addresses.
func (c *Limiter) ClientsAt(address netip.Addr) (clients []netip.AddrPort) {
	for _, s := range c.all() {
		socket, hasSocket := s.conn.(net.Conn)
		if !hasSocket {
			continue
		}
		local, isTCP := socket.LocalAddr().(*net.TCPAddr)
		remote, _ := socket.RemoteAddr().(*net.TCPAddr)
		if isTCP && local.AddrPort().Addr().Unmap() == address {
			clients = append(clients, netip.AddrPortFrom(remote.AddrPort().Addr().Unmap().WithZone(""), remote.AddrPort().Port()))
		}
	}
	return clients
}
