package express

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/read/admission"
	"harborline.example/tidewater/internal/sys/sleep"
)

// watchEvery is how soon a read that is waiting learns that its client has gone. In an
// overload thousands wait, and looking more often would take the time that they are waiting for.
const watchEvery = 1500 * time.Millisecond

// A watch is a request's context. Only when something waits on it does it begin to
// look for the client's leaving. Until then it is as new, and serves the next request too.
type watch struct {
	context.Context
	cancel context.CancelFunc
	socket *Socket
	polls  *sleep.Queue
	begun  atomic.Bool
	aged   atomic.Bool
	// previous is when the connection's last request was answered. One that was sent behind it had to wait until then.
	previous time.Time

	mu    sync.Mutex
	timer *sleep.Ticket
}

func newWatch(s *Socket, polls *sleep.Queue) *watch {
	w := &watch{socket: s, polls: polls}
	w.Context, w.cancel = context.WithCancel(s.Slot.Kept)
	return w
}

func (w *watch) Done() <-chan struct{} {
	if !w.begun.Load() && !w.begun.Swap(true) {
		w.pollLater()
	}
	return w.Context.Done()
}

// Value answers admission.Unread, once for each request. A patient read's later tries have not been lying in the socket.
func (w *watch) Value(key any) any {
	if key == (admission.Unread{}) && !w.aged.Swap(true) {
		return min(w.socket.SinceData(), time.Since(w.previous))
	}
	return w.Context.Value(key)
}

func (w *watch) pollLater() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.Err() != nil {
		return
	}
	w.timer = w.polls.AfterFunc(func() {
		if w.socket.HungUp() {
			w.cancel()
		}
		w.pollLater()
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
