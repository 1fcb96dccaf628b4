// Package frametest makes frames as a kernel would, for tests.
package frametest

import (
	"encoding/binary"

	"harborline.example/tidewater/lab/bench/packets/frame"
)

// Where things are in a frame from TCP, and the payload that fills a packet of 1,500 bytes.
const (
	IP           = 24
	Transport    = 44
	Payload      = 64
	SegmentBytes = 1460
)

// TCP has so many bytes from a sequence number on, each the low byte of its own number. FIN and PSH are set.
func TCP(sequence, bytes int) frame.Frame {
	b := make([]byte, Payload+bytes)
	if bytes > SegmentBytes {
		b[1] = 1 // TCP over IPv4
		binary.NativeEndian.PutUint16(b[4:], SegmentBytes)
	}
	b[IP] = 0x45
	b[IP+9] = 6
	b[Transport+12] = 5 << 4
	b[Transport+13] = 0x09
	binary.BigEndian.PutUint16(b[IP+2:], uint16(len(b)-IP))
	binary.BigEndian.PutUint32(b[Transport+4:], uint32(sequence))
	for i := range bytes {
		b[Payload+i] = byte(sequence + i)
	}
	f, _ := frame.Parse(b)
	return f
}

// Sequence is the number of the first byte of such a frame.
func Sequence(f frame.Frame) int { return int(binary.BigEndian.Uint32(f.Bytes[Transport+4:])) }
