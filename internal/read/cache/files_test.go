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
	"harborline.example/tidewater/internal/sys/knownbug"
)

func TestADemandCopyOutlastsAPowerCutMomentsAfterItWasMade(t *testing.T) {
	if err := losePowerAfter(t, 2*writeDelay); err != nil {
		t.Error(err)
	}
}

func TestADemandCopyOutlastsAPowerCutAsSoonAsItIsServed(t *testing.T) {
	knownbug.Expect(t, "power-cut-takes-back-a-served-version", losePowerAfter(t, 0))
}

// losePowerAfter makes a demand copy, and gives an error if a power cut so much later takes it.
func losePowerAfter(t *testing.T, wait time.Duration) (loss error) {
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
		time.Sleep(wait)
		stop()
		medium.LosePower(false)
		if _, isWhole := start().Chunk(v.Record, 0, false); !isWhole {
			loss = errors.New("the copy is gone")
		}
	})
	return loss
}
