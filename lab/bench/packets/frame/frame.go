// Package frame reads and divides the frames that a Linux packet socket exchanges: a virtio-net
// header, an Ethernet header and an IPv4 datagram.
//
// The kernel hands a network card up to 64 KB at once, for the card to cut into packets (segmentation
// offload). Leaving that uncut saves most of the cost of carrying it, so a Frame stands for a run of
// packets, and is cut only where they must fare differently.
package frame

import (
	"encoding/binary"
	"net/netip"
)

// Offsets in a frame.
const (
	offloadType = 1 // in the virtio-net header
	offloadSize = 4 // likewise
	ethernet    = 10
	ip          = ethernet + 14
)

const (
	// MaxBytes is the length of the longest frame.
	MaxBytes = ip + 1<<16

	protocolTCP = 6
	protocolUDP = 17
	// These are the lengths of headers.
	leastIP  = 20
	leastTCP = 20
	allUDP   = 8

	flagFIN = 0x01
	flagPSH = 0x08
	flagCWR = 0x80
)

// A Frame is one or more IP packets of one connection, all of one size but the last.
type Frame struct {
	Bytes []byte
	// transport and payload are offsets. segment is the payload of a full packet.
	transport, payload, segment int
}

// Parse reports false for anything but a whole IPv4 frame.
func Parse(b []byte) (Frame, bool) {
	if len(b) < ip+leastIP || b[ip]>>4 != 4 || int(binary.BigEndian.Uint16(b[ip+2:])) != len(b)-ip {
		return Frame{}, false
	}
	f := Frame{Bytes: b, transport: ip + 4*int(b[ip]&0xf), segment: int(binary.NativeEndian.Uint16(b[offloadSize:]))}
	switch {
	case b[offloadType] == 0:
		f.payload = ip
		f.segment = len(b) - ip
	case b[ip+9] == protocolTCP && len(b) >= f.transport+leastTCP:
		f.payload = f.transport + 4*int(b[f.transport+12]>>4)
	case b[ip+9] == protocolUDP:
		f.payload = f.transport + allUDP
	}
	return f, f.segment > 0 && f.payload > 0 && f.payload < len(b)
}

// To is the destination's address.
func (f Frame) To() netip.Addr { return netip.AddrFrom4([4]byte(f.Bytes[ip+16:])) }

// Ports are those of TCP or UDP. They are zero for any other protocol.
func (f Frame) Ports() (from, to uint16) {
	protocol := f.Bytes[ip+9]
	if protocol != protocolTCP && protocol != protocolUDP || len(f.Bytes) < f.transport+allUDP {
		return 0, 0
	}
	return binary.BigEndian.Uint16(f.Bytes[f.transport:]), binary.BigEndian.Uint16(f.Bytes[f.transport+2:])
}

// Packets is how many the frame would be on a wire.
func (f Frame) Packets() int { return (len(f.Bytes) - f.payload + f.segment - 1) / f.segment }

// PacketBytes is the length of the first packet, from its IP header on.
func (f Frame) PacketBytes() int { return min(f.payload+f.segment, len(f.Bytes)) - ip }

// WireBytes is the length of all the packets, each with its headers.
func (f Frame) WireBytes() int { return len(f.Bytes) - f.payload + f.Packets()*(f.payload-ip) }

// SliceBytes is enough room for a Slice of so many packets.
func (f Frame) SliceBytes(packets int) int { return min(len(f.Bytes), f.payload+packets*f.segment) }

// Address sets the Ethernet addresses.
func (f Frame) Address(from, to [6]byte) {
	copy(f.Bytes[ethernet:], to[:])
	copy(f.Bytes[ethernet+6:], from[:])
}

// Slice makes in room a frame of the packets from first up to end. Room may be the frame's own bytes.
// The transport's checksum is left alone: it is marked as offloaded, so the receiver doesn't look at it.
func (f Frame) Slice(room []byte, first, end int) Frame {
	from := f.payload + first*f.segment
	to := min(len(f.Bytes), f.payload+end*f.segment)
	b := append(append(room[:0], f.Bytes[:f.payload]...), f.Bytes[from:to]...)
	part := Frame{Bytes: b, transport: f.transport, payload: f.payload, segment: f.segment}
	if len(b) == len(f.Bytes) {
		return part
	}
	if end-first == 1 {
		b[offloadType] = 0
		b[offloadSize] = 0
		b[offloadSize+1] = 0
	}
	network := b[ip:f.transport]
	transport := b[f.transport:]
	binary.BigEndian.PutUint16(network[2:], uint16(len(b)-ip))
	binary.BigEndian.PutUint16(network[4:], binary.BigEndian.Uint16(network[4:])+uint16(first)) // the id
	binary.BigEndian.PutUint16(network[10:], 0)
	binary.BigEndian.PutUint16(network[10:], checksum(network))
	if network[9] == protocolUDP {
		binary.BigEndian.PutUint16(transport[4:], uint16(len(transport)))
		return part
	}
	binary.BigEndian.PutUint32(transport[4:], binary.BigEndian.Uint32(transport[4:])+uint32(from-f.payload)) // the sequence number
	if first > 0 {
		transport[13] &^= flagCWR
	}
	if to < len(f.Bytes) {
		transport[13] &^= flagFIN | flagPSH
	}
	return part
}

// checksum is RFC 1071's.
func checksum(header []byte) uint16 {
	var sum uint32
	for i := 0; i < len(header); i += 2 {
		sum += uint32(binary.BigEndian.Uint16(header[i:]))
	}
	sum = sum&0xffff + sum>>16
	return ^uint16(sum + sum>>16)
}
