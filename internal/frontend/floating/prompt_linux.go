package floating

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// promptTime bounds one round, whose packets may queue for riders who have left.
const promptTime = time.Second

// Prompt implements Link. It sends each rider an acknowledgement that is out of its window. The rider must answer that
// with its true sequence numbers (RFC 9293, section 3.10.7.4), and the address's new holder, which has no such connection, then resets it.
func (ThisHost) Prompt(c Connections) error {
	network := "ip6:tcp"
	if c.At.Addr().Is4() {
		network = "ip4:tcp"
	}
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		controlErr := raw.Control(func(fd uintptr) { err = prepare(int(fd), c.At.Addr()) })
		return errors.Join(controlErr, err)
	}}
	conn, err := config.ListenPacket(context.Background(), network, c.At.Addr().String())
	if err != nil {
		return fmt.Errorf("open a raw socket: %w", err)
	}
	defer conn.Close()
	_ = conn.SetWriteDeadline(time.Now().Add(promptTime)) // it fails only if closed
	for _, rider := range c.Riders {
		if rider.Addr().BitLen() == c.At.Addr().BitLen() && rider.Addr().IsGlobalUnicast() {
			_, _ = conn.WriteTo(acknowledgement(c.At, rider), &net.IPAddr{IP: rider.Addr().AsSlice()}) // a rider may be out of reach
		}
	}
	return nil
}

// prepare lets a socket send from an address that this host may just have given up.
func prepare(fd int, from netip.Addr) error {
	// A packet for a rider who has left waits seconds for ARP, and must not hold up the rest. The kernel counts under 1 KB for each.
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, maxListed<<10) // a container may not
	if from.Is4() {
		return unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_TRANSPARENT, 1)
	}
	return errors.Join(unix.SetsockoptInt(fd, unix.SOL_IPV6, unix.IPV6_TRANSPARENT, 1), unix.SetsockoptInt(fd, unix.SOL_IPV6, unix.IPV6_FREEBIND, 1))
}

// acknowledgement is a TCP header with that flag alone, and zero for both of its numbers.
func acknowledgement(from, to netip.AddrPort) []byte {
	const (
		headerBytes  = 20
		flagsAt      = 12
		lengthAndACK = headerBytes/4<<12 | 0x10
		windowAt     = 14
		checksumAt   = 16
	)
	header := make([]byte, headerBytes)
	binary.BigEndian.PutUint16(header, from.Port())
	binary.BigEndian.PutUint16(header[2:], to.Port())
	binary.BigEndian.PutUint16(header[flagsAt:], lengthAndACK)
	binary.BigEndian.PutUint16(header[windowAt:], math.MaxUint16)
	sum := uint32(unix.IPPROTO_TCP + headerBytes)
	for pair := range slices.Chunk(slices.Concat(from.Addr().AsSlice(), to.Addr().AsSlice(), header), 2) {
		sum += uint32(binary.BigEndian.Uint16(pair))
	}
	for sum > math.MaxUint16 {
		sum = sum>>16 + sum&math.MaxUint16
	}
	binary.BigEndian.PutUint16(header[checksumAt:], ^uint16(sum))
	return header
}
