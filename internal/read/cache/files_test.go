package cache

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/store/storetest"
	"harborline.example/tidewater/internal/sys/buffer"
)

func TestADemandCopyOutlastsAPowerCutMomentsAfterItWasMade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		medium := storetest.New(1 << 20)
		start := func() *Cache {
			disk := medium.Mount()
			budget := store.NewBudget(1 << 20)
			floor, err := store.OpenFloor(disk, budget)
			if err != nil {
				t.Fatal(err)
			}
			return Open(disk, budget, floor)
		}
		c := start()
		ctx, stop := context.WithCancel(t.Context())
		go c.Run(ctx)
		v := newVersion(1, 900)
		if err := c.Put(v.Record, 0, buffer.Bytes{Data: v.chunks[0]}, v.hashes); err != nil {
			t.Error(err)
		}
		time.Sleep(2 * writeDelay)
		stop()
		medium.LosePower(false)
		if _, isWhole := start().Chunk(v.Record, 0, false); !isWhole {
			t.Error("the copy is gone")
		}
	})
}
