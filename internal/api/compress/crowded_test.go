package compress

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// A smallDisk has room for a version or for its variants.
type smallDisk struct{ counter }

func (d *smallDisk) Publish(ctx context.Context, u api.Upload) (object.Record, error) {
	if !u.IsEncoded && d.staged.Load() > 0 {
		return object.Record{}, object.Refuse(object.NoRoom, "full")
	}
	return d.counter.Publish(ctx, u)
}

func TestAVersionWhoseVariantsTookItsRoomGoesWithoutThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		text := bytes.NewReader(bytes.Repeat([]byte("a"), leastBytes))
		if _, err := Publisher(new(smallDisk), noQuota).Publish(t.Context(), api.Upload{Name: "b/a.txt", Size: -1, Body: text}); err != nil {
			t.Error(err)
		}
	})
}
