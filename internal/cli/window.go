package cli

import (
	"context"
	"sync"
	"time"
)

const (
	// A deploy has between leastUploads and mostUploads files on their way to a box at once. Each takes
	// several round trips and syncs, so it needs hundreds to keep that box's cores busy.
	leastUploads = 32
	mostUploads  = 512
	// An upload that takes under promptUpload makes room for another, and one that takes over slowUpload for one fewer.
	promptUpload = time.Second
	slowUpload   = 2 * time.Second
)

// A window lets as many uploads run at once as the link and the boxes take promptly.
type window struct {
	places chan struct{} // a token for each that is free

	mu   sync.Mutex
	size int
}

func newWindow() *window {
	w := &window{places: make(chan struct{}, mostUploads), size: leastUploads}
	for range leastUploads {
		w.places <- struct{}{}
	}
	return w
}

// enter waits for a place, and reports false if the context ends first.
func (w *window) enter(ctx context.Context) bool {
	select {
	case <-w.places:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// leave gives back the place of an upload that took so long.
func (w *window) leave(took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if took > slowUpload && w.size > leastUploads {
		w.size--
		return
	}
	w.places <- struct{}{}
	if took < promptUpload && w.size < mostUploads {
		w.size++
		w.places <- struct{}{}
	}
}
