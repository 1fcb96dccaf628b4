package ledger

import (
	"context"
	"strconv"

	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

// putBackPrefix and a trusted box's name are the setting that holds a position from after its last restore.
const putBackPrefix = "put-back/"

// NotePutBack records that this trusted box was put back from a backup, so that the history may have lost its end. In the log that
// looks like any election, and no holder need have heard of what was lost. It tries until it has succeeded or ctx ends.
// Until then a holder keeps such an upload InDoubt.
func (l *Ledger) NotePutBack(ctx context.Context) error {
	key := putBackPrefix + string(l.config.Self.Box)
	for l.replica.Moved.Until(ctx, func() bool { return l.replica.Lease.Within(replica.LeaseTime) }) == nil {
		if l.Set(ctx, key, strconv.AppendUint(nil, uint64(l.Position()), 10)) == nil {
			return nil
		}
		if !sleep.For(ctx, announceEvery) {
			break
		}
	}
	return ctx.Err()
}

// putBackSince reports whether a trusted box has been put back from a backup since a position.
func (l *Ledger) putBackSince(position object.Version) bool {
	for _, value := range l.Settings(putBackPrefix) {
		noted, err := strconv.ParseUint(string(value), 10, 64)
		if err != nil || position < object.Version(noted) {
			return true
		}
	}
	return false
}
