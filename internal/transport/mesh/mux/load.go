package mux

import (
	"sync/atomic"

	"harborline.example/tidewater/internal/transport/peer"
)

// These bound, for each load, the messages that are being handled at once. Beyond them a request is refused and a notice is dropped.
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
type Load [loads]load

// Each class has a load. So have the ledger's urgent messages, which no crowd of readers may shut out, and the notices that wait their turn.
const (
	ledgerLoad = classes + iota
	inTurnLoad
	loads
)

func loadOf(m peer.Message) int {
	if m.Class == peer.Urgent && m.Kind.OfLedger() {
		return ledgerLoad
	}
	return int(m.Class)
}

type load struct{ handlers, bytes atomic.Int64 }

// Idle reports whether nothing is being handled.
func (l *Load) Idle() bool {
	for class := range l {
		if l[class].handlers.Load() > 0 {
			return false
		}
	}
	return true
}

// Loads are where a Conn's messages are counted. A notice's handler outlasts its connection, so the Conn has no count of its own.
type Loads struct {
	// Sender is shared by every Conn to the same box, past or present, and All by every Conn.
	Sender, All *Load
}

// An account is one message's part of the Loads. It implements peer.Account.
type account struct {
	sender, all *load
	bytes       int64
}

// admit counts a message as being handled, or returns nil if there is no room for it.
func (l Loads) admit(which, bytes int) *account {
	a := &account{sender: &l.Sender[which], all: &l.All[which]}
	a.count(1, 0)
	if !a.Hold(bytes) {
		a.close()
		return nil
	}
	return a
}

// Hold judges by what the other messages hold, so a limit may be passed by one message and no more.
// It counts first, so that two at once can't both take the last of the room.
func (a *account) Hold(bytes int) bool {
	senderBytes, allBytes := a.count(0, int64(bytes))
	senderBytes -= a.bytes
	allBytes -= a.bytes
	handlers := a.sender.handlers.Load()
	modest := handlers <= modestHandlers && senderBytes < modestBytes
	crowded := a.all.handlers.Load() > maxBoxHandlers || allBytes >= maxBoxBytes
	if handlers > maxHandlers || senderBytes >= maxQueuedBytes || crowded && !modest {
		a.count(0, -int64(bytes))
		return false
	}
	return true
}

func (a *account) close() { a.count(-1, -a.bytes) }

func (a *account) count(handlers, bytes int64) (senderBytes, allBytes int64) {
	a.bytes += bytes
	a.sender.handlers.Add(handlers)
	a.all.handlers.Add(handlers)
	return a.sender.bytes.Add(bytes), a.all.bytes.Add(bytes)
}
