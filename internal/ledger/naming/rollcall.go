package naming

import (
	"context"
	"maps"
	"sync"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// hailTimeout is how long a box has to answer. It ends before the request that was waiting for it comes again.
	hailTimeout = 3 * time.Second
	// hailLife is how long the outcome stands. It covers custody's longest wait between two tries.
	hailLife = time.Minute
	// maxHailed bounds the boxes that the leader calls in that time.
	maxHailed = 1024
)

// A rollCall is how the leader finds out at first hand which named boxes are silent. Only a full lineage, or a request to relieve a rover, gives it cause to.
type rollCall struct {
	net   peer.Network
	calls sync.WaitGroup

	mu     sync.Mutex
	hailed map[roster.Box]hailing
}

type hailing struct {
	at     time.Time
	silent bool
}

// isSilent reports whether a box was called lately, and has not been heard since.
func (r *rollCall) isSilent(box roster.Box) bool {
	r.mu.Lock()
	last := r.hailed[box]
	r.mu.Unlock()
	return last.silent && time.Since(last.at) < hailLife && r.net.Link(box).Heard.Before(last.at)
}

// hail calls those of the boxes that have not been called lately. It does not wait.
func (r *rollCall) hail(ctx context.Context, boxes []roster.Box) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(r.hailed, func(_ roster.Box, last hailing) bool { return now.Sub(last.at) >= hailLife })
	for _, box := range boxes {
		if _, lately := r.hailed[box]; !lately && len(r.hailed) < maxHailed {
			r.hailed[box] = hailing{at: now}
			r.calls.Go(func() { r.call(ctx, box, now) })
		}
	}
}

// call sends an empty batch, which every build answers. A box that refuses it is not silent.
func (r *rollCall) call(ctx context.Context, box roster.Box, at time.Time) {
	ctx, cancel := context.WithTimeout(ctx, hailTimeout)
	defer cancel()
	_, err := r.net.Call(ctx, box, peer.Message{Kind: peer.KindNamings, Class: peer.Urgent, Body: wire.Encode([]request{})})
	silent := err != nil && (ctx.Err() != nil || r.net.Link(box).Suspect)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.hailed[box] = hailing{at: at, silent: silent}
}
