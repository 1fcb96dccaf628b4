package express

import (
	"encoding/binary"
	"errors"
	"net"
	"sync"
)

// As much of HTTP/2 as it takes to see a stream open.
const (
	preface           = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	frameHeadBytes    = 9
	headersFrame      = 1
	continuationFrame = 9
	streamIDMask      = 1<<31 - 1
)

const (
	// unclaimedBytes is about the most that net/http makes of a stream that opens with a few bytes: a goroutine, buffers,
	// and a header of many short lines.
	unclaimedBytes = 80 << 10
	// packedCost is about the most that it makes of each further byte. It gives each name in a Trailer line a place in a map.
	packedCost = 32
)

var errNoPreface = errors.New("the client chose HTTP/2, and speaks something else")

// A streamWatch is an HTTP/2 connection that charges each stream from the moment that it opens, until a handler takes its
// account over. On a starved box thousands may wait to reach one. Some never do, since net/http refuses a bad header
// itself, and then waits for the client to take the refusal.
//
// It hides TLS from net/http, which would otherwise read past it.
type streamWatch struct {
	net.Conn
	socket *Socket
	// What comes next is the rest of the preface, then skip bytes of a frame's body, and then the rest of head.
	preface    string
	skip       int
	head       []byte
	lastStream uint32
}

func watchStreams(secure *secureConn, s *Socket) *streamWatch {
	state := secure.ConnectionState()
	s.HiddenTLS = &state
	return &streamWatch{Conn: secure, socket: s, preface: preface, head: make([]byte, 0, frameHeadBytes)}
}

// NetConn is the connection underneath.
func (w *streamWatch) NetConn() net.Conn { return w.Conn }

func (w *streamWatch) Read(p []byte) (int, error) {
	n, err := w.Conn.Read(p)
	if refusal := w.follow(p[:n]); refusal != nil {
		return 0, refusal
	}
	return n, err
}

func (w *streamWatch) follow(read []byte) error {
	n := min(len(read), len(w.preface))
	if string(read[:n]) != w.preface[:n] {
		return errNoPreface
	}
	w.preface = w.preface[n:]
	read = read[n:]
	for len(read) > w.skip {
		read = read[w.skip:]
		w.skip = 0
		n := min(len(read), frameHeadBytes-len(w.head))
		w.head = append(w.head, read[:n]...)
		read = read[n:]
		if len(w.head) < frameHeadBytes {
			return nil
		}
		if err := w.beginFrame(); err != nil {
			return err
		}
	}
	w.skip -= len(read)
	return nil
}

func (w *streamWatch) beginFrame() error {
	w.skip = int(binary.BigEndian.Uint32(w.head) >> 8)
	stream := binary.BigEndian.Uint32(w.head[5:]) & streamIDMask
	kind := w.head[3]
	w.head = w.head[:0]
	if kind != headersFrame && kind != continuationFrame {
		return nil
	}
	opened := 0
	if kind == headersFrame && stream > w.lastStream {
		w.lastStream = stream
		w.socket.Slot.AwaitStream(w.socket.unclaimed.count())
		w.socket.openings.add(w.socket.Slot.Fence.Load())
		opened = 1
	}
	w.socket.Slot.Hold(w.socket.unclaimed.add(opened, min(w.skip, MaxHeaderBytes)))
	if w.socket.Slot.Kept.Err() != nil { // it has been evicted, and one record that TLS has in hand may open hundreds more
		return net.ErrClosed
	}
	return nil
}

// unclaimedStreams are those that have reached no handler.
type unclaimedStreams struct {
	mu      sync.Mutex
	streams int
	// packed is the most that their headers can have been, as they were sent. A handler can't tell which stream it has claimed.
	packed int
}

func (u *unclaimedStreams) count() int {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.streams
}

// add counts more streams or fewer, and more bytes of header. It returns the change in what they are charged.
// A stream may have been forgotten before it is claimed, if its connection has been idle since it opened.
func (u *unclaimedStreams) add(streams, packed int) (bytes int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	before := u.streams*unclaimedBytes + u.packed*packedCost
	u.streams = max(u.streams+streams, 0)
	u.packed = min(u.packed+packed, u.streams*MaxHeaderBytes)
	return u.streams*unclaimedBytes + u.packed*packedCost - before
}
