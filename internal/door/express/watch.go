package express

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// watchEvery is how soon a read that is waiting learns that its client has gone. In an
// overload thousands wait, and looking more often would take the time that they are waiting for.
const watchEvery = 1500 * time.Millisecond

// A watch is a request's context. Only when something waits on it does it begin to
// look for the client's leaving. Until then it is as new, and serves the next request too.
type watch struct {
	context.Context
	cancel context.CancelFunc
	socket *socket
	begun  atomic.Bool

	mu    sync.Mutex
	timer *time.Timer
}

func newWatch(s *socket) *watch {
	w := &watch{socket: s}
	w.Context, w.cancel = context.WithCancel(context.Background())
	return w
}

func (w *watch) Done() <-chan struct{} {
	if !w.begun.Load() && !w.begun.Swap(true) {
		w.lookLater()
	}
	return w.Context.Done()
}

func (w *watch) lookLater() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.Err() != nil {
		return
	}
	w.timer = time.AfterFunc(watchEvery, func() {
		if w.socket.HungUp() {
			w.cancel()
		}
		w.lookLater()
	})
}

func (w *watch) end() {
	w.cancel()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.timer != nil {
		w.timer.Stop()
	}
}
