package mux

import (
	"bufio"
	"net"
	"sync"
	"sync/atomic"

	"harborline.example/tidewater/internal/sys/socket"
)

const (
	// recordBytes is the most plaintext in a TLS record.
	recordBytes = 16 << 10
	// batchBytes is where a write stops taking more frames. With one more piece it must fit a batch's buffer.
	batchBytes = 32 << 10
)

// A batch is the buffers for one write. They are pooled, so an idle connection has none.
type batch struct {
	plain  *bufio.Writer // above TLS: packs small frames into one record
	sealed []byte        // below TLS: gathers records into one system call
}

var batches = sync.Pool{New: func() any {
	return &batch{plain: bufio.NewWriterSize(nil, recordBytes), sealed: make([]byte, 0, batchBytes+pieceBytes+1<<10)}
}}

// A Wire lies between TLS and the socket. crypto/tls writes each record
// by itself, which would make five system calls of a chunk; a Wire makes one.
type Wire struct {
	net.Conn
	// stirred is set by any bytes at all, so that a slow link is not taken for a dead one.
	stirred atomic.Bool

	mu    sync.Mutex // TLS's reading side also writes, to send alerts
	batch *batch     // nil unless corked
}

// NewWire wraps a socket. Run TLS over the result, and give both to New.
func NewWire(conn net.Conn) *Wire { return &Wire{Conn: socket.Cheapen(conn)} }

func (w *Wire) Read(p []byte) (int, error) {
	n, err := w.Conn.Read(p)
	if n > 0 {
		w.stirred.Store(true)
	}
	return n, err
}

func (w *Wire) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.batch == nil {
		return w.Conn.Write(p)
	}
	w.batch.sealed = append(w.batch.sealed, p...)
	return len(p), nil
}

// cork gathers writes in b until uncork.
func (w *Wire) cork(b *batch) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.batch, b.sealed = b, b.sealed[:0]
}

func (w *Wire) uncork() (err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.batch.sealed) > 0 {
		_, err = w.Conn.Write(w.batch.sealed)
	}
	w.batch = nil
	return err
}
