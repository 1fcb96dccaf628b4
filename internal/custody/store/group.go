package store

import (
	"sync"

	"harborline.example/tidewater/internal/object"
)

// A group has one write or sync serve all who have asked for it since the last one began.
type group[T any] struct {
	turn chan struct{} // full while a round is under way

	mu   sync.Mutex
	next *round[T]
}

// A round is what one call serves. err may be read once done is closed.
type round[T any] struct {
	items []T
	done  chan struct{}
	err   error
}

func newGroup[T any]() *group[T] { return &group[T]{turn: make(chan struct{}, 1)} }

// takeTurn keeps the next round waiting.
func (g *group[T]) takeTurn() (leave func()) {
	g.turn <- struct{}{}
	return func() { <-g.turn }
}

// join returns the result of a call of serve that had these items, and began after join did.
func (g *group[T]) join(items []T, serve func([]T) error) error {
	g.mu.Lock()
	isFirst := g.next == nil
	if isFirst {
		g.next = &round[T]{done: make(chan struct{})}
	}
	r := g.next
	r.items = append(r.items, items...)
	g.mu.Unlock()
	if !isFirst {
		<-r.done
		return r.err
	}

	defer close(r.done)
	defer g.takeTurn()()
	g.mu.Lock()
	g.next = nil
	g.mu.Unlock()
	r.err = serve(r.items)
	return r.err
}

// uploadLocks order the changes to any one upload's file. They are held across syncs. The zero value is ready.
type uploadLocks struct {
	held sync.Map // from an upload to a channel that is closed when its lock is let go
}

// lock waits for any other holder, and keeps the next one waiting.
func (l *uploadLocks) lock(upload object.UploadID) (unlock func()) {
	own := make(chan struct{})
	for {
		other, isHeld := l.held.LoadOrStore(upload, own)
		if !isHeld {
			return func() {
				l.held.Delete(upload)
				close(own)
			}
		}
		<-other.(chan struct{})
	}
}
