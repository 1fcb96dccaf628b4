package api

import (
	"context"

	"harborline.example/tidewater/internal/object"
)

// CheckAwaited refuses a change of settings, or a release, whose client has left, given the request's own context.
// A client that has given up, perhaps on a box that was paused, may since have had a later change confirmed.
func CheckAwaited(ctx context.Context) error {
	if ctx.Err() != nil || ClientOf(ctx).Peer().HungUp() {
		return object.Refuse(object.NotNow, "the change was not made, since its client did not wait for the answer")
	}
	return nil
}
