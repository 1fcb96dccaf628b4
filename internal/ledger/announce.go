package ledger

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// announceEvery is how often a box tries again to get into the roster.
	announceEvery = 500 * time.Millisecond
	// maxCorrections is how many times a run puts its entry right. A dead run announces nothing more, so a few
	// are enough. Two live copies of a box would otherwise go on for ever. As it is, the one that started later has the last word.
	maxCorrections = 8
)

// stayAnnounced announces this box at its start, and after each snapshot, whose history may have given that announcement up.
// It does so again if its entry changes, since what a dead run announced may reach the leader after that.
func (l *Ledger) stayAnnounced(ctx context.Context) {
	var replaced atomic.Bool
	l.Watch(func(c Change) {
		if c.Reset {
			replaced.Store(true)
		}
	})
	self := l.config.Self
	corrections := 0
	for {
		l.announce(ctx)
		believed, _ := l.Roster().Lookup(self.Box)
		isWrong := func() bool {
			listed, isMember := l.Roster().Lookup(self.Box)
			return isMember && (listed.Addr != l.self().Addr || listed.DiskBytes != believed.DiskBytes)
		}
		isDue := func() bool { return replaced.Load() || corrections < maxCorrections && isWrong() }
		if l.replica.Reorganised.Until(ctx, isDue) != nil || ctx.Err() != nil {
			return
		}
		if !replaced.Swap(false) {
			corrections++
		}
	}
}

// announce puts this box in the roster, with its present address and disk.
func (l *Ledger) announce(ctx context.Context) {
	for l.replica.Moved.Until(ctx, func() bool { return l.replica.Lease.Within(replica.LeaseTime) }) == nil {
		self := l.self()
		listed, _ := l.Roster().Lookup(self.Box)
		self.Draining = listed.Draining
		self.Metered = listed.Metered
		if self == listed {
			return
		}
		err := l.announceOnce(ctx)
		if err == nil { // the roster may still differ, if it doesn't believe the disk
			return
		}
		if refusal, ok := errors.AsType[*object.Refusal](err); ok && refusal.Reason != object.NotNow {
			l.config.Log.Error("this box can't be in the roster", "err", err)
			return
		}
		if !sleep.For(ctx, announceEvery) {
			return
		}
	}
}

// announceOnce makes a new entry at every call, even if it changes nothing. So it serves a voter as its barrier.
func (w *Writer) announceOnce(ctx context.Context) error {
	return w.submit(ctx, catalog.Command{Op: catalog.OpAnnounce, Member: w.self()})
}
