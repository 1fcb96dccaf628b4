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
		Progress: func() (object.Version, time.Time) { return l.Position(), l.replica.Lease.AsOf() },
		Confirm: func(ctx context.Context) bool {
			if l.config.Self.Trusted {
				return l.voter.IsInTouch(ctx) // a confirmation would wait for disks, and a slow one would pass for a cut
			}
			return l.follower.Confirm(ctx, func() bool { return false }) == nil
		},
		Proposes:  l.config.Self.Trusted,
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
