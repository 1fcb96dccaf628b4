// Package writes keeps a write whose client has left from undoing a later one. An encoder sends a playlist, closes the connection,
// and sends the next on a new one. A publisher gives up on a box that is slow, and writes again at another.
//
// Each write carries a fence: a position that the ledger had reached while the client was still there. The ledger turns the write
// back if its name has anything newer. This package chooses the fence, from a look at the client (api.Peer):
//
//   - A client that is waiting gives the present position, as often as the ledger asks. But if a cut, a pause or a stall has held its
//     write up, it may have left unseen, and gives the position from before that.
//   - A client that has left gives the last position at which its connection was seen open. Its write may also replace this box's
//     unanswered writes from earlier places, if it could have replaced what they did.
//
// So of writes that are proposed together only one can pass, and a box commits those of a name one at a time.
//
// model_test.go goes through every order of events at two boxes.
package writes

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/barge"
)

const (
	// rememberedNames, of about 200 bytes each, have their last commit remembered. To forget one can only refuse a write.
	rememberedNames = 16_384
	// awaitTime is how long a write waits in a line that stands still. Its saved bytes have 30 s, and its Patience.
	awaitTime = 20 * time.Second
	// maxLine is how many writes of one name, whose clients wait, can be in line. A far box commits that many in half a minute.
	maxLine = 256
	// turnTime is what a write allows for each that is ahead of it. A turn takes a round trip to the leader, and one of each rival box's.
	turnTime = 2 * time.Second
	// A write whose bytes have all come, and are not saved stallTime later, has stalled. It is looked at every stallLookEvery.
	stallTime      = 4 * time.Second
	stallLookEvery = time.Second
)

// A Catalog is the box's copy of the ledger.
type Catalog interface {
	Position() object.Version
	Newest(object.Name) (object.Record, bool)
}

// A Queue has the writes that are in progress at one box.
type Queue struct {
	catalog Catalog

	mu          barge.Mutex
	open        map[object.Name][]*Turn
	lastCommits *simplelru.LRU[object.Name, commit]
}

// New makes a Queue. A box has one for all its ports.
func New(catalog Catalog) *Queue {
	lastCommits, _ := simplelru.NewLRU[object.Name, commit](rememberedNames, nil) // fails only for a size below one
	return &Queue{catalog: catalog, open: map[object.Name][]*Turn{}, lastCommits: lastCommits}
}

// A Turn is one write of one name. It is that write's object.Sender.
type Turn struct {
	queue   *Queue
	name    object.Name
	peer    api.Peer
	place   api.Place
	ended   chan struct{}
	hasLeft atomic.Bool
	// woken has a token when the write may have become the next to commit.
	woken chan struct{}
	// ahead is how many of its name's writes were open when it came.
	ahead int
	// settled is closed once a playlist's earlier segments have had time to join.
	settled chan struct{}
	// text is a playlist's.
	text playlistText
	// isOverdue is set once a playlist has waited for the write in vain.
	isOverdue atomic.Bool
	// The rest are under the queue's lock.
	phase phase
	// limit is the peer's, at the last look.
	limit object.Version
	// replaces is the name's newest version at the last look. The ledger turns the write back if a
	// newer one comes first.
	replaces object.Version
	// movedAt is when the ledger last decided one of the box's writes of this name.
	movedAt time.Time
	// stallLook is nil once the bytes are saved. stalledAt is the position at which they had stalled, or zero.
	stallLook *time.Timer
	stalledAt object.Version
}

