package flow

import (
	"context"
	"time"

	"tidewater/internal/object"
	"tidewater/internal/peer"
	"tidewater/internal/sleep"
)

// Each box that asks paces itself, but several together can fill the way out of one source, and then that site's
// own requests queue too. So a source holds its bulk answers until its uplink has room, and lets starts pass them.
const (
	// outletShare of the uplink's speed, which is taken to be the same both ways, may be filled.
	outletShare = 0.9
	// maxOutletWait is the longest that an answer is held. It is less than the asker's patience.
	maxOutletWait = 120 * time.Millisecond
)

// Backlog is how long a bulk answer to another site would now be held.
func (p *Pacer) Backlog() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(0, time.Until(p.outletFree))
}

// Release waits until an answer to another site may leave.
func (p *Pacer) Release(ctx context.Context, t Transfer) {
	if t.Bytes < object.ChunkBytes/4 {
		return
	}
	wire, now := time.Duration(float64(p.WireTime(t.Bytes))/outletShare), time.Now()
	p.mu.Lock()
	wait := min(max(0, p.outletFree.Sub(now)), maxOutletWait)
	p.outletFree = now.Add(wait + wire)
	p.mu.Unlock()
	if t.Class != peer.Urgent && wait > timerGrain {
		sleep.For(ctx, wait-timerGrain)
	}
}
