package follow

import (
	"context"
	"sync"
	"time"

	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// renewalRequestGap is the least time between one box's requests for a lease renewal. All who wait meanwhile, its own
	// readers and its children, share the next. So no load makes the leader's work exceed 20 probes a second.
	renewalRequestGap = 50 * time.Millisecond
	// renewalRequestRetry is how long a lease renewal may take to come before it is asked for again, and from a backup parent as well.
	renewalRequestRetry = 400 * time.Millisecond
)

// Confirm returns once this box has everything that was committed before the call, or as soon as enough
// holds, or with ctx's error. The next lease renewal would show that, and Confirm asks for it to come early.
func (f *Follower) Confirm(ctx context.Context, enough func() bool) error {
	since := time.Now()
	for {
		// With no leader, parents may form a circle. The request would go round it for ever if stale boxes passed it on.
		if f.replica.Lease.Within(replica.LeaseTime) {
			nudge(f.renewalWanted)
		}
		round, cancel := context.WithTimeout(ctx, renewalRequestRetry)
		err := f.replica.Moved.Until(round, func() bool { return f.confirmed(since) || enough() })
		cancel()
		if err == nil || ctx.Err() != nil {
			return err
		}
	}
}

func (f *Follower) confirmed(since time.Time) bool { return !f.replica.Lease.AsOf().Before(since) }

// relayRenewalRequests passes requests for a lease renewal up the tree, or grants them if this box leads.
func (f *Follower) relayRenewalRequests(ctx context.Context) {
	var requests sync.WaitGroup // each ends within its timeouts, and they are spaced
	defer requests.Wait()
	for {
		select {
		case <-f.renewalWanted:
		case <-ctx.Done():
			return
		}
		since := time.Now()
		parent := f.Parent()
		if _, leading := f.voting(); leading {
			f.renewLease(ctx)
		} else if parent != "" {
			requests.Go(func() { f.askForRenewal(ctx, parent) })
			requests.Go(func() {
				if (f.net.Link(parent).Suspect || sleep.For(ctx, renewalRequestRetry)) && !f.confirmed(since) {
					f.askForRenewal(ctx, anyOf(f.backupParents()))
				}
			})
		}
		sleep.For(ctx, renewalRequestGap)
	}
}

func (f *Follower) askForRenewal(ctx context.Context, box roster.Box) {
	if box == "" {
		return
	}
	// The answer brings its own entries, since the poll that waits at the parent may be gathering a batch.
	fed, _ := f.voting()
	r, err := f.ask(ctx, box, poll{Bare: fed, WantRenewal: true}, holdTime+answerTime)
	if err != nil {
		return
	}
	if f.replica.Position() < r.position {
		defer f.Expedite()()
		f.Hint(box, r.position)
		f.reaches(ctx, r.position, answerTime)
	}
	f.adoptFreshness(r)
}
