package cache

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/custody/store/storetest"
)

// withANewCopy plays a scenario on a cache that is running, and has just been given version 1.
func withANewCopy(t *testing.T, play func(c *Cache, medium *storetest.Disk, stop func())) {
	synctest.Test(t, func(t *testing.T) {
		medium := storetest.New(1 << 20)
		c, _ := start(t, medium, 1<<20)
		put(t, c, newVersion(1, 900))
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
		if !hasTheCopy(t, medium) {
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
		isKept = hasTheCopy(t, medium)
		time.Sleep(time.Minute) // for the syncs that were under way
	})
	return isKept
}

func TestANewCopyThatHasBeenServedOutlastsAPowerCutIfItsSyncsTakeUnderHalfASecond(t *testing.T) {
	if !outlastsAPowerCut(t, saveWait/4) {
		t.Error("the copy is gone, so in a cut the box would serve the version before")
	}
}

// hasTheCopy starts a box on a disk, and reports whether it can read version 1.
func hasTheCopy(t *testing.T, medium *storetest.Disk) bool {
	c, _ := start(t, medium.Clone(), 1<<20)
	return canRead(c, newVersion(1, 900))
}

func TestAReaderWaitsForOneSyncAndForNoneIfItsCopyHasBeenSynced(t *testing.T) {
	withANewCopy(t, func(c *Cache, medium *storetest.Disk, _ func()) {
		time.Sleep(2 * writeDelay)
		if c.Save(1) != nil {
			t.Error("a reader waits for a copy that is on the disk")
		}
		var syncs atomic.Int32
		medium.Before(func(op, _ string) {
			if op == "sync" || op == "syncdir" {
				syncs.Add(1)
			}
		})
		put(t, c, newVersion(2, 200_000))
		put(t, c, newVersion(3, 900))
		<-c.Save(2)
		if syncs.Load() != 1 || c.Save(3) != nil {
			t.Errorf("two copies took %d syncs, or need another", syncs.Load())
		}
	})
}

func TestAChunkThatComesDuringASyncIsNotTakenForSavedByIt(t *testing.T) {
	withANewCopy(t, func(c *Cache, medium *storetest.Disk, _ func()) {
		medium.Before(func(op, _ string) {
			if op == "sync" {
				time.Sleep(saveWait / 10)
			}
		})
		c.Save(1)
		synctest.Wait()
		late := newVersion(2, 900)
		put(t, c, late)
		<-c.Save(2)
		medium.LosePower(false)
		if restarted, _ := start(t, medium.Clone(), 1<<20); !canRead(restarted, late) {
			t.Error("the copy is gone")
		}
	})
}

func TestACopyThatAKilledBoxHadNotSyncedIsSyncedBeforeItCountsAsSaved(t *testing.T) {
	medium := storetest.New(1 << 20)
	c, _ := start(t, medium, 1<<20)
	put(t, c, newVersion(1, 900))
	medium.Before(func(op, _ string) {
		if op == "sync" {
			medium.Unmount()
		}
	})
	c.Flush()
	medium.Before(nil)
	start(t, medium, 1<<20)
	medium.LosePower(false)
	if !hasTheCopy(t, medium) {
		t.Error("the copy is gone")
	}
}
