package ledger

import (
	"context"
	"strconv"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/sys/sleep"
)

// NotePutBack records that this trusted box was put back from a backup, so that the history may have lost its end. In the log that
// looks like any election, and no holder need have heard of what was lost. It tries until it has succeeded or ctx ends.
// Until then a holder keeps such an upload InDoubt.
func (l *Ledger) NotePutBack(ctx context.Context) error {
	for l.replica.Moved.Until(ctx, func() bool { return l.replica.Lease.Within(replica.LeaseTime) }) == nil {
		if l.setPutBack(ctx) == nil {
			return nil
		}
		if !sleep.For(ctx, announceEvery) {
			break
		}
	}
	return ctx.Err()
}

func (l *Ledger) setPutBack(ctx context.Context) error {
	if l.voter.StartedCold() {
		if err := l.Set(ctx, catalog.RestoredKey, strconv.AppendUint(nil, l.catalog.Summary().Tick, 10)); err != nil {
			return err
		}
	}
	return l.Set(ctx, catalog.PutBackPrefix+string(l.config.Self.Box), strconv.AppendUint(nil, uint64(l.Position()), 10))
}
