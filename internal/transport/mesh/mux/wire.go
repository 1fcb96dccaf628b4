package mux

import (
	"bufio"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/sys/socket"
	"harborline.example/tidewater/internal/transport/liveness"
)

const (
	// recordBytes is the most plaintext in a TLS record.
	recordBytes = 16 << 10
	// batchBytes is where a write stops taking more frames.
	batchBytes = 32 << 10
	// farRTT is the least round trip at which a path is dealt with window by window. Below it, timers are too coarse,
	// a lost packet is soon made good, and the other end may be a proxy. Then a write simply waits for the socket.
	farRTT = 4 * time.Millisecond
)

// A batch is the buffers for one write. They are pooled, so an idle connection has none.
type batch struct {
	pieces []piece
	shares []share
	plain  *bufio.Writer // above TLS: packs small frames into one record
	sealed []byte        // below TLS: gathers records into one system call
}

var batches = sync.Pool{New: func() any {
	return &batch{plain: bufio.NewWriterSize(nil, recordBytes), sealed: make([]byte, 0, batchBytes+pieceBytes+1<<10)}
}}

// TCP is what a Wire asks of the kernel. See socket.Conn.
type TCP interface {
	AskForBBR() socket.Settings
	LimitUnsent(bytes int)
	BreakAfter(time.Duration)
	Window() socket.Window
	Expect(bytes int)
	KeepWritesApart(bool)
	SinceData() time.Duration
}

// A Wire lies between TLS and the socket. crypto/tls writes each record
// by itself, which would make five system calls of a chunk; a Wire makes one.
type Wire struct {
	net.Conn
	// Settings are zero unless the path is far, and until New.
	Settings socket.Settings

	tcp TCP
	far bool // it is written window by window
	// active is set by any bytes at all, so that a slow link is not taken for a dead one. A Conn's lanes share it.
	active *atomic.Bool

	// Only the reader uses these two.
	awaited int // bytes of the current frame that TLS has yet to give
	record  record
	// waitingForMany is set while the reader waits for more than a few packets, and so doesn't see them come.
	waitingForMany atomic.Bool
	// midway is set while it waits for the rest of a record or a frame, and readAt is when it last got any bytes.
	midway atomic.Bool
	readAt liveness.Instant

	mu    sync.Mutex // TLS's reading side also writes, to send alerts
	batch *batch     // nil unless corked
}

// NewWire wraps a socket. Run TLS over the result, and give both to New.
func NewWire(conn net.Conn) *Wire {
	w := &Wire{Conn: socket.Cheapen(conn), active: new(atomic.Bool)}
	w.tcp, _ = w.Conn.(TCP)
	return w
}

// tune follows the handshake, by when the kernel has timed the path even if a packet was lost.
func (w *Wire) tune() {
	if w.tcp == nil {
		return
	}
	if w.tcp.Window().MinRTT >= farRTT {
		w.Settings = w.tcp.AskForBBR()
		w.far = true
	}
	if !w.far {
		w.tcp.LimitUnsent(recordBytes) // so that the backlog stays in the queue, where urgent frames can pass it
	}
}

func (w *Wire) Read(p []byte) (int, error) {
	if w.tcp != nil {
		// TLS reads only when all that it holds is part of one record. A chunk is 45 packets, and each would be a wake-up.
		sure := max(w.record.left, w.awaited-w.record.got)
		if sure < leastPieceBytes {
			sure = 0
		}
		w.tcp.Expect(sure)
		w.waitingForMany.Store(sure > 0)
	}
	w.midway.Store(w.record.got > 0 || w.awaited > 0)
	n, err := w.Conn.Read(p)
	w.midway.Store(false)
	if n > 0 {
		w.readAt.Store(time.Now())
		w.active.Store(true)
		w.record.follow(p[:n])
	}
	return n, err
}

// activeLately reports whether bytes have come since it was last called, which is about once a second or more.
func (w *Wire) activeLately() bool {
	return w.active.Swap(false) || w.waitingForMany.Load() && w.tcp.SinceData() < time.Second
}

// lastBytes is when bytes last came, whether or not the reader has been woken for them.
func (w *Wire) lastBytes() time.Time {
	if w.waitingForMany.Load() {
		return time.Now().Add(-w.tcp.SinceData())
	}
	return w.readAt.Load()
}

// A record follows the TLS record that is arriving: a header of five bytes, whose last two say how many follow.
type record struct{ got, left, length int }

func (r *record) follow(p []byte) {
	const headerBytes = 5
	for len(p) > 0 {
		n := 1
		if r.got < headerBytes {
			r.length = (r.length<<8 | int(p[0])) & 0xffff
		} else {
			n = min(r.left, len(p))
		}
		r.got += n
		p = p[n:]
		if r.got >= headerBytes {
			r.left = headerBytes + r.length - r.got
			if r.left == 0 {
				*r = record{}
			}
		}
	}
}

func (w *Wire) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	b := w.batch
	if b == nil {
		return w.Conn.Write(p)
	}
	if len(b.sealed)+len(p) > cap(b.sealed) {
		if err := w.flushLocked(); err != nil {
			return 0, err
		}
	}
	b.sealed = append(b.sealed, p...)
	return len(p), nil
}

// cork gathers writes in b until uncork.
func (w *Wire) cork(b *batch) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.batch = b
}

func (w *Wire) uncork() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	err := w.flushLocked()
	w.batch = nil
	return err
}

func (w *Wire) flushLocked() (err error) {
	if b := w.batch; len(b.sealed) > 0 {
		_, err = w.Conn.Write(b.sealed)
		b.sealed = b.sealed[:0]
	}
	return err
}
