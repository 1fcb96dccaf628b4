package server

import (
	"fmt"
	"net"
	"syscall"
)

// tryPort shows that an address can be listened on, and chooses its port if that is zero.
// It only binds: to listen even for an instant would accept some client, and then reset it.
func tryPort(addr string) (*net.TCPAddr, error) {
	at, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil {
		return nil, err
	}
	family, wanted := socketAddress(at)
	socket, err := syscall.Socket(family, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, fmt.Errorf("open a socket for %s: %w", addr, err)
	}
	defer syscall.Close(socket)
	err = syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	if err == nil {
		err = syscall.Bind(socket, wanted)
	}
	if err != nil {
		return nil, fmt.Errorf("listen tcp %s: bind: %w", addr, err)
	}
	bound, err := syscall.Getsockname(socket)
	switch bound := bound.(type) {
	case *syscall.SockaddrInet4:
		at.Port = bound.Port
	case *syscall.SockaddrInet6:
		at.Port = bound.Port
	}
	if at.IP == nil {
		at.IP = net.IPv6unspecified // as a listener would say
	}
	return at, err
}

func socketAddress(at *net.TCPAddr) (family int, _ syscall.Sockaddr) {
	if at.IP == nil || at.IP.To4() != nil {
		address := &syscall.SockaddrInet4{Port: at.Port}
		copy(address.Addr[:], at.IP.To4())
		return syscall.AF_INET, address
	}
	address := &syscall.SockaddrInet6{Port: at.Port, Addr: [net.IPv6len]byte(at.IP)}
	if link, err := net.InterfaceByName(at.Zone); err == nil {
		address.ZoneId = uint32(link.Index)
	}
	return syscall.AF_INET6, address
}
