// Package writes keeps a write whose client has left from undoing a later one. An encoder sends a playlist, closes the connection,
// and sends the next on a new one. A publisher gives up on a box that is slow, and writes again at another.
//
// Each write carries a fence: a position that the ledger had reached while the client was still there. The ledger turns the write
// back if its name has anything newer. This package chooses the fence, from a look at the client (api.Peer):
//
//   - A client that is waiting gives the present position, as often as the ledger asks. Such writes of one box may replace each
//     other whatever their fences, so that they can commit together. In return, each first waits for any whose client has since left.
//   - A client that has left gives the last position at which its connection was seen open. Its write may also replace this box's
//     unanswered write from an earlier place, and so first waits until it is known what those that are committing have become.
//
// model_test.go goes through every order of events at two boxes.
package writes

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

const (
	// rememberedNames, of about 200 bytes each, have their last commit remembered. To forget one can only refuse a write.
	rememberedNames = 16_384
	// awaitTime is how long a write may wait for others before its commit. Its saved bytes have 30 s in all.
	awaitTime = 20 * time.Second
)

// A Catalog is the box's copy of the ledger.
type Catalog interface {
	Position() object.Version
	Newest(object.Name) (object.Record, bool)
}

// A Queue has the writes that are in progress at one box.
type Queue struct {
	catalog Catalog
	// writer stands for this run of the box. It is never zero.
	writer uint32

	mu          sync.Mutex
	open        map[object.Name][]*Turn
	lastCommits *simplelru.LRU[object.Name, commit]
}

// New makes a Queue. A box has one for all its ports.
func New(catalog Catalog) *Queue {
	lastCommits, _ := simplelru.NewLRU[object.Name, commit](rememberedNames, nil) // fails only for a size below one
	return &Queue{catalog: catalog, writer: rand.Uint32() | 1, open: map[object.Name][]*Turn{}, lastCommits: lastCommits}
}

// A Turn is one write of one name. It is that write's object.Sender.
type Turn struct {
	queue   *Queue
	name    object.Name
	peer    api.Peer
	place   api.Place
	ended   chan struct{}
	hasLeft atomic.Bool

	// Under the queue's lock.
	// isAwaited is set once the write has been given a waiting client's fence, or may be about to.
	isAwaited bool
	// committing is set while the write may be on its way to the ledger, and closed when that ends.
	committing chan struct{}
}

// Join begins a write for the request whose context is client. Call Done when it has ended.
func (q *Queue) Join(client context.Context, name object.Name) *Turn {
	peer := api.ClientOf(client)
	t := &Turn{queue: q, name: name, peer: peer, place: peer.Place(), ended: make(chan struct{})}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.open[name] = append(q.open[name], t)
	return t
}

// Done ends the write, whatever has become of it.
func (t *Turn) Done() {
	q := t.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	q.open[t.name] = slices.DeleteFunc(q.open[t.name], func(other *Turn) bool { return other == t })
	if len(q.open[t.name]) == 0 {
		delete(q.open, t.name)
	}
	t.stopCommittingLocked()
	close(t.ended)
}

// Await is for a write whose bytes are saved. It returns when that may commit, or refuses it while it is still certain to have no effect.
func (t *Turn) Await() error {
	if t.name.IsPlaylist() {
		t.awaitSegments()
	}
	ctx, cancel := context.WithTimeout(context.Background(), awaitTime)
	defer cancel()
	_, err := t.Fence(ctx.Done())
	return err
}

// Fence implements object.Sender.
func (t *Turn) Fence(giveUp <-chan struct{}) (object.Fence, error) {
	for {
		fence, obstacle, err := t.look()
		if obstacle == nil {
			return fence, err
		}
		select {
		case <-obstacle:
		case <-giveUp:
			return fence, object.Refuse(object.NotNow, "other writes of %s took too long, so this one had no effect; try again", t.name)
		}
	}
}

// look gives the write's fence, or else something to wait for.
func (t *Turn) look() (fence object.Fence, obstacle <-chan struct{}, err error) {
	if t.hasLeft.Load() {
		return t.lookUnanswered()
	}
	// The order matters. A later write must find this one from the moment that its client can have left. And the rivals' clients
	// are looked at first, so that a write waits only for one whose client left before its own, and no two wait for each other.
	q := t.queue
	q.mu.Lock()
	wasAwaited := t.isAwaited
	t.isAwaited = true
	t.beginCommittingLocked()
	position := q.catalog.Position()
	rivals := slices.DeleteFunc(slices.Clone(q.open[t.name]), func(other *Turn) bool { return other == t || !other.isAwaited })
	q.mu.Unlock()
	abandoned := slices.IndexFunc(rivals, func(rival *Turn) bool { return !rival.isWaitingAt(position) })
	isWaiting := t.isWaitingAt(position)
	if isWaiting && abandoned < 0 {
		return object.Fence{Position: position, Writer: q.writer}, nil, nil
	}
	q.mu.Lock()
	t.isAwaited = wasAwaited
	t.stopCommittingLocked()
	q.mu.Unlock()
	if isWaiting {
		return fence, rivals[abandoned].ended, nil
	}
	return t.lookUnanswered()
}

// isWaitingAt looks at the client, unless it has been seen to have left. position must have been read before the call.
func (t *Turn) isWaitingAt(position object.Version) bool {
	if !t.hasLeft.Load() && !t.peer.IsWaitingAt(position) {
		t.hasLeft.Store(true)
	}
	return !t.hasLeft.Load()
}

func (t *Turn) lookUnanswered() (fence object.Fence, obstacle <-chan struct{}, err error) {
	q := t.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	last, _ := q.lastCommits.Peek(t.name)
	fence = unansweredFence(t.peer.Fence(), t.place, last)
	if last.version > fence.Position {
		return fence, nil, t.errOvertaken()
	}
	for _, rival := range q.open[t.name] {
		if rival != t && rival.committing != nil {
			t.stopCommittingLocked()
			return fence, rival.committing, nil
		}
	}
	if newest, _ := q.catalog.Newest(t.name); !fence.Admits(newest) {
		return fence, nil, t.errOvertaken()
	}
	t.beginCommittingLocked()
	return fence, nil, nil
}

func (t *Turn) errOvertaken() error {
	return object.Refuse(object.NotNow, "this write's client did not wait, and %s may have been written since, so it had no effect", t.name)
}

// Committed implements object.Sender.
func (t *Turn) Committed(version object.Version) {
	q := t.queue
	isAnswered := t.peer.IsWaitingAt(version)
	q.mu.Lock()
	defer q.mu.Unlock()
	if last, _ := q.lastCommits.Peek(t.name); version > last.version {
		name := object.Name(strings.Clone(string(t.name))) // or it would keep its request's whole line
		q.lastCommits.Add(name, commit{version: version, place: t.place, isAnswered: isAnswered})
	}
	t.isAwaited = false
	t.stopCommittingLocked()
}

func (t *Turn) beginCommittingLocked() {
	if t.committing == nil {
		t.committing = make(chan struct{})
	}
}

func (t *Turn) stopCommittingLocked() {
	if t.committing != nil {
		close(t.committing)
		t.committing = nil
	}
}
