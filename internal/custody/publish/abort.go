package publish

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// maxAborts keeps a struggling leader from being asked twice about everything. The other doubts last until their tickets end.
	maxAborts   = 64
	abortPause  = time.Second
	abortWithin = time.Minute // by when most tickets have ended anyway
)

// abortCommit ends the doubt about a commit that was never answered, so that its bytes needn't lie on three disks until the
// ticket ends. It asks for the same commit again, on a condition that can't hold. The ledger gives every repeat of a request
// the result of whichever came first: so either the record is there already, or it is now refused for good.
func (u *upload) abortCommit(ctx context.Context) {
	select {
	case u.aborts <- struct{}{}:
		defer func() { <-u.aborts }()
	default:
		return
	}
	ctx, cancel := context.WithTimeout(ctx, abortWithin)
	defer cancel()
	for sleep.For(ctx, abortPause) {
		_, err := u.cfg.Ledger.Commit(ctx, u.draft, object.Condition{Absent: true, Present: true}, u.ticket)
		if err == nil {
			return
		} else if object.AsRefusal(err).Reason == object.ConditionFailed {
			u.withdraw(ctx)
			return
		}
	}
}
