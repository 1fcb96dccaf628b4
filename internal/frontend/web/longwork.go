package web

import (
	"context"
	"net/http"
	"runtime"
	"sync"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/sys/sleep"
)

// A step of a large release takes seconds of a core, or minutes of the ledger's time. Neither its client nor the box's readers may suffer for that.

// signEvery is within the 45 s for which the commands wait.
const signEvery = 30 * time.Second

// showLife sends a client 102s until stop is called, if it has asked for those.
func showLife(w http.ResponseWriter, r *http.Request) (stop func()) {
	client, canInform := w.(api.Interim)
	if !canInform || !prefersInterims(list(r.Header, "Prefer")) {
		return func() {}
	}
	ctx, cancel := context.WithCancel(r.Context())
	var signs sync.WaitGroup
	signs.Go(func() {
		for sleep.For(ctx, signEvery) {
			client.Processing()
		}
	})
	return func() {
		cancel()
		signs.Wait()
	}
}

// inTurn does a page's worth of look-ups. One page at a time leaves readers a core, however many are offered at once.
func (fe *Frontend) inTurn(lookUp func()) {
	fe.pageTurn.Lock()
	defer runtime.Gosched()
	defer fe.pageTurn.Unlock()
	lookUp()
}
