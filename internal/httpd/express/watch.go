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
	// readable is the soonest that the request could have been read: when the port began to be served, or when the
	// connection's last request was answered. read is when it was.
	readable, read time.Time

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

// Value answers admission.Unread, once for each request. It may be asked long after the request was read, as of one that
// was held through a cut. That time was not spent in the socket, and hundreds of such reads would pass for a flood.
func (w *watch) Value(key any) any {
	if key == (admission.Unread{}) && !w.aged.Swap(true) {
		sinceReadable := min(w.socket.SinceData(), time.Since(w.readable))
		return max(0, sinceReadable-time.Since(w.read))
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
