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
	// beatRequestGap is the least time between one box's requests for a beat. All who wait meanwhile, its own
	// readers and its children, share the next. So no load makes the leader's work exceed 20 probes a second.
	beatRequestGap = 50 * time.Millisecond
	// beatRequestRetry is how long a beat may take to come before it is asked for again, and from a backup parent as well.
	beatRequestRetry = 400 * time.Millisecond
)

// Confirm returns once this box has everything that was committed before the call, or as soon as enough
// holds, or with ctx's error. The next beat would show that, and Confirm asks for it to come early.
func (f *Follower) Confirm(ctx context.Context, enough func() bool) error {
	since := time.Now()
	for {
		// With no leader, parents may form a circle. The request would go round it for ever if stale boxes passed it on.
		if f.replica.Lease.Within(replica.LeaseTime) {
			nudge(f.beatWanted)
		}
		round, cancel := context.WithTimeout(ctx, beatRequestRetry)
		err := f.replica.Moved.Until(round, func() bool { return f.confirmed(since) || enough() })
		cancel()
		if err == nil || ctx.Err() != nil {
			return err
		}
	}
}

func (f *Follower) confirmed(since time.Time) bool { return !f.replica.Lease.AsOf().Before(since) }

// relayBeatRequests passes requests for a beat up the tree, or grants them if this box leads.
func (f *Follower) relayBeatRequests(ctx context.Context) {
	var requests sync.WaitGroup // each ends within its timeouts, and they are spaced
	defer requests.Wait()
	for {
		select {
		case <-f.beatWanted:
		case <-ctx.Done():
			return
		}
		since, parent := time.Now(), f.Parent()
		if _, leading := f.voting(); leading {
			f.beat(ctx)
		} else if parent != "" {
			requests.Go(func() { f.askForBeat(ctx, parent) })
			requests.Go(func() {
				if (f.net.Link(parent).Suspect || sleep.For(ctx, beatRequestRetry)) && !f.confirmed(since) {
					f.askForBeat(ctx, anyOf(f.backupParents()))
				}
			})
		}
		sleep.For(ctx, beatRequestGap)
	}
}

func (f *Follower) askForBeat(ctx context.Context, box roster.Box) {
	if box == "" {
		return
	}
	if r, err := f.ask(ctx, box, poll{Bare: true, WantBeat: true}, holdTime+answerTime); err == nil {
		f.Hint(box, r.position)
		f.reaches(ctx, r.position, answerTime)
		f.believe(r)
	}
}
