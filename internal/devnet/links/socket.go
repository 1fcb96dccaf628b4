package links

import (
	"errors"
	"net/netip"

	"golang.org/x/sys/unix"
)

const (
	// receiveBufferBytes keeps the kernel from hiding megabytes between a sender and its
	// link, so that a sender feels a full link soon. It is two of loopback's segments.
	receiveBufferBytes = 128 << 10
	listenBacklog      = 4096
)

// A listener takes connections at an ingress.
type listener struct {
	shard   *shard
	fd      int
	ingress ingress
}

func (s *shard) listen(e ingress) (addr string, err error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err != nil {
		return "", err
	}
	loopback := [4]byte{127, 0, 0, 1}
	at := &unix.SockaddrInet4{Addr: loopback}
	if e.From == outside {
		at = &unix.SockaddrInet4{Port: e.Port}
		err = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
	}
	err = errors.Join(err, prepare(fd), unix.Bind(fd, at), unix.Listen(fd, listenBacklog))
	var bound unix.Sockaddr
	if err == nil {
		bound, err = unix.Getsockname(fd)
	}
	if err == nil {
		err = s.watch(fd, &listener{shard: s, fd: fd, ingress: e})
	}
	if err != nil {
		unix.Close(fd)
		return "", err
	}
	return netip.AddrPortFrom(netip.AddrFrom4(loopback), uint16(bound.(*unix.SockaddrInet4).Port)).String(), nil
}

func (l *listener) notice(readiness) {
	for {
		fd, _, err := unix.Accept(l.fd)
		switch err {
		case nil:
			if prepare(fd) != nil { // it was reset already
				unix.Close(fd)
				continue
			}
			l.shard.adopt(fd, &l.ingress)
		case unix.EINTR, unix.ECONNABORTED:
		case unix.EAGAIN:
			return
		default:
			l.shard.trouble("accepting", err)
			return
		}
	}
}

// dialSocket begins a connection. The socket becomes ready when connectError has the outcome.
func dialSocket(to netip.AddrPort) (int, error) {
	family := unix.AF_INET6
	addr := unix.Sockaddr(&unix.SockaddrInet6{Addr: to.Addr().As16(), Port: int(to.Port())})
	if to.Addr().Is4() {
		family = unix.AF_INET
		addr = &unix.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())}
	}
	fd, err := unix.Socket(family, unix.SOCK_STREAM, 0)
	if err != nil {
		return noSocket, err
	}
	err = prepare(fd)
	if err == nil {
		err = unix.Connect(fd, addr)
	}
	if err != nil && err != unix.EINPROGRESS {
		unix.Close(fd)
		return noSocket, err
	}
	return fd, nil
}

func connectError(fd int) error {
	code, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR)
	if err == nil && code != 0 {
		return unix.Errno(code)
	}
	return err
}

func prepare(fd int) error {
	return errors.Join(
		unix.SetNonblock(fd, true),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBufferBytes),
	)
}
