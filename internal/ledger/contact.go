package ledger

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/api/contact"
	"harborline.example/tidewater/internal/object"
)

// WatchContact makes a record of this box's outages, for its ports to run and consult.
func (l *Ledger) WatchContact() *contact.Watch {
	var answered atomic.Pointer[time.Time]
	answered.Store(new(time.Time))
	return contact.New(contact.Config{
		Progress: func() (object.Version, time.Time) {
			return l.Position(), slices.MaxFunc([]time.Time{l.replica.Lease.AsOf(), *answered.Load()}, time.Time.Compare)
		},
		Confirm: func(ctx context.Context) {
			if !l.config.Self.Trusted {
				_ = l.follower.Confirm(ctx, func() bool { return false }) // it fails only as ctx ends
			} else if l.voter.IsInTouch(ctx) { // a confirmation would wait for disks, and a slow one would pass for a cut
				answered.Store(new(time.Now()))
			}
		},
		Changed:   l.Changed,
		RoundTrip: l.farthestVoter,
	})
}

func (l *Ledger) farthestVoter() (longest time.Duration) {
	members := l.Roster()
	for _, box := range l.Voters() {
		voter, _ := members.Lookup(box)
		if roundTrip, isMeasured := l.config.Net.RTT(voter.Site); isMeasured {
			longest = max(longest, roundTrip)
		}
	}
	return longest
}
