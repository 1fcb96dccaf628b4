package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/store/storetest"
	"harborline.example/tidewater/internal/object"
)

func TestReadsOfAHungDiskAreGivenUpAndSoonNotTried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := storetest.New(1 << 20)
		floor := open(t, disk.Mount(), 1<<20)
		var records []object.Record
		for id := range byte(10) {
			rec, _ := mustSave(t, floor, id+1, 100)
			records = append(records, rec)
		}
		release := disk.Hang("floor/")
		defer release()
		began := time.Now()
		for _, rec := range records {
			_, err := floor.Chunk(rec, 0)
			if !errors.Is(err, store.ErrStalled) || floor.Has(rec) {
				t.Errorf("a read gave %v, and the copy is offered: %v", err, floor.Has(rec))
			}
		}
		if waited := time.Since(began); waited > 15*time.Second || !errors.Is(floor.Fault(), store.ErrStalled) {
			t.Errorf("ten reads waited %v, and the disk's fault is %v", waited, floor.Fault())
		}

		release()
		synctest.Wait()
		for _, rec := range records {
			if !floor.Has(rec) || floor.Fault() != nil {
				t.Errorf("version %d does not count again, or the disk's fault is still %v", rec.Version, floor.Fault())
			}
		}
	})
}

func TestOneHungFileLeavesTheOthersToTheirReaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := storetest.New(1 << 20)
		floor := open(t, disk.Mount(), 1<<20)
		hung, _ := mustSave(t, floor, 1, 100)
		well, content := mustSave(t, floor, 2, 100)
		defer disk.Hang(fmt.Sprintf("floor/%x", hung.Upload))()
		for range 5 {
			_ = floor.Verify(hung)
		}
		got, err := floor.Chunk(well, 0)
		if !floor.Stalled() || !floor.Has(well) || !bytes.Equal(got, content) {
			t.Errorf("stalled: %v; the other file gave %v", floor.Stalled(), err)
		}
	})
}

// The caller's buffer may be on its way to another reader by then.
func TestAReadThatWasGivenUpWritesNothingWhenItReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := storetest.New(1 << 20)
		mounted := disk.Mount()
		mustSave(t, open(t, mounted, 1<<20), 1, 100)
		release := disk.Hang("floor/")
		into := make([]byte, 100)
		err := store.ReadFull(mounted, disk.Paths()[0], into, 0)
		release()
		synctest.Wait()
		if !errors.Is(err, store.ErrStalled) || !bytes.Equal(into, make([]byte, 100)) {
			t.Errorf("it gave %v, and the buffer has %x", err, into)
		}
	})
}

func TestAHungWriteIsWaitedForAndNoOtherIsBegun(t *testing.T) {
	for folder, size := range map[string]int{"floor": largeBytes, store.CopyLogDir: 100} {
		synctest.Test(t, func(t *testing.T) {
			disk := storetest.New(1 << 20)
			floor := open(t, disk.Mount(), 1<<20)
			rec, content := version(1, size)
			release := disk.Hang(folder)
			saved := make(chan error)
			go func() { saved <- save(floor, rec, content) }()
			time.Sleep(time.Minute)
			if _, err := floor.Stage(1); err == nil || !floor.Stalled() {
				t.Errorf("stalled: %v; a new stage gave %v", floor.Stalled(), err)
			}
			release()
			synctest.Wait()
			if err := <-saved; err != nil || floor.Stalled() {
				t.Errorf("stalled: %v; the copy that waited gave %v", floor.Stalled(), err)
			}
		})
	}
}

// A countingDisk counts the calls to Open that have begun.
type countingDisk struct {
	store.Disk
	opens atomic.Int64
}

func (d *countingDisk) Open(path string) (store.File, error) {
	d.opens.Add(1)
	return d.Disk.Open(path)
}

// Each read that reaches a hung disk holds a thread.
func TestFewOfAThousandReadsReachAHungDiskAndAllAreGivenUpInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := storetest.New(1 << 20)
		counted := &countingDisk{Disk: disk.Mount()}
		watched := store.Watch(counted)
		defer disk.Hang("")()
		var readers sync.WaitGroup
		for i := range 1000 {
			readers.Go(func() {
				began := time.Now()
				err := store.ReadFull(watched, fmt.Sprint(i), make([]byte, 1), 0)
				if waited := time.Since(began); !errors.Is(err, store.ErrStalled) || waited > 5*time.Second && i < 64 || waited > 10*time.Second {
					t.Errorf("read %d gave %v after %v", i, err, waited)
				}
			})
			time.Sleep(time.Millisecond)
		}
		readers.Wait()
		if counted.opens.Load() > 70 {
			t.Errorf("%d reads reached the disk", counted.opens.Load())
		}
	})
}

func TestReadsThatFindNoPlaceAtADiskAreMadeWhenItMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := storetest.New(1 << 20)
		floor := open(t, disk.Mount(), 1<<20)
		rec, content := mustSave(t, floor, 1, 100)
		time.AfterFunc(4*time.Second, disk.Hang("floor/"))
		var readers sync.WaitGroup
		for range 500 {
			readers.Go(func() {
				got, err := floor.Chunk(rec, 0)
				if !bytes.Equal(got, content) {
					t.Errorf("a read gave %v", err)
				}
			})
		}
		readers.Wait()
	})
}
