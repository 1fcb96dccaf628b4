package express

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
)

// As much of HTTP/2 as it takes to see a stream open.
const (
	preface        = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	frameHeadBytes = 9
	headersFrame   = 1
	streamIDMask   = 1<<31 - 1
)

// unclaimedBytes is about the most that net/http makes of one stream: a goroutine, buffers, and a header of many short lines.
const unclaimedBytes = 80 << 10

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

func watchStreams(secure *tls.Conn, s *Socket) *streamWatch {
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
	opens := w.head[3] == headersFrame && stream > w.lastStream
	w.head = w.head[:0]
	if !opens {
		return nil
	}
	w.lastStream = stream
	return w.socket.openStream()
}

// openStream fails if the connection has been evicted, since one record that TLS has in hand may open hundreds more.
func (s *Socket) openStream() error {
	s.Slot.AwaitStream(int(s.unclaimed.Load()))
	s.unclaimed.Add(1)
	s.Slot.Hold(unclaimedBytes)
	if s.Slot.Kept.Err() != nil {
		return net.ErrClosed
	}
	return nil
}

// claimStream stops charging for one stream, unless the connection has been idle since it opened.
func (s *Socket) claimStream() {
	for n := s.unclaimed.Load(); n > 0; n = s.unclaimed.Load() {
		if s.unclaimed.CompareAndSwap(n, n-1) {
			s.Slot.Hold(-unclaimedBytes)
			return
		}
	}
}
