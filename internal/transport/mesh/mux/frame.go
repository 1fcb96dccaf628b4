package mux

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer"
)

// A frame begins with one byte: its type in the low four bits, its class in the next two, and partFlag.
// The numbers that follow are uvarints.
//
//	request   id, kind, length, body
//	notice    kind, length, body
//	tagged    kind, length, 16 bytes of tag, route's length, route, body
//	reply     id, microseconds in the handler, length, body
//	refusal   id, microseconds in the handler, length, body
//	cancel    id
//	ping, pong, goodbye, crowded, pad
//
// With partFlag, the frame has only a piece of the body, and before it the message's serial number, the piece's offset
// and its size. Each piece repeats the header, so pieces may come by any lane and in any order.
type frameType uint8

const (
	typeRequest frameType = iota + 1
	typeNotice
	typeReply
	typeRefusal
	typeCancel
	typePing
	typePong
	typeGoodbye // the sender has no calls outstanding, and will start none
	typeCrowded // a goodbye that also asks not to be dialled again without need
	typeTagged  // a notice with a tag or a route
	typePad     // means nothing
)

const (
	partFlag = 0x80
	classes  = int(peer.Background) + 1
	// pieceBytes is the most that an urgent frame waits behind. A chunk and its envelope go in one piece.
	pieceBytes = object.ChunkBytes + 4<<10
	// maxDetailBytes bounds a refusal's text, which may end up in a log or in front of a client.
	maxDetailBytes = 2 << 10
	// maxRouteBytes holds two boxes' names.
	maxRouteBytes = 1 << 10
	// maxHandlingMicros, a day, keeps a hostile figure from overflowing a Duration.
	maxHandlingMicros = 24 * 3600 * 1e6
)

var errProtocol = errors.New("the other box broke the protocol")

type header struct {
	typ      frameType
	class    peer.Class
	kind     peer.Kind
	id       uint64
	handling time.Duration
	length   int
	tag      [16]byte
	route    []byte
	// The frame has size bytes of the body, from offset.
	serial       uint64
	offset, size int
}

func (t frameType) isAnswer() bool { return t == typeReply || t == typeRefusal }
func (t frameType) hasID() bool    { return t == typeRequest || t == typeCancel || t.isAnswer() }
func (t frameType) hasKind() bool  { return t == typeRequest || t == typeNotice || t == typeTagged }
func (t frameType) hasBody() bool  { return t.hasKind() || t.isAnswer() }

// A piece is a frame that is ready to write.
type piece struct {
	header
	bytes []byte
}

func (p piece) appendHeader(b []byte) []byte {
	first := len(b)
	b = p.append(b)
	if p.size < p.length {
		b[first] |= partFlag
		b = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, p.serial), uint64(p.offset)), uint64(p.size))
	}
	return b
}

func (h header) append(b []byte) []byte {
	b = append(b, byte(h.typ)|byte(h.class)<<4)
	if h.typ.hasID() {
		b = binary.AppendUvarint(b, h.id)
	}
	if h.typ.hasKind() {
		b = binary.AppendUvarint(b, uint64(h.kind))
	}
	if h.typ.isAnswer() {
		b = binary.AppendUvarint(b, uint64(min(h.handling.Microseconds(), maxHandlingMicros)))
	}
	if h.typ.hasBody() {
		b = binary.AppendUvarint(b, uint64(h.length))
	}
	if h.typ == typeTagged {
		b = append(binary.AppendUvarint(append(b, h.tag[:]...), uint64(len(h.route))), h.route...)
	}
	return b
}

func readHeader(r *bufio.Reader) (header, error) {
	first, err := r.ReadByte()
	if err != nil {
		return header{}, err
	}
	h := header{typ: frameType(first & 0xf), class: peer.Class(first &^ partFlag >> 4)}
	if h.typ < typeRequest || h.typ > typePad || int(h.class) >= classes {
		return h, fmt.Errorf("%w: a frame begins with %#x", errProtocol, first)
	}
	field := func(present bool, limit uint64) (n uint64) {
		if present && err == nil {
			n, err = binary.ReadUvarint(r)
			if err == nil && n > limit {
				err = fmt.Errorf("%w: a frame has %d where the limit is %d", errProtocol, n, limit)
			}
		}
		return n
	}
	h.id = field(h.typ.hasID(), 1<<64-1)
	h.kind = peer.Kind(field(h.typ.hasKind(), 255))
	h.handling = time.Duration(field(h.typ.isAnswer(), maxHandlingMicros)) * time.Microsecond
	h.length = int(field(h.typ.hasBody(), peer.MaxBodyBytes))
	if h.typ == typeTagged && err == nil {
		var tag []byte
		tag, err = r.Peek(len(h.tag))
		_, _ = r.Discard(copy(h.tag[:], tag)) // they have been buffered
		if n := field(true, maxRouteBytes); n > 0 && err == nil {
			h.route = make([]byte, n)
			_, err = io.ReadFull(r, h.route)
		}
	}
	h.size = h.length
	if first&partFlag != 0 {
		h.serial = field(true, 1<<64-1)
		h.offset = int(field(true, uint64(h.length)))
		h.size = int(field(true, uint64(h.length-h.offset)))
	}
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	return h, err
}

// A refusal's body is its reason, its version and then its detail.
func encodeRefusal(r *object.Refusal) []byte {
	b := binary.AppendUvarint([]byte{byte(r.Reason)}, uint64(r.Version))
	return append(b, r.Detail[:min(len(r.Detail), maxDetailBytes)]...)
}

func decodeRefusal(b []byte) *object.Refusal {
	if len(b) > 0 && b[0] != 0 {
		if version, n := binary.Uvarint(b[1:]); n > 0 {
			detail := b[1+n:]
			return &object.Refusal{Reason: object.Reason(b[0]), Version: object.Version(version), Detail: string(detail[:min(len(detail), maxDetailBytes)])}
		}
	}
	return &object.Refusal{Reason: object.NotNow, Detail: "the other box's refusal could not be read"}
}
