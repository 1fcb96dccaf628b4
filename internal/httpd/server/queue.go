package server

import (
	"bytes"
	"net"
	"time"

	"harborline.example/tidewater/internal/httpd/connlimit"
	"harborline.example/tidewater/internal/sys/poll"
	"harborline.example/tidewater/internal/sys/socket"
)

const (
	// peekBytes covers the header of nearly any request.
	peekBytes = 2 << 10
	// A client that has waited for staleTime, and closed its end, has given up.
	staleTime = time.Second
)

// A queue decides the order in which connections are begun. It belongs to one goroutine.
//
// Requests that say they can wait have a line of their own, and the two lines take turns. It is those requests that come in
// thousands, since a box holds them. Sorting one costs a tenth of beginning it, so a rider who can't wait is not kept behind them.
// Both lines have the same deadline. An overloaded box holds no reads, and sorts none.
type queue struct {
	limiter *connlimit.Limiter
	line    *line
	poller  *poll.Poller
	patient chan pendingConn
	// isOverloaded may be nil.
	isOverloaded func() bool
	// patientsTurn is set when the last to be begun was from the other line.
	patientsTurn bool
	peeked       [peekBytes]byte
}

func newQueue(limiter *connlimit.Limiter, poller *poll.Poller) *queue {
	return &queue{limiter: limiter, line: newLine(), poller: poller, patient: make(chan pendingConn, min(limiter.FreeSlots(), mostQueued))}
}

// next gives a connection that has a slot and something to read, or false once the port is closed.
// first is what it has sent, and lasts until the next call.
func (q *queue) next() (n pendingConn, first []byte, found bool) {
	for {
		if len(q.patient) > 0 && (q.patientsTurn || q.line.isEmpty()) {
			q.patientsTurn = false
			n = <-q.patient
			first, _ = peek(n.tcp, q.peeked[:])
			return n, first, true
		}
		n, found = q.line.take()
		if !found {
			return n, nil, false
		}
		q.giveSlot(&n)
		first, isSilent := peek(n.tcp, q.peeked[:])
		if !q.setAside(n, first, isSilent) {
			q.patientsTurn = true
			return n, first, true
		}
	}
}

func (q *queue) giveSlot(n *pendingConn) {
	if n.slot == nil {
		n.slot = q.limiter.Admit(n.tcp, n.accepted, silentBytes)
		n.slot.Fence.Store(uint64(n.fence))
	}
}

// setAside puts a connection in the lobby or in the patient line, if it belongs there.
func (q *queue) setAside(n pendingConn, first []byte, isSilent bool) bool {
	if isSilent {
		return q.keepInLobby(n)
	}
	if !saysItCanWait(first) || len(q.patient) == cap(q.patient) || q.isOverloaded != nil && q.isOverloaded() {
		return false
	}
	n.slot.WaitsForBox(true)
	q.patient <- n
	return true
}

// saysItCanWait looks for the usual spellings, and parses nothing. A mistake changes only the order.
func saysItCanWait(request []byte) bool {
	return bytes.Contains(request, []byte("\nPrefer: wait=")) || bytes.Contains(request, []byte("\nprefer: wait="))
}

// needsItsClient reports whether a connection begins with a read or a TLS handshake. A write may outlive its client.
func needsItsClient(first []byte) bool {
	return bytes.HasPrefix(first, []byte("GET ")) || bytes.HasPrefix(first, []byte(handshakeRecord))
}

func hasHungUp(tcp *net.TCPConn) bool {
	conn, err := socket.New(tcp)
	return err != nil || conn.HungUp()
}
