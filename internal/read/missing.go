package read

import (
	"context"
	"errors"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// missingNameWait is the longest that a read of a name with no record is held for a beat. Most such
// names were never published, and with no leader every box would fill with their readers.
const missingNameWait = 1800 * time.Millisecond

// awaitsOnlyABeat reports whether a read was refused because its name has no record, and nothing
// suggests that one exists: its client has seen no more than this box, which has heard of no more.
func (r *Reader) awaitsOnlyABeat(q *api.Query, refusal error) bool {
	why, isKnown := errors.AsType[*setback](refusal)
	if !isKnown || !why.lacksEntries || q.Version != 0 || q.MinVersion != 0 {
		return false
	}
	_, hasRecord := r.Catalog.Newest(q.Name)
	return !hasRecord && max(q.MinPosition, r.Catalog.Advertised()) <= r.Catalog.Position()
}

// awaitTurnOrBeat is awaitTurn, but it gives a missing name up after missingNameWait.
func (r *Reader) awaitTurnOrBeat(ctx context.Context, h *heldRead, q *api.Query, refusal error) verdict {
	if !r.awaitsOnlyABeat(q, refusal) {
		return r.awaitTurn(ctx, h)
	}
	brief, cancel := context.WithDeadline(ctx, h.began.Add(missingNameWait))
	defer cancel()
	if brief.Err() != nil {
		return noBeat
	}
	return r.awaitTurn(brief, h)
}

// refuseMissing tells the client to ask no site-mate, if those share this box's lack of beats.
func (r *Reader) refuseMissing(refusal error) error {
	if r.isFreshNow() || r.Catalog.Awake() < missingNameWait || r.Locator.Alone() {
		return refusal
	}
	return object.RefuseUntilLater("%s", object.AsRefusal(refusal).Detail)
}
