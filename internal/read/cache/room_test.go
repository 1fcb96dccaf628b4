package cache

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/store/storetest"
	"harborline.example/tidewater/internal/sys/buffer"
)

const smallDisk = 4 << 20

// withAFullDisk plays a scenario on a running cache whose budget is full of copies, and whose oldest copies make way.
func withAFullDisk(t *testing.T, play func(c *Cache, budget *store.Budget, medium *storetest.Disk, held []version)) {
	synctest.Test(t, func(t *testing.T) {
		medium := storetest.New(2 * smallDisk)
		c, budget := start(t, medium, smallDisk)
		var held []version
		for {
			v := newVersion(len(held)+1, 30_000)
			if errors.Is(c.Put(v.Record, 0, buffer.Bytes{Data: v.chunks[0]}, v.hashes), store.ErrBudgetFull) {
				break
			}
			held = append(held, v)
		}
		budget.OnPressure(func(need int64) {
			for i := 0; i < len(held) && c.Freed() < need; i++ {
				c.Drop(held[i].PieceOf(0))
			}
			c.GiveBack(need)
		})
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go c.Run(ctx)
		time.Sleep(2 * writeDelay)
		play(c, budget, medium, held)
	})
}

func TestOnlyTheDroppedCopiesMakeWayForTheFloorWhereverTheyAreInThePack(t *testing.T) {
	withAFullDisk(t, func(_ *Cache, budget *store.Budget, medium *storetest.Disk, held []version) {
		if err := budget.ReserveFloor(smallDisk / 2); err != nil {
			t.Fatal(err)
		}
		if medium.Used() > smallDisk/2 {
			t.Errorf("%d bytes are still on the disk", medium.Used())
		}
		medium.LosePower(false)
		c, _ := start(t, medium.Clone(), smallDisk)
		for _, v := range held[len(held)*6/10:] {
			if !canRead(c, v) {
				t.Fatalf("version %d of %d is gone", v.Version, len(held))
			}
		}
	})
}

func TestSmallFloorCopiesOnAFullDiskWaitForNoSync(t *testing.T) {
	withAFullDisk(t, func(_ *Cache, budget *store.Budget, medium *storetest.Disk, _ []version) {
		medium.Before(func(string, string) { time.Sleep(time.Millisecond) })
		for range 50 {
			began := time.Now()
			if err := budget.ReserveFloor(10_000); err != nil || time.Since(began) > 0 {
				t.Fatalf("a reservation took %v, and gave %v", time.Since(began), err)
			}
			time.Sleep(2 * tickEvery)
		}
		medium.Before(nil)
		time.Sleep(time.Second)
	})
}

func TestTheRoomOfDissolvedCopiesIsGivenBackUnaskedOnceTheDiskTakesChanges(t *testing.T) {
	withAFullDisk(t, func(c *Cache, budget *store.Budget, medium *storetest.Disk, held []version) {
		medium.RefuseChanges(syscall.EROFS)
		for _, v := range held {
			c.Drop(v.PieceOf(0))
		}
		time.Sleep(3 * writeDelay)
		if budget.Usage().Demand < medium.Used() {
			t.Errorf("%d bytes are reserved, and %d are on the disk", budget.Usage().Demand, medium.Used())
		}
		medium.RefuseChanges(nil)
		time.Sleep(3 * writeDelay)
		if budget.Usage().Demand != 0 || medium.Used() != 0 {
			t.Errorf("%d bytes are reserved, and %d are on the disk", budget.Usage().Demand, medium.Used())
		}
	})
}

func TestAFailedWriteCostsNoCopyIfTheDiskIsMended(t *testing.T) {
	for _, failure := range []error{syscall.ENOSPC, syscall.EIO, syscall.EROFS} {
		medium := storetest.New(smallDisk)
		c, _ := start(t, medium, smallDisk)
		before := newVersion(1, 300_000)
		during := newVersion(2, 300_000)
		after := newVersion(3, 300_000)
		put(t, c, before)
		c.Flush()
		medium.RefuseChanges(failure)
		put(t, c, during)
		c.Flush()
		losses := c.Losses()
		c.Flush()
		if !canRead(c, during) || c.Losses() == losses {
			t.Errorf("during %v, what was not written can't be read, or passes for saved", failure)
		}
		piece := during.PieceOf(0)
		if c.Lasting(piece) != 0 {
			t.Errorf("during %v, what is only in memory passes for lasting", failure)
		}
		medium.RefuseChanges(nil)
		put(t, c, after)
		c.Flush()
		if c.Lasting(piece) == 0 || c.Lasting(piece) != c.Held(piece) {
			t.Errorf("after %v, chunks %b of %b last", failure, c.Lasting(piece), c.Held(piece))
		}
		medium.LosePower(false)
		c, _ = start(t, medium, smallDisk)
		if !canRead(c, before) || !canRead(c, during) || !canRead(c, after) {
			t.Errorf("%v cost a copy", failure)
		}
	}
}

