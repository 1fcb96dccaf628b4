package ledger

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

// auditRetry follows a try that found no leader.
const auditRetry = time.Second

// Vouch has this box vote on an operator's word that its disk has not been put back.
func (l *Ledger) Vouch(ctx context.Context) error {
	if err := l.voter.Vouch(); err != nil {
		return err
	}
	if who, isClient := caller.Of(ctx); isClient {
		l.vouchedBy.Store(&who.Tokens)
	}
	return nil
}

// auditVouches puts the latest vouch in the audit trail, once there is a leader. The entry rests on the operator's token.
func (l *Ledger) auditVouches(ctx context.Context) {
	for l.replica.Moved.Until(ctx, func() bool { return l.vouchedBy.Load() != nil }) == nil {
		tokens := l.vouchedBy.Load()
		if l.AwaitFresh(ctx) {
			err := l.Set(caller.With(ctx, caller.Caller{Tokens: *tokens}), catalog.VouchPrefix+string(l.config.Self.Box), nil)
			if err == nil || object.AsRefusal(err).Reason != object.NotNow {
				l.vouchedBy.CompareAndSwap(tokens, nil)
			}
		}
		if !sleep.For(ctx, auditRetry) {
			return
		}
	}
}
