package ledger

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/api/contact"
	"harborline.example/tidewater/internal/object"
)

// WatchContact makes a record of this box's outages, for its ports to run and consult.
func (l *Ledger) WatchContact() *contact.Watch {
	return contact.New(contact.Config{
		Progress:  func() (object.Version, time.Time) { return l.Position(), l.replica.Lease.AsOf() },
		Confirm:   func(ctx context.Context) { _ = l.follower.Confirm(ctx, func() bool { return false }) }, // it fails only as ctx ends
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
