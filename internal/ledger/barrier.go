package ledger

import (
	"context"

	"harborline.example/tidewater/internal/object"
)

// ErrOutOfTouch refuses an operator's request that needs the leader's word.
var ErrOutOfTouch = object.Refuse(object.NotNow, "this box is out of touch with the ledger's leader; try again, or see: tidewater status")

// CatchUpForOrder returns once this box has every entry that was committed before the call. Unlike CatchUp it does not
// refuse for a fork's alarm, or for a catalogue that differs from the voters', since it takes orders to end those.
func (f *Freshness) CatchUpForOrder(ctx context.Context) error {
	ctx, cancel := f.withPatience(ctx)
	defer cancel()
	if !f.AwaitFresh(ctx) || f.follower.Confirm(ctx, func() bool { return false }) != nil {
		return ErrOutOfTouch
	}
	return nil
}
