package express

import (
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"time"
)

// As much of HTTP/2 as it takes to see a stream open.
const (
	preface           = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	frameHeadBytes    = 9
	headersFrame      = 1
	continuationFrame = 9
	endStreamFlag     = 1
	streamIDMask      = 1<<31 - 1
)

const (
	// unclaimedBytes is about the most that net/http makes of a stream that opens with a few bytes: a goroutine, buffers,
	// and a header of many short lines.
	unclaimedBytes = 80 << 10
	// packedCost is about the most that it makes of each further byte. It gives each name in a Trailer line a place in a map.
	packedCost = 32
	// claimPatience is how long a connection's streams may be held back, all together, for those before them. That stops all
	// its frames, and may be in vain: a stream that net/http refuses itself, or that is reset in its queue, reaches no handler.
	claimPatience = 250 * time.Millisecond
	// patienceRegainedIn is how long it takes to earn that again. So a connection waits for a twentieth of its time at most.
	patienceRegainedIn = 20 * claimPatience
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
	preface     string
	skip        int
	head        []byte
	lastStream  uint32
	lastHasBody bool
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
	hasBody := w.head[4]&endStreamFlag == 0
	w.head = w.head[:0]
	if kind != headersFrame && kind != continuationFrame {
		return nil
	}
	opened := 0
	if kind == headersFrame && stream > w.lastStream {
		w.lastStream = stream
		// A write is dated as it reaches its handler, and those start in any order. Among reads, or among deletions, none matters.
		if hasBody || w.lastHasBody {
			w.socket.unclaimed.awaitNone()
		}
		w.lastHasBody = hasBody
		w.socket.Slot.AwaitStream(w.socket.unclaimed.count())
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
	// none is closed when there next are none. It is made only if somebody waits for that.
	none chan struct{}
	// restedAt is when the connection will have all its patience again. Only its reader uses this.
	restedAt time.Time
}

// awaitNone returns once every stream has reached a handler, or the connection's patience is spent. Only the connection's reader calls it.
func (u *unclaimedStreams) awaitNone() {
	const restPerWait = patienceRegainedIn / claimPatience
	begun := time.Now()
	restOwed := max(u.restedAt.Sub(begun), 0)
	patience := claimPatience - restOwed/restPerWait
	u.mu.Lock()
	if u.streams == 0 || patience <= 0 {
		u.mu.Unlock()
		return
	}
	none := make(chan struct{})
	u.none = none
	u.mu.Unlock()
	select {
	case <-none:
	case <-time.After(patience):
	}
	u.restedAt = time.Now().Add(restOwed + time.Since(begun)*restPerWait)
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
	if u.streams == 0 && u.none != nil {
		close(u.none)
		u.none = nil
	}
	u.packed = min(u.packed+packed, u.streams*MaxHeaderBytes)
	return u.streams*unclaimedBytes + u.packed*packedCost - before
}
