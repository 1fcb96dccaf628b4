package mux

import (
	"harborline.example/tidewater/internal/sys/buffer"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// maxQueuedBytes bounds each class's share of a connection's send queue. It is
	// far above what any pacing allows, so only a box that has stopped reading meets it.
	maxQueuedBytes = 32 << 20
	// MaxNoticeBacklogBytes is the backlog beyond which a notice is dropped: twice what a box may ask of another.
	MaxNoticeBacklogBytes = 16 << 20
	// FrameOverheadBytes is charged for each frame, so that empty ones are bounded too.
	FrameOverheadBytes = 128
	// Background frames get about one byte in backgroundOneIn of a connection that bulk fills.
	backgroundOneIn = 8
)

// An outgoing frame waits in a queue until its last piece has been taken.
type outgoing struct {
	header
	body   []byte // what has not been taken yet
	ref    buffer.Ref
	queued bool
	// list is where it waits: with its class, unless it has been promoted.
	list       peer.Class
	rank       rank
	prev, next *outgoing
}

// A rank lets a frame pass those of its class that have a lower one.
type rank uint8

const (
	usual    rank = iota
	news          // the ledger's messages, of up to newsBytes
	foremost      // peer.Message's Ahead
	// newsBytes holds many entries. What is larger is a backlog, which may not keep readers waiting.
	newsBytes = 16 << 10
)

func rankOf(kind peer.Kind, body []byte) rank {
	if kind.OfLedger() && len(body) <= newsBytes {
		return news
	}
	return usual
}

// isBegun reports whether a piece of the frame has been taken. The rest must then follow.
func (f *outgoing) isBegun() bool { return len(f.body) < f.length }

// A queue holds a connection's outgoing frames: by class, and within a class first in,
// first out, within each rank. The lists are intrusive so that a cancelled frame leaves at once.
type queue struct {
	lists [classes]struct {
		head, tail *outgoing
		bytes      int
	}
	// passedBytes of bulk have been taken since the first background frame came to be first.
	passedBytes int
	pushes      int // ever, which also numbers the frames
	// taken has the references of frames whose pieces have all been taken, and may not yet have been written.
	taken []buffer.Ref
}

func (q *queue) empty() bool { return q.lists == queue{}.lists }

// push adds f, unless its class already has limit bytes waiting.
func (q *queue) push(f *outgoing, limit int) bool {
	if q.lists[f.class].bytes >= limit {
		return false
	}
	q.pushes++
	f.serial = uint64(q.pushes)
	f.length = len(f.body)
	q.insert(f, f.class)
	return true
}

func (q *queue) insert(f *outgoing, class peer.Class) {
	list := &q.lists[class]
	f.list = class
	f.queued = true
	f.prev = list.tail
	if f.rank != usual {
		f.prev = nil
		for next := list.head; next != nil && (next.rank >= f.rank || next.isBegun()); next = next.next {
			f.prev = next
		}
	}
	if f.prev == nil {
		f.next = list.head
		list.head = f
	} else {
		f.next = f.prev.next
		f.prev.next = f
	}
	if f.next == nil {
		list.tail = f
	} else {
		f.next.prev = f
	}
	list.bytes += f.length + FrameOverheadBytes
}

// all yields each frame, which may then be removed.
func (q *queue) all(yield func(*outgoing) bool) {
	for class := range q.lists {
		for f := q.lists[class].head; f != nil; {
			next := f.next
			if !yield(f) {
				return
			}
			f = next
		}
	}
}

// withdraw removes f, and reports true, if none of it has been taken.
func (q *queue) withdraw(f *outgoing) bool {
	if !f.queued || f.isBegun() {
		return false
	}
	q.remove(f)
	return true
}

func (q *queue) remove(f *outgoing) {
	list := &q.lists[f.list]
	if f.list == peer.Background && f.prev == nil {
		q.passedBytes = 0
	}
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
	f.prev = nil
	f.next = nil
	f.queued = false
	list.bytes -= f.length + FrameOverheadBytes
}

// take returns up to most bytes of a class's first frame, which must exist.
func (q *queue) take(class peer.Class, most int) piece {
	f := q.lists[class].head
	p := piece{f.header, f.body[:min(len(f.body), most)]}
	p.offset = f.length - len(f.body)
	p.size = len(p.bytes)
	f.body = f.body[p.size:]
	if len(f.body) == 0 {
		q.remove(f)
		q.taken = append(q.taken, f.ref)
	}
	if class == peer.Bulk {
		q.notePassing(p.size)
	}
	return p
}

// notePassing keeps a share of a full connection for repair, which bulk would otherwise pass for as long as it kept coming.
// A goodbye is never promoted, since it must be last.
func (q *queue) notePassing(bytes int) {
	f := q.lists[peer.Background].head
	if f == nil || !f.typ.hasBody() {
		return
	}
	q.passedBytes += bytes
	if q.passedBytes >= backgroundOneIn*len(f.body) {
		q.remove(f)
		q.insert(f, peer.Bulk)
	}
}

// releaseTaken is called when every piece that has been taken has been written. A frame's last
// piece being written is not enough, since an earlier one may be waiting for a later lane.
func (q *queue) releaseTaken() {
	for i := range q.taken {
		q.taken[i].Release()
	}
	q.taken = q.taken[:0]
}
