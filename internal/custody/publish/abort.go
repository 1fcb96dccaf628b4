package publish

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// maxAborts bounds the aborts in progress, so that a struggling leader isn't asked twice about everything.
	// Any other unanswered commit stays unresolved until its ticket ends.
	maxAborts = 64
	// An abort is tried every abortPause for abortWithin, by when most tickets have ended anyway.
	abortPause  = time.Second
	abortWithin = time.Minute
)

// abortCommit resolves a commit that was never answered, so that its bytes needn't lie on three disks until the
// ticket ends.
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
		err := recommit(ctx, u.cfg.Ledger, u.draft, u.ticket)
		if err == nil {
			return
		}
		if object.AsRefusal(err).Reason == object.ConditionFailed {
			u.withdraw(ctx)
			return
		}
	}
}

// recommit asks for the same commit again, on a condition that can't hold. The ledger gives every repeat of a request
// the result of whichever came first: so either the record is there already, or it is now refused for good.
func recommit(ctx context.Context, l Ledger, draft object.Record, ticket ledger.Ticket) error {
	_, err := l.Commit(ctx, draft, object.Never(), ticket)
	return err
}

// settler makes the Settle of an api.Unanswered. That may be kept for hours, so it holds on to none of the upload's bytes.
func (u *upload) settler() func(context.Context) error {
	l := u.cfg.Ledger
	draft := u.draft
	ticket := u.ticket
	return func(ctx context.Context) error {
		if _, outcome := l.Outcome(draft.Upload, ticket); outcome != ledger.Pending {
			return nil
		}
		err := recommit(ctx, l, draft, ticket)
		if err != nil && object.AsRefusal(err).Reason == object.NotNow {
			return err
		}
		return nil
	}
}
