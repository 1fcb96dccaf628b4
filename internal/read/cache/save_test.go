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

// withANewCopy plays a scenario on a cache that is running, and has just been given version 1.
func withANewCopy(t *testing.T, play func(c *Cache, medium *storetest.Disk, stop func())) {
	synctest.Test(t, func(t *testing.T) {
		medium := storetest.New(1 << 20)
		disk := medium.Mount()
		budget := store.NewBudget(1 << 20)
		floor, err := store.OpenFloor(disk, budget)
		c := Open(disk, budget, floor)
		v := newVersion(1, 900)
		if err := errors.Join(err, c.Put(v.Record, 0, buffer.Bytes{Data: v.chunks[0]}, v.hashes)); err != nil {
			t.Fatal(err)
		}
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go c.Run(ctx)
		play(c, medium, stop)
	})
}

func TestABoxThatStopsWritesItsLastDemandCopies(t *testing.T) {
	withANewCopy(t, func(_ *Cache, medium *storetest.Disk, stop func()) {
		stop()
		synctest.Wait()
		if len(medium.Files(folder)) != 1 {
			t.Error("the copy is gone")
		}
	})
}

func TestAHungDiskHoldsUpOnlyTheFirstReadersOfANewCopy(t *testing.T) {
	withANewCopy(t, func(c *Cache, medium *storetest.Disk, _ func()) {
		defer medium.Hang(folder)()
		<-c.Save(1)
		select {
		case <-c.Save(1):
		default:
			t.Error("a later reader waits too")
		}
	})
}

// outlastsAPowerCut reports whether a copy is on the disk as soon as its reader has been let go, if its sync takes so long.
func outlastsAPowerCut(t *testing.T, syncTime time.Duration) (isKept bool) {
	withANewCopy(t, func(c *Cache, medium *storetest.Disk, _ func()) {
		medium.Before(func(op, _ string) {
			if op == "sync" {
				time.Sleep(syncTime)
			}
		})
		<-c.Save(1)
		medium.LosePower(false)
		isKept = len(medium.Files(folder)) == 1
		time.Sleep(time.Minute) // for the syncs that were under way
	})
	return isKept
}

func TestANewCopyThatHasBeenServedOutlastsAPowerCutIfItsSyncsTakeUnderHalfASecond(t *testing.T) {
	if !outlastsAPowerCut(t, saveWait/4) {
		t.Error("the copy is gone, so in a cut the box would serve the version before")
	}
}
