package server

// A burst of thousands of handshakes takes seconds, and nothing tells a rider from a stranger before one. In order, every rider
// who came meanwhile would wait for all of it. So a share of the port's turns goes to those who have just come. That is enough
// for the usual trickle, and a flood that lasts only makes the line a little slower by it.

const (
	// For each turnsPerPass connections that are begun, one newcomer may pass a line of longLine or more. maxPasses may be saved up.
	turnsPerPass = 8
	longLine     = 64
	maxPasses    = 16
)

// A shortcut is the way past the line.
type shortcut struct {
	passes chan struct{}
	// lobby is its own, since the line may be in the other.
	lobby *lobby
	turns int
}

func newShortcut(l *lobby) *shortcut {
	return &shortcut{passes: make(chan struct{}, maxPasses), lobby: l}
}

// countTurn is for the queue's goroutine.
func (s *shortcut) countTurn() {
	s.turns++
	if s.turns%turnsPerPass == 0 && len(s.passes) < maxPasses {
		s.passes <- struct{}{}
	}
}

// letPass reports whether a newcomer has taken the shortcut. It is for the accepting goroutine.
func (q *queue) letPass(n *pendingConn) bool {
	if len(q.newcomers)+len(q.silent.spoke) < longLine || len(q.shortcut.passes) == 0 {
		return false
	}
	<-q.shortcut.passes
	q.giveSlot(n)
	return q.shortcut.lobby.keep(*n)
}
