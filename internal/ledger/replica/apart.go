package replica

import (
	"sync"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/sys/serial"
)

// maxUntold changes may wait for the watchers that are told apart, which is a few megabytes. Beyond that the ledger
// waits, since a watcher that missed an erasure would keep its bytes.
const maxUntold = 4096

// apartWatchers are told of changes on a goroutine of their own. Replica.mu guards the fields.
type apartWatchers struct {
	watchers []func(catalog.Change)
	queue    serial.Queue
	untold   chan struct{} // has an element for each change in the queue
	running  sync.WaitGroup
}

// WatchApart is Watch for whatever shares a lock with readers. The next entries don't wait for it, so it may hear of a change
// when the catalogue has already gone on.
func (r *Replica) WatchApart(changed func(catalog.Change)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.apart.untold == nil {
		r.apart.untold = make(chan struct{}, maxUntold)
	}
	r.apart.watchers = append(r.apart.watchers, changed)
}

func (a *apartWatchers) tell(c catalog.Change) {
	watchers := a.watchers
	if len(watchers) == 0 {
		return
	}
	a.untold <- struct{}{}
	a.queue.Add(func() {
		for _, changed := range watchers {
			changed(c)
		}
		<-a.untold
	}, a.running.Go)
}

// close returns once they have heard all, and so read the catalogue no more.
func (a *apartWatchers) close() {
	a.watchers = nil
	a.running.Wait()
}
