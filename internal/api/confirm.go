package api

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/object"
)

// confirmWait is how long a read waits for the leader's word. That takes a few round trips, but this much lets the
// ledger's regular lease renewal bring it, should the request for an early one be lost.
const confirmWait = 1500 * time.Millisecond

var errUnconfirmed = object.Refuse(object.NotNow, "this box can't confirm with the ledger's leader that it is current; try again, or try another box")

// A Confirmer is the part of a Catalog that Confirm needs.
type Confirmer interface {
	Hosts
	CaughtUp(context.Context) error
	Position() object.Version
	WithCatchUpTime(context.Context, time.Duration) (context.Context, context.CancelFunc)
}

// Confirm returns a position that covers every write that was acknowledged before the call, once the box has reached it.
// As a Query's MinPosition, that gets the current version or a refusal.
func Confirm(ctx context.Context, catalog Confirmer) (object.Version, error) {
	if err := catalog.CaughtUp(ctx); err != nil {
		return 0, err
	}
	ctx, cancel := catalog.WithCatchUpTime(ctx, confirmWait)
	defer cancel()
	if catalog.Confirm(ctx, func() bool { return false }) != nil {
		return 0, errUnconfirmed
	}
	return catalog.Position(), nil
}
