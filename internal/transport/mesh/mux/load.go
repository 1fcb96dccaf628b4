package mux

import (
	"sync/atomic"

	"harborline.example/tidewater/internal/transport/peer"
)

// These bound, for each class, the messages that are being handled at once. Beyond them a request is refused and a notice is dropped.
const (
	// maxHandlers are from any one box. maxQueuedBytes bounds their size.
	maxHandlers = 1024
	// All boxes together may have four times as many, and twice the bytes.
	maxBoxHandlers = 4 * maxHandlers
	maxBoxBytes    = 2 * maxQueuedBytes
	// But a box that is asking for little is always heard, so that a crowd can't silence a voter or a ledger's parent.
	modestHandlers = 8
	modestBytes    = 64 << 10
)

// A Load is the messages that are being handled for all the Conns that share it. The zero Load is ready.
type Load [classes]struct{ handlers, bytes atomic.Int64 }

// A load is one Conn's part of that, in one class.
type load struct{ handlers, bytes int }

// admitLocked counts a message as being handled, if there is room for it.
func (c *Conn) admitLocked(m peer.Message) bool {
	own := &c.load[m.Class]
	all := &c.shared[m.Class]
	modest := own.handlers < modestHandlers && own.bytes < modestBytes
	crowded := all.handlers.Load() >= maxBoxHandlers || all.bytes.Load() >= maxBoxBytes
	if own.handlers >= maxHandlers || own.bytes >= maxQueuedBytes || crowded && !modest {
		return false
	}
	c.countLocked(m, 1)
	return true
}

func (c *Conn) finishedLocked(m peer.Message) { c.countLocked(m, -1) }

func (c *Conn) countLocked(m peer.Message, n int) {
	own := &c.load[m.Class]
	all := &c.shared[m.Class]
	own.handlers += n
	own.bytes += n * len(m.Body)
	all.handlers.Add(int64(n))
	all.bytes.Add(int64(n * len(m.Body)))
}