func TestACopyThatAFullDiskRefusedIsWrittenUnaskedOnceThereIsRoom(t *testing.T) {
	withANewCopy(t, func(_ *Cache, medium *storetest.Disk, _ func()) {
		medium.RefuseChanges(syscall.ENOSPC)
		time.Sleep(time.Hour)
		medium.RefuseChanges(nil)
		time.Sleep(2 * writeDelay)
		medium.LosePower(false)
		if !hasTheCopy(t, medium) {
			t.Error("the copy is gone")
		}
	})
}

func TestWhatADiskRefusesTakesBoundedMemoryWhichADropFrees(t *testing.T) {
	const copyBytes = 1 << 20
	medium := storetest.New(4 * maxRefusedBytes)
	c, _ := start(t, medium, 4*maxRefusedBytes)
	medium.RefuseChanges(syscall.ENOSPC)
	var last version
	for i := range maxRefusedBytes/copyBytes + 2 {
		last = newVersion(i+1, copyBytes)
		put(t, c, last)
		c.Flush()
	}
	if c.refusedBytes > maxRefusedBytes || c.Has(last.Record, 0) {
		t.Errorf("it keeps %d bytes in memory", c.refusedBytes)
	}
	for _, piece := range c.Pieces(0) {
		c.Drop(piece)
	}
	if c.refusedBytes != 0 || len(c.refused) != 0 {
		t.Errorf("with no copies it keeps %d bytes in memory", c.refusedBytes)
	}
}

func TestABoxWhoseBudgetWasLoweredStartsWithinItAndKeepsWhatFits(t *testing.T) {
	withAFullDisk(t, func(_ *Cache, _ *store.Budget, medium *storetest.Disk, held []version) {
		medium = medium.Clone()
		c, budget := start(t, medium, smallDisk/2)
		kept := 0
		for _, v := range held {
			if canRead(c, v) {
				kept++
			}
		}
		if budget.Overdrawn() || medium.Used() > budget.Usage().Demand || kept < len(held)*45/100 {
			t.Errorf("%d of %d copies are kept in %d bytes, and the budget says %+v", kept, len(held), medium.Used(), budget.Usage())
		}
	})
}

func TestCopiesAreKeptAgainAfterThePackIsTakenAwayOrReplaced(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"removed":            os.Remove,
		"its folder removed": func(path string) error { return os.RemoveAll(filepath.Dir(path)) },
		"emptied":            func(path string) error { return os.Truncate(path, 0) },
		"made a folder":      func(path string) error { return errors.Join(os.Remove(path), os.Mkdir(path, 0o755)) },
	} {
		dir := t.TempDir()
		c, _ := open(t, dir, smallDisk)
		before := newVersion(1, 100_000)
		after := newVersion(2, 100_000)
		put(t, c, before)
		c.Flush()
		c.closePack()
		if err := damage(filepath.Join(dir, packPath)); err != nil {
			t.Fatal(err)
		}
		put(t, c, after)
		c.Flush()
		if _, ok := c.Chunk(before.Record, 0, true); ok {
			t.Errorf("with the pack %s, something was served", name)
		}
		c, _ = open(t, dir, smallDisk)
		if !canRead(c, after) {
			t.Errorf("with the pack %s, a new copy was not kept", name)
		}
	}
}

func TestTheBytesOfADissolvedCopyLeaveThePackThoughItKeepsItsLength(t *testing.T) {
	withAFullDisk(t, func(c *Cache, _ *store.Budget, medium *storetest.Disk, held []version) {
		gone := held[len(held)/2]
		c.Drop(gone.PieceOf(0))
		time.Sleep((wipeTicks + 1) * tickEvery)
		for part := range slices.Chunk(gone.chunks[0], 1024) {
			if bytes.Contains(medium.Files(packPath)[packPath], part) {
				t.Fatal("some of it is still there")
			}
		}
		for _, v := range held {
			if v.Version != gone.Version && !canRead(c, v) {
				t.Fatalf("version %d went with it", v.Version)
			}
		}
	})
}
