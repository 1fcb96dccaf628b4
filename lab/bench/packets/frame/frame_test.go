package frame_test

import (
	"bytes"
	"encoding/binary"
	"testing"

	"harborline.example/tidewater/lab/bench/packets/frame"
	"harborline.example/tidewater/lab/bench/packets/frame/frametest"
)

func TestEachSliceIsAFrameOfItsOwnPackets(t *testing.T) {
	const segment = frametest.SegmentBytes
	whole := frametest.TCP(7, 4*segment+100)
	if whole.Packets() != 5 || whole.WireBytes() != 4*1500+140 {
		t.Fatalf("%d packets, %d bytes", whole.Packets(), whole.WireBytes())
	}
	for _, span := range [][2]int{{0, 1}, {1, 4}, {3, 5}, {4, 5}} {
		first := span[0]
		end := span[1]
		part, ok := frame.Parse(whole.Slice(nil, first, end).Bytes)
		if !ok || part.Packets() != end-first || frametest.Sequence(part) != 7+first*segment {
			t.Fatalf("%v: %v, %d packets from %d", span, ok, part.Packets(), frametest.Sequence(part))
		}
		if !bytes.HasPrefix(whole.Bytes[frametest.Payload+first*segment:], part.Bytes[frametest.Payload:]) {
			t.Errorf("%v has the wrong bytes", span)
		}
		if ends := part.Bytes[frametest.Transport+13] != 0; ends != (end == 5) {
			t.Errorf("%v: FIN and PSH belong on the last packet alone", span)
		}
		sum := 0
		for i := frametest.IP; i < frametest.Transport; i += 2 {
			sum += int(binary.BigEndian.Uint16(part.Bytes[i:]))
		}
		if sum%0xffff != 0 {
			t.Errorf("%v has a wrong IP checksum", span)
		}
	}
}

func TestAFrameThatWasCutShortIsRefused(t *testing.T) {
	whole := frametest.TCP(0, 3000).Bytes
	for n := range whole {
		if _, ok := frame.Parse(whole[:n]); ok {
			t.Fatalf("%d of %d bytes passed for a frame", n, len(whole))
		}
	}
}
