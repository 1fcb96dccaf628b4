package cache

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/store/storetest"
	"harborline.example/tidewater/internal/sys/buffer"
)

func TestADemandCopyOutlastsAPowerCutMomentsAfterItWasMade(t *testing.T) {
	if err := losePowerAfter(t, func(*Cache) { time.Sleep(2 * writeDelay) }); err != nil {
		t.Error(err)
	}
}

func TestADemandCopyOutlastsAPowerCutAsSoonAsItIsSaved(t *testing.T) {
	if err := losePowerAfter(t, func(c *Cache) { <-c.Save(1) }); err != nil {
		t.Error(err)
	}
}

// losePowerAfter makes a demand copy, and gives an error if a power cut after a wait takes it.
func losePowerAfter(t *testing.T, wait func(*Cache)) (loss error) {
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
		wait(c)
		medium.LosePower(false)
		stop()
		if _, isWhole := start().Chunk(v.Record, 0, false); !isWhole {
			loss = errors.New("the copy is gone")
		}
	})
	return loss
}
