package mux

const (
	// maxQueuedBytes bounds each class's share of a connection's send queue. It is
	// far above what any pacing allows, so only a box that has stopped reading meets it.
	maxQueuedBytes = 32 << 20
	// MaxNoticeBacklogBytes is the backlog beyond which a notice is dropped: twice what a box may ask of another.
	MaxNoticeBacklogBytes = 16 << 20
	// frameOverheadBytes is charged for each frame, so that empty ones are bounded too.
	frameOverheadBytes = 128
)

// An outgoing frame waits in a queue until its last piece has been taken.
type outgoing struct {
	header
	body       []byte // what has not been taken yet
	started    bool   // some of it has been taken, so the rest must follow
	queued     bool
	prev, next *outgoing
}

// A queue holds a connection's outgoing frames: first in, first out within a class, and
// strictly by class. The lists are intrusive so that a cancelled frame leaves at once.
type queue [classes]struct {
	head, tail *outgoing
	bytes      int
}

// push adds f, unless its class already has limit bytes waiting.
func (q *queue) push(f *outgoing, limit int) bool {
	list := &q[f.class]
	if list.bytes >= limit {
		return false
	}
	f.length, f.queued, f.prev = len(f.body), true, list.tail
	if list.tail == nil {
		list.head = f
	} else {
		list.tail.next = f
	}
	list.tail = f
	list.bytes += f.length + frameOverheadBytes
	return true
}

// withdraw removes f, and reports true, if none of it has been taken.
func (q *queue) withdraw(f *outgoing) bool {
	if !f.queued || f.started {
		return false
	}
	q.remove(f)
	return true
}

func (q *queue) remove(f *outgoing) {
	list := &q[f.class]
	if f.prev == nil {
		list.head = f.next
	} else {
		f.prev.next = f.next
	}
	if f.next == nil {
		list.tail = f.prev
	} else {
		f.next.prev = f.prev
	}
	f.prev, f.next, f.queued = nil, nil, false
	list.bytes -= f.length + frameOverheadBytes
}

// take returns the most urgent frame, and the header and bytes of its next piece.
// The frame is nil if the queue is empty.
func (q *queue) take() (*outgoing, header, []byte) {
	for class := range q {
		f := q[class].head
		if f == nil {
			continue
		}
		h, piece := f.header, f.body[:min(len(f.body), pieceBytes)]
		if f.started {
			h = header{typ: typeMore, class: f.class}
		}
		f.started, f.body = true, f.body[len(piece):]
		if len(f.body) == 0 {
			q.remove(f)
		}
		return f, h, piece
	}
	return nil, header{}, nil
}
