package server

import "sync"

// A burst of thousands of handshakes takes a second or more, and nothing tells a rider from a stranger before one. In order, every
// rider who came meanwhile would wait for all of it. So some turns go to whoever is last in line.
const (
	// longLine is the shortest line that is not served in order.
	longLine = 64
	// Once newcomers come at less than half the rate at which they are begun, every second turn goes to the last. The line
	// is gone as soon as it would be in order. While they come faster, that would lengthen the others' wait, so one in turnsPerPass does.
	turnsPerPass = 8
	// ebbTurns is about how many turns it takes to notice either change.
	ebbTurns = 16
)

// A line has the connections that wait to be begun, in the order in which they came, or spoke after a silence.
type line struct {
	mu       sync.Mutex
	changed  sync.Cond
	waiting  []pendingConn
	isClosed bool
	// slotless counts those that have yet to be given a slot.
	slotless int
	turns    int
	// ebb is the recent turns, less two for each recent newcomer.
	ebb int
}

func newLine() *line {
	l := &line{}
	l.changed.L = &l.mu
	return l
}

// join never waits. It closes the connection if the line is closed.
func (l *line) join(n pendingConn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.isClosed {
		n.tcp.Close()
		return
	}
	l.waiting = append(l.waiting, n)
	if n.slot == nil {
		l.slotless++
	}
	l.ebb = max(l.ebb-2, -ebbTurns)
	l.changed.Signal()
}

// take waits for a connection. It reports false once the line is closed and empty.
func (l *line) take() (n pendingConn, found bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.waiting) == 0 {
		if l.isClosed {
			return n, false
		}
		l.changed.Wait()
	}
	if last := len(l.waiting) - 1; l.isLastsTurnLocked() && !l.waiting[last].isPlainWrite() {
		n, l.waiting[last] = l.waiting[last], n
		l.waiting = l.waiting[:last]
	} else {
		n, l.waiting[0] = l.waiting[0], n
		l.waiting = l.waiting[1:]
	}
	if n.slot == nil {
		l.slotless--
	}
	return n, true
}

func (l *line) isLastsTurnLocked() bool {
	l.turns++
	l.ebb = min(l.ebb+1, ebbTurns)
	return len(l.waiting) >= longLine && (l.turns%turnsPerPass == 0 || l.ebb > 0 && l.turns%2 == 0)
}

// isPlainWrite reports whether a newcomer must keep its place. Its client may have sent an earlier write
// with no wait for the box, as an encoder sends a segment before its playlist. A handshake is such a wait.
func (n pendingConn) isPlainWrite() bool {
	if n.tcp == nil {
		return false
	}
	first, _ := peek(n.tcp, make([]byte, len("DELETE ")))
	return beginsWrite(first)
}

// length counts all who wait, and those of them who have no slot.
func (l *line) length() (all, slotless int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.waiting), l.slotless
}

func (l *line) isEmpty() bool {
	all, _ := l.length()
	return all == 0
}

func (l *line) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.isClosed = true
	l.changed.Signal()
}
