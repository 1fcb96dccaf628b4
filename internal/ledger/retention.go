package ledger

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// tickPoll is how soon the leader notices that a tick has left some of its sweep undone.
	tickPoll = time.Second
	// It then commits sweepsAtOnce entries, and rests for sweepRest. That is at most 40,000 names a second, and leaves every box time for other entries.
	sweepsAtOnce = 8
	sweepRest    = 50 * time.Millisecond
)

// A Retention says which of a bucket's old versions to keep.
type Retention = catalog.Retention

// RetentionKey is the setting that holds a bucket's Retention, as JSON.
func RetentionKey(bucket string) string { return catalog.RetentionPrefix + bucket }

// retain has the leader keep a sweep going until nothing is due. It decides nothing: see catalog.OpSweep.
func (d *desk) retain(ctx context.Context) {
	for sleep.For(ctx, tickPoll) {
		reorganised := d.replica.Reorganised.Next()
		if d.catalog.Summary().VoterSet.Leader != d.config.Self.Box {
			select {
			case <-reorganised: // an election is an entry
			case <-ctx.Done():
			}
			continue
		}
		for d.catalog.NeedsSweep() && sleep.For(ctx, sweepRest) {
			if err := d.proposeSweeps(ctx); err != nil {
				d.config.Log.Debug("the sweep will go on later", "err", err)
				break
			}
		}
	}
}

func (d *desk) proposeSweeps(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, writeTime)
	defer cancel()
	var proposals errgroup.Group
	for range sweepsAtOnce {
		proposals.Go(func() error {
			_, err := d.voter.Propose(ctx, catalog.Command{Op: catalog.OpSweep})
			return err
		})
	}
	return proposals.Wait()
}