// Join begins a write for the request whose context is client. Call Done when it has ended.
func (q *Queue) Join(client context.Context, name object.Name) *Turn {
	peer := api.ClientOf(client)
	t := &Turn{queue: q, name: name, peer: peer, place: peer.Place(), ended: make(chan struct{}), woken: make(chan struct{}, 1)}
	if name.IsPlaylist() {
		t.settled = make(chan struct{})
		go t.settle()
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	t.ahead = len(q.open[name])
	q.open[name] = append(q.open[name], t)
	t.watchForStallLocked(0)
	return t
}

// watchForStallLocked notes the position when a write has stalled. Its client may give up from then on, behind a proxy that hides its leaving.
func (t *Turn) watchForStallLocked(wholeFor time.Duration) {
	t.stallLook = time.AfterFunc(stallLookEvery, func() {
		t.queue.mu.Lock()
		defer t.queue.mu.Unlock()
		if t.stallLook == nil {
			return
		}
		_, isWhole := t.peer.Heard()
		switch {
		case !isWhole:
			t.watchForStallLocked(0)
		case wholeFor < stallTime:
			t.watchForStallLocked(wholeFor + stallLookEvery)
		default:
			t.stalledAt = t.queue.catalog.Position()
		}
	})
}

func (t *Turn) stopWatchingForStall() {
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	if t.stallLook != nil {
		t.stallLook.Stop()
		t.stallLook = nil
	}
}

// Patience is how much longer than usual the write's saved bytes must be kept, for it to reach the front of its line.
func (t *Turn) Patience() time.Duration { return time.Duration(min(t.ahead, maxLine)) * turnTime }

// Done ends the write, whatever has become of it.
func (t *Turn) Done() {
	t.stopWatchingForStall()
	q := t.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	q.open[t.name] = slices.DeleteFunc(q.open[t.name], func(other *Turn) bool { return other == t })
	if len(q.open[t.name]) == 0 {
		delete(q.open, t.name)
	}
	t.leaveLineLocked()
	close(t.ended)
}

// Await is for a write whose bytes are saved. It returns when that may commit, or refuses it while it is still certain to have no effect.
func (t *Turn) Await() error {
	t.stopWatchingForStall()
	if t.name.IsPlaylist() {
		t.awaitSegments()
	}
	_, err := t.Fence(nil)
	return err
}

// Fence implements object.Sender.
func (t *Turn) Fence(giveUp <-chan struct{}) (object.Fence, error) {
	t.stopWatchingForStall()
	began := time.Now()
	for {
		fence, mustWait, err := t.look()
		if !mustWait {
			return fence, err
		}
		select {
		case <-t.woken:
			continue
		case <-time.After(t.timeLeft(began)):
			if t.timeLeft(began) > 0 {
				continue
			}
		case <-giveUp:
		}
		t.queue.mu.Lock()
		t.leaveLineLocked()
		t.queue.mu.Unlock()
		return fence, object.Refuse(object.NotNow, "other writes of %s took too long, so this one had no effect; try again", t.name)
	}
}

// timeLeft is how much longer a wait lasts, unless the line moves.
func (t *Turn) timeLeft(began time.Time) time.Duration {
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	return awaitTime - min(time.Since(began), time.Since(t.movedAt))
}

// look gives the write's fence, or refuses it, or puts it in line.
func (t *Turn) look() (fence object.Fence, mustWait bool, err error) {
	q := t.queue
	position := q.catalog.Position()
	fence.Position = t.peer.Limit(position)
	fence.IsAwaited = t.isWaitingAt(fence.Position)
	q.mu.Lock()
	defer q.mu.Unlock()
	fence.Position = min(fence.Position, cmp.Or(t.stalledAt, position))
	if t.phase == notInLine && fence.IsAwaited && awaitedInLine(q.open[t.name]) >= maxLine {
		return fence, false, object.Refuse(object.NotNow, "%d writes of %s are already in line at this box, so this one had no effect; try again", maxLine, t.name)
	}
	t.phase = max(t.phase, inLine)
	isNext := nextToCommit(q.open[t.name]) == t
	t.limit = fence.Position
	last, _ := q.lastCommits.Peek(t.name)
	newest, isKnown := q.catalog.Newest(t.name)
	t.replaces = newest.Version
	if fence.IsAwaited && t.limit < position {
		heard, _ := t.peer.Heard()
		fence = heldUpFence(t.limit, heard, last)
	}
	if !fence.IsAwaited {
		fence = unansweredFence(min(t.limit, t.peer.Fence()), t.place, last)
		if !isKnown {
			// The ledger tests a name that has no record by the last that its bucket forgot. An encoder that never stops
			// sending is never seen waiting, so its own expired segments would turn back all its next.
			fence.Position = max(fence.Position, min(t.limit, t.peer.SeenOpen()))
		}
		// Until it is next, the newest may be of a commit that is under way, which this write will be allowed to replace.
		if last.version > fence.Position || isNext && !fence.Admits(newest) {
			t.leaveLineLocked()
			return fence, false, t.errOvertaken()
		}
	}
	if !isNext {
		q.wakeNextLocked(t.name) // this write may have been, until its client was seen to have left
		return fence, true, nil
	}
	t.phase = committing
	return fence, false, nil
}

// isWaitingAt looks at the client, unless it has been seen to have left. position must have been read before the call.
func (t *Turn) isWaitingAt(position object.Version) bool {
	if !t.hasLeft.Load() && !t.peer.IsWaitingAt(position) {
		t.hasLeft.Store(true)
	}
	return !t.hasLeft.Load()
}

func (t *Turn) errOvertaken() error {
	return object.Refuse(object.NotNow, "this write's client did not wait, and %s may have been written since, so it had no effect", t.name)
}

// Committed implements object.Sender.
func (t *Turn) Committed(version object.Version) {
	q := t.queue
	made := commit{version: version, place: t.place, isAnswered: version != 0 && t.peer.IsWaitingAt(version)}
	made.mayBeAnswered = !made.isAnswered && !t.peer.HasLeft()
	made.heard, _ = t.peer.Heard()
	q.mu.Lock()
	defer q.mu.Unlock()
	if last, _ := q.lastCommits.Peek(t.name); version > last.version {
		name := object.Name(strings.Clone(string(t.name))) // or it would keep its request's whole line
		made.limit = t.limit
		made.run = runAfter(last, t.replaces, t.place)
		q.lastCommits.Add(name, made)
	}
	now := time.Now()
	for _, other := range q.open[t.name] {
		other.movedAt = now
	}
	t.leaveLineLocked()
}

func (t *Turn) leaveLineLocked() {
	t.phase = notInLine
	t.queue.wakeNextLocked(t.name)
}

func (q *Queue) wakeNextLocked(name object.Name) {
	next := nextToCommit(q.open[name])
	if next == nil {
		return
	}
	select {
	case next.woken <- struct{}{}:
	default:
	}
}
