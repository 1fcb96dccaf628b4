package read

import (
	"context"
	"errors"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// opinionWait is how long a read at a box whose sync hangs waits for a trusted box's word: the half second before that is asked for, and a few round trips.
const opinionWait = 1500 * time.Millisecond

// vouchedFor is for a box that may answer nothing on its own word. If that is only because a sync hangs, and a trusted box says that
// the name has not changed, it gives the query to go on with. That admits no older version, since the box is not cut off. Otherwise it gives nil.
func (r *Reader) vouchedFor(ctx context.Context, q api.Query, unfit error) *api.Query {
	if !errors.Is(unfit, object.ErrSyncHangs) {
		return nil
	}
	position := r.Catalog.Position()
	newest, isKnown := r.Catalog.Newest(q.Name)
	isOfNewest := q.Version == 0 || q.Version == newest.Version
	if !isKnown || !isOfNewest || max(q.MinVersion, q.MinPosition) > position {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, opinionWait)
	defer cancel()
	opinion := r.opinion(&q)
	for opinion == object.NoOpinion && ctx.Err() == nil && r.wait(ctx, r.Catalog.Position()) == nil {
		opinion = r.opinion(&q)
	}
	if opinion != object.Unchanged {
		return nil
	}
	q.MinVersion = max(q.MinVersion, newest.Version)
	return &q
}
