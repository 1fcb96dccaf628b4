package repair

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

// A link may have any speed, so a transfer has no deadline. It ends on silence, and not because whoever asked for it has
// stopped waiting. That box can't tell a thin link from a lie, and must look elsewhere. If it asks again, it gets the same copy.

const (
	// transferSilence is how long a box's transfers may bring nothing at all.
	transferSilence = time.Minute
	// They share a link, so one of them may bring nothing for about as long as all the others could take over a chunk each.
	longestTransferSilence = sharedSlots * transferSilence
	// transferCheckInterval is how often that is looked at.
	transferCheckInterval = 5 * time.Second
)

// An arrival is when bytes last came, and how many have.
type arrival struct {
	at    atomic.Pointer[time.Time]
	bytes atomic.Int64
}

func (a *arrival) note() { a.at.Store(new(time.Now())) }

func (a *arrival) isWithin(d time.Duration) bool {
	at := a.at.Load()
	return at != nil && time.Since(*at) < d
}

// A transfer is the writer for one version's bytes, and notes their coming.
type transfer struct {
	w        io.Writer
	own, all *arrival
}

func (t transfer) Write(p []byte) (int, error) {
	t.own.note()
	t.all.note()
	t.all.bytes.Add(int64(max(len(p), leastProgressBytes)))
	return t.w.Write(p)
}

func (t transfer) isAlive() bool {
	isQueued := t.all.isWithin(transferSilence) && t.own.isWithin(longestTransferSilence)
	return t.own.isWithin(transferSilence) || isQueued
}

// beginTransfer wraps w for a Pull. The context lasts while bytes come and the version is not erased, nor given up
// to another box, which may need the source's link. The caller must end it.
func (rp *Repairer) beginTransfer(v object.Version, w io.Writer) (ctx context.Context, watched io.Writer, end func()) {
	t := transfer{w: w, own: new(arrival), all: &rp.arrived}
	t.own.note()
	ctx, end = context.WithCancel(rp.life)
	go func() {
		for sleep.For(ctx, transferCheckInterval) {
			rec, _, gone := rp.lookup(v)
			if gone || !t.isAlive() || rp.isRidOf(rec.Copyset) {
				end()
			}
		}
	}()
	return ctx, t, end
}
