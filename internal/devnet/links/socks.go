package links

import (
	"encoding/binary"
	"net"
	"net/netip"
	"strconv"

	"golang.org/x/sys/unix"
)

// The part of SOCKS5 (RFC 1928) that a dialler needs: CONNECT, with no authentication.
// It is spoken on the dialler's own machine, so it costs no simulated time.
const (
	socksVersion = 5
	socksNoAuth  = 0
	socksConnect = 1

	socksIPv4 = 1
	socksName = 3
	socksIPv6 = 4

	socksGranted    = 0
	socksNotAllowed = 2
	socksRefused    = 5
)

// negotiate reads what has come of the client's two messages, and no byte beyond them.
func (c *conn) negotiate() {
	for c.state < calling {
		missing := socksLength(c.state, c.heard) - len(c.heard)
		if missing == 0 {
			c.understand()
			continue
		}
		more := make([]byte, missing)
		n, err := readNow(c.near.fd, more)
		if err == unix.EAGAIN {
			return
		}
		if err != nil || n == 0 {
			c.close()
			return
		}
		c.heard = append(c.heard, more[:n]...)
	}
}

func (c *conn) understand() {
	message := c.heard
	c.heard = nil
	switch {
	case message[0] != socksVersion:
		c.abort()
	case c.state == greeting:
		writeNow(c.near.fd, []byte{socksVersion, socksNoAuth})
		c.state = requesting
	default:
		if to, ok := c.shard.book[socksAddress(message)]; ok && message[1] == socksConnect {
			c.call(to)
		} else {
			c.refuse(socksNotAllowed)
		}
	}
}

// answer tells a SOCKS client how its request went. If it has gone, the next read says so.
func (c *conn) answer(code byte) {
	if c.ingress.SOCKS {
		writeNow(c.near.fd, []byte{socksVersion, code, 0, socksIPv4, 0, 0, 0, 0, 0, 0})
	}
}

func (c *conn) refuse(code byte) {
	if !c.ingress.SOCKS {
		c.abort()
		return
	}
	c.answer(code)
	c.close()
}

// socksLength is the length of the message that begins with heard, as far as that shows.
func socksLength(state connState, heard []byte) int {
	const (
		greetingHead = 2
		requestHead  = 4
		port         = 2
	)
	switch {
	case state == greeting && len(heard) < greetingHead:
		return greetingHead
	case state == greeting:
		return greetingHead + int(heard[1])
	case len(heard) <= requestHead:
		return requestHead + 1
	case heard[3] == socksName:
		return requestHead + 1 + int(heard[4]) + port
	case heard[3] == socksIPv6:
		return requestHead + net.IPv6len + port
	default:
		return requestHead + net.IPv4len + port
	}
}

// socksAddress gives a whole request's destination as host:port.
func socksAddress(request []byte) string {
	where := request[4 : len(request)-2]
	port := binary.BigEndian.Uint16(request[len(request)-2:])
	if request[3] == socksName {
		return net.JoinHostPort(string(where[1:]), strconv.Itoa(int(port)))
	}
	ip, _ := netip.AddrFromSlice(where)
	return netip.AddrPortFrom(ip, port).String()
}
