package web

import (
	"context"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/object"
)

// maxRemoving is how many of a rollback's deletions are on their way to the ledger at once.
const maxRemoving = 32

// keepRemoved deletes the names that a rollback has left out, if the release that it undid had brought
// them back. They would otherwise be read for a day, like any that a release drops.
func (fe *Frontend) keepRemoved(ctx context.Context, bucket string, rollback deployment) error {
	var deletions errgroup.Group
	deletions.SetLimit(maxRemoving)
	for _, key := range rollback.Removed {
		name := object.Name(bucket + "/" + key)
		newest, _ := fe.cfg.Catalog.Newest(name)
		isDropped := newest.Stored != 0 && newest.Version < rollback.Release && !fe.cfg.Catalog.IsInRelease(name, newest.Stored)
		if !isDropped || fe.cfg.Catalog.Bucket(bucket).Powers.IsWritable(key) {
			continue
		}
		deletions.Go(func() error {
			err := fe.cfg.Releaser.Drop(ctx, name, newest.Version)
			if err == nil || object.AsRefusal(err).Reason == object.ConditionFailed { // it has been written since
				return nil
			}
			return object.Refuse(object.NotNow, "the rollback is release %d, but %s may still be served, though it had been removed; "+
				"remove it again with: tidewater rm (%v)", rollback.Release, name, err)
		})
	}
	return deletions.Wait()
}
