package ledger

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// The leader commits up to sweepsAtOnce entries, and rests for sweepRest. That is at most 40,000 names a second, and leaves every box time for other entries.
	sweepsAtOnce = 8
	sweepRest    = 50 * time.Millisecond
	// sweepSpread is the time over which a tick's sweep is spread, so that its erasures don't hold up
	// publishes. A tick finds a name up to 25 s late, and the promise is 30.
	sweepSpread = 4 * time.Second
	// leastSweepPlan is the fewest entries that a sweep is paced for: about 10,000 names.
	leastSweepPlan = 40
	// sweepRetry follows a sweep that could not be committed.
	sweepRetry = time.Second
)

// A Retention says which of a bucket's old versions to keep.
type Retention = catalog.Retention

// RetentionKey is the setting that holds a bucket's Retention, as JSON.
func RetentionKey(bucket string) string { return catalog.RetentionPrefix + bucket }

// retain has the leader keep a sweep going until nothing is due. It decides nothing: see catalog.OpSweep.
func (d *desk) retain(ctx context.Context) {
	var lastEntries int
	for ctx.Err() == nil {
		_ = d.replica.Reorganised.Until(ctx, d.isNamedLeader) // an election is an entry
		_ = d.replica.Moved.Until(ctx, func() bool { return !d.isNamedLeader() || d.catalog.NeedsSweep() })
		entries, err := d.sweep(ctx, lastEntries)
		if err != nil {
			d.config.Log.Debug("the sweep will go on later", "err", err)
			sleep.For(ctx, sweepRetry)
		}
		lastEntries = entries
	}
}

func (d *desk) isNamedLeader() bool { return d.catalog.Summary().VoterSet.Leader == d.config.Self.Box }

// sweep commits entries until nothing is due, and returns how many. It is paced for as many as the last sweep took.
func (d *desk) sweep(ctx context.Context, lastEntries int) (entries int, _ error) {
	began := time.Now()
	for d.isNamedLeader() && d.catalog.NeedsSweep() && sleep.For(ctx, sweepRest) {
		count := sweepsDue(time.Since(began), entries, lastEntries)
		if err := d.proposeSweeps(ctx, count); err != nil {
			return entries, err
		}
		entries += count
	}
	return entries, nil
}

// sweepsDue is how many entries to commit now, so long into a sweep that has had some.
func sweepsDue(elapsed time.Duration, entries, lastEntries int) int {
	if elapsed >= sweepSpread {
		return sweepsAtOnce
	}
	planned := max(leastSweepPlan, lastEntries+lastEntries/8) // an eighth more, so that a steady load ends in time
	due := 1 + int(time.Duration(planned)*elapsed/sweepSpread)
	return min(due-entries, sweepsAtOnce)
}

func (d *desk) proposeSweeps(ctx context.Context, count int) error {
	ctx, cancel := context.WithTimeout(ctx, writeTime)
	defer cancel()
	var proposals errgroup.Group
	for range count {
		proposals.Go(func() error {
			_, err := d.voter.Propose(ctx, catalog.Command{Op: catalog.OpSweep})
			return err
		})
	}
	return proposals.Wait()
}
