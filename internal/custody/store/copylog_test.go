package store_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/store/storetest"
	"harborline.example/tidewater/internal/object"
)

// largeBytes is too much for the log of small copies.
const largeBytes = 200_000

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func loggedBytes(disk *storetest.Disk) (total int) {
	for _, segment := range disk.Files(store.CopyLogDir) {
		total += len(segment)
	}
	return total
}

// withFloor runs a test in simulated time, so that nothing settles the log until it sleeps.
func withFloor(t *testing.T, test func(*testing.T, *storetest.Disk, *store.Floor)) {
	synctest.Test(t, func(t *testing.T) {
		disk := storetest.New(1 << 30)
		test(t, disk, open(t, disk.Mount(), 1<<30))
	})
}

func TestSmallCopiesThatComeTogetherShareOneSyncAndOutlastAPowerCut(t *testing.T) {
	for _, keepNames := range []bool{false, true} {
		withFloor(t, func(t *testing.T, disk *storetest.Disk, floor *store.Floor) {
			const copies = 16
			mustSaveWithIntent(t, floor, copies, 10)
			time.Sleep(time.Second)
			var syncs atomic.Int32
			disk.Before(func(op, _ string) {
				if strings.HasPrefix(op, "sync") {
					syncs.Add(1)
				}
			})
			release := disk.Hang(store.CopyLogDir)
			var seals sync.WaitGroup
			for id := range byte(copies) {
				seals.Go(func() { mustSaveWithIntent(t, floor, id, 1000*int(id)) })
			}
			synctest.Wait()
			release()
			seals.Wait()
			if files := len(disk.Files("floor/")); syncs.Load() > 2 || files != copies+1 {
				t.Errorf("%d plain files took %d syncs", files, syncs.Load())
			}

			disk.LosePower(keepNames)
			floor = open(t, disk.Mount(), 1<<30)
			disk.LosePower(false)
			floor = open(t, disk.Mount(), 1<<30)
			for id := range byte(copies) {
				rec, _ := version(id, 1000*int(id))
				must(t, floor.Verify(rec))
			}
			expectIntents(t, floor)
			if floor.Fault() != nil || loggedBytes(disk) > 0 || disk.Used() != floor.Usage().Floor {
				t.Errorf("the fault is %v, the log has %d bytes, and the budget %+v", floor.Fault(), loggedBytes(disk), floor.Usage())
			}
		})
	}
}

func TestTheLogIsEmptiedByItselfAndItsCopiesThenOutlastAPowerCut(t *testing.T) {
	withFloor(t, func(t *testing.T, disk *storetest.Disk, floor *store.Floor) {
		rec := mustSaveWithIntent(t, floor, 1, 1000)
		time.Sleep(store.SettleAfter + time.Second)
		if loggedBytes(disk) > 0 {
			t.Fatal("the log still has the copy")
		}
		disk.LosePower(false)
		floor = open(t, disk.Mount(), 1<<30)
		must(t, floor.Verify(rec))
		expectIntents(t, floor)
	})
}

// The power fails at each step of two seals, a removal and a settling, and then at each step of the start.
func TestNoPowerCutLosesASealedCopyOrBringsBackOneThatWasRemoved(t *testing.T) {
	const never = 1 << 30
	cutAt := func(disk *storetest.Disk, step int, keepNames bool, work func()) (wasCut bool) {
		var steps atomic.Int32
		disk.Before(func(string, string) {
			if int(steps.Add(1)) == step {
				disk.LosePower(keepNames)
			}
		})
		work()
		disk.Before(nil)
		disk.LosePower(keepNames)
		return int(steps.Load()) >= step
	}
	play := func(step, startStep int, keepNames bool) (wasCut bool) {
		withFloor(t, func(t *testing.T, disk *storetest.Disk, floor *store.Floor) {
			sealed := []object.Record{mustSaveWithIntent(t, floor, 1, 10)}
			gone := mustSaveWithIntent(t, floor, 2, 10)
			var isRemoved bool
			wasCut = cutAt(disk, step, keepNames, func() {
				isRemoved = floor.RemoveForGood(gone.Upload) == nil
				for id := byte(3); id <= 4; id++ {
					if rec, err := saveWithIntent(floor, id, 10); err == nil {
						sealed = append(sealed, rec)
					}
				}
				if startStep == never {
					_ = floor.Settle() // the cut fails any of these
				}
			})
			wasCut = cutAt(disk, startStep, keepNames, func() { _, _ = store.OpenFloor(disk.Mount(), store.NewBudget(1<<30)) }) || wasCut
			floor = open(t, disk.Mount(), 1<<30)
			for _, rec := range sealed {
				must(t, floor.Verify(rec))
			}
			for _, label := range floor.Labels() {
				rec, _ := version(label.Upload[0], 10)
				must(t, floor.Verify(rec))
			}
			expectIntents(t, floor)
			if isRemoved && floor.Has(gone) {
				t.Errorf("steps %d and %d: a removed copy is back", step, startStep)
			}
		})
		return wasCut
	}
	for _, keepNames := range []bool{false, true} {
		for step := 1; play(step, never, keepNames); {
			step++
		}
		for step := 1; play(never, step, keepNames); {
			step++
		}
	}
}

func TestAStartBringsBackNoCopyThatWasRemovedOrMovedOut(t *testing.T) {
	for name, dispose := range map[string]func(*store.Floor, object.UploadID) error{
		"removed":   (*store.Floor).Remove,
		"moved out": func(f *store.Floor, upload object.UploadID) error { return f.MoveOut(upload, "trash/file") },
	} {
		withFloor(t, func(t *testing.T, disk *storetest.Disk, floor *store.Floor) {
			rec, _ := mustSave(t, floor, 1, 1000)
			must(t, dispose(floor, rec.Upload))
			if open(t, disk.Mount(), 1<<30).Has(rec) {
				t.Errorf("a copy that was %s is back", name)
			}
		})
	}
}

func TestAStartMakesNoCopyOfAStageThatWasLoggedAndThenGivenUp(t *testing.T) {
	withFloor(t, func(t *testing.T, disk *storetest.Disk, floor *store.Floor) {
		disk.Before(func(op, path string) {
			if op == "rename" {
				disk.Delete(path)
			}
		})
		rec, content := version(1, 1000)
		if save(floor, rec, content) == nil {
			t.Fatal("it was sealed")
		}
		disk.Before(nil)
		if open(t, disk.Mount(), 1<<30).Has(rec) {
			t.Error("the start made a copy of it")
		}
	})
}

func TestACopyThatIsLateForItsNameWaitsForNoSettlingAndOutlastsAPowerCut(t *testing.T) {
	for _, isSettlingStuck := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			disk := storetest.New(1 << 20)
			watched := store.Watch(disk.Mount())
			open(t, watched, 1<<20)
			_, content := version(1, 1000)
			out, err := watched.Create("staging/late")
			must(t, err)
			_, err = out.WriteAt(content, 0)
			must(t, err)
			move, err := store.BeginMove(watched, store.StagedCopy{File: out, Size: 1000, From: "staging/late", To: "kept/late"})
			must(t, err)
			if isSettlingStuck {
				defer disk.Hang("kept")()
			}
			time.Sleep(store.SettleAfter + time.Second)
			must(t, move.Rename("kept/late"))
			disk.LosePower(true)
			if kept, _ := disk.Durable("kept/late"); !bytes.Equal(kept, content) {
				t.Errorf("the file has %d bytes, or wrong ones", len(kept))
			}
		})
	}
}

func TestAStartDoesNotUndoAWipeOfTheFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		rec, _ := mustSave(t, open(t, storetest.Dir(t, dir), 1<<20), 1, 1000)
		must(t, os.RemoveAll(filepath.Join(dir, "floor")))
		for range 2 {
			if open(t, storetest.Dir(t, dir), 1<<20).Has(rec) {
				t.Error("the copy is back")
			}
		}
	})
}

func TestSomethingElseInALoggedFilesPlaceKeepsNeitherItsRepairNorItsRemovalWaiting(t *testing.T) {
	for _, spoil := range []func(string) error{
		func(path string) error { return os.Symlink(path, path) },
		func(path string) error { return os.Mkdir(path, 0o755) },
	} {
		synctest.Test(t, func(t *testing.T) {
			dir := t.TempDir()
			rec, content := mustSave(t, open(t, storetest.Dir(t, dir), 1<<20), 1, 1000)
			files, _ := filepath.Glob(dir + "/floor/*")
			must(t, errors.Join(os.Remove(files[0]), spoil(files[0])))
			floor := open(t, storetest.Dir(t, dir), 1<<20)
			floor.Weigh(rec)
			if floor.Verify(rec) == nil {
				t.Error("the damage is hidden")
			}
			must(t, save(floor, rec, content))
			must(t, floor.Verify(rec))
			must(t, floor.Remove(rec.Upload))
		})
	}
}

func TestRotThatAStartMendsCountsAgainstTheDisk(t *testing.T) {
	withFloor(t, func(t *testing.T, disk *storetest.Disk, floor *store.Floor) {
		rec, _ := mustSave(t, floor, 1, 1000)
		disk.Rot("floor/", 7)
		floor = open(t, disk.Mount(), 1<<30)
		if floor.Verify(rec) != nil || floor.Fault() == nil {
			t.Errorf("the copy gives %v, and the disk's fault is %v", floor.Verify(rec), floor.Fault())
		}
	})
}

func TestACopyThatIsSealedAfterTheLogWasRemovedStillOutlastsAPowerCut(t *testing.T) {
	withFloor(t, func(t *testing.T, disk *storetest.Disk, floor *store.Floor) {
		disk.Delete(store.CopyLogDir)
		rec, _ := mustSave(t, floor, 1, 1000)
		disk.LosePower(false)
		must(t, open(t, disk.Mount(), 1<<30).Verify(rec))
	})
}

func TestAFileThatFailsItsSyncIsCondemnedAndKeepsNoOtherInTheLog(t *testing.T) {
	withFloor(t, func(t *testing.T, disk *storetest.Disk, floor *store.Floor) {
		bad, _ := mustSave(t, floor, 1, 1000)
		good, _ := mustSave(t, floor, 2, 1000)
		disk.Spoil("floor/01", syscall.EIO)
		must(t, floor.Settle())
		if floor.Has(bad) || !floor.Has(good) || floor.Fault() == nil || loggedBytes(disk) > 0 {
			t.Errorf("the bad copy counts: %v; the fault is %v; the log has %d bytes", floor.Has(bad), floor.Fault(), loggedBytes(disk))
		}
		reports := 0
		floor.OnRot(func(object.Record, error) { reports++ })
		first := floor.Verify(bad)
		if first == nil || floor.Verify(bad) == nil || reports != 1 {
			t.Errorf("repair heard of the bad copy %d times", reports)
		}
	})
}

func TestACopyThatAStartCouldNotRestoreIsReadFromTheLogUntilTheDiskTakesWrites(t *testing.T) {
	for _, refusal := range []error{syscall.EROFS, syscall.ENOSPC, syscall.EIO} {
		for _, keepNames := range []bool{false, true} {
			withFloor(t, func(t *testing.T, disk *storetest.Disk, floor *store.Floor) {
				rec, content := mustSave(t, floor, 1, 1000)
				disk.LosePower(keepNames)
				disk.RefuseChanges(refusal)
				floor = open(t, disk.Mount(), 1<<30)
				floor.Tidy()
				if chunk, err := floor.Chunk(rec, 0); !bytes.Equal(chunk, content) {
					t.Errorf("on a disk that gives %v, a read gives %v", refusal, err)
				}
				disk.RefuseChanges(nil)
				floor.Tidy()
				must(t, floor.Verify(rec))
				if disk.Used() != floor.Usage().Floor {
					t.Errorf("%d bytes are used, and %d reserved", disk.Used(), floor.Usage().Floor)
				}
				disk.LosePower(false)
				must(t, open(t, disk.Mount(), 1<<30).Verify(rec))
			})
		}
	}
}

func TestTheLogStaysBoundedWhileItCannotBeSettled(t *testing.T) {
	withFloor(t, func(t *testing.T, disk *storetest.Disk, floor *store.Floor) {
		mustSave(t, floor, 0, 1000)
		disk.Spoil("floor/00", syscall.EMFILE)
		for id := range byte(200) {
			mustSave(t, floor, id+1, 120_000)
		}
		if loggedBytes(disk) > 17<<20 {
			t.Errorf("the log has %d bytes", loggedBytes(disk))
		}
		if err := floor.Remove(object.UploadID{0}); !errors.Is(err, syscall.EMFILE) {
			t.Errorf("the removal of a copy that is still in the log gave %v", err)
		}
	})
}

func TestAFrameThatAPublisherPlantsInAnObjectIsNeverReplayed(t *testing.T) {
	withFloor(t, func(t *testing.T, disk *storetest.Disk, floor *store.Floor) {
		other := storetest.New(1 << 20)
		planted, _ := mustSave(t, open(t, other.Mount(), 1<<20), 9, 100)
		var frame []byte
		for _, segment := range other.Files(store.CopyLogDir) {
			frame = bytes.Clone(segment)
		}
		rec := object.Record{Upload: object.UploadID{1}, Size: int64(len(frame)), Root: object.ChunkHashes{}.Add(frame).Root()}
		must(t, save(floor, rec, frame))
		disk.Rot(store.CopyLogDir, 20)
		if open(t, disk.Mount(), 1<<30).Has(planted) {
			t.Error("the planted copy was made")
		}
	})
}

// A forgetfulDisk is like Linux: a sync that fails gives up the writes, and the next one succeeds without them.
type forgetfulDisk struct {
	store.Disk
	// failure is given by every sync outside the log.
	failure error
	givenUp sync.Map
}

type forgetfulFile struct {
	store.File
	disk *forgetfulDisk
	path string
}

func (d *forgetfulDisk) Open(path string) (store.File, error) {
	file, err := d.Disk.Open(path)
	return forgetfulFile{File: file, disk: d, path: path}, err
}

func (d *forgetfulDisk) Edit(path string) (store.File, error) { return d.Open(path) }

func (d *forgetfulDisk) SyncDir(dir string) error {
	if d.failure != nil && dir != store.CopyLogDir {
		return d.failure
	}
	return d.Disk.SyncDir(dir)
}

func (f forgetfulFile) WriteAt(p []byte, offset int64) (int, error) {
	f.disk.givenUp.Delete(f.path)
	return f.File.WriteAt(p, offset)
}

func (f forgetfulFile) Sync() error {
	if f.disk.failure != nil {
		f.disk.givenUp.Store(f.path, true)
	}
	if _, isGivenUp := f.disk.givenUp.Load(f.path); isGivenUp {
		return f.disk.failure
	}
	return f.File.Sync()
}

func TestACopyWhoseSyncFailedIsWrittenAgainBeforeTheLogLetsItGo(t *testing.T) {
	for _, failure := range []error{syscall.EIO, syscall.ENOSPC} {
		synctest.Test(t, func(t *testing.T) {
			disk := storetest.New(1 << 30)
			forgetful := &forgetfulDisk{Disk: disk.Mount()}
			floor := open(t, forgetful, 1<<30)
			rec, _ := mustSave(t, floor, 1, 1000)
			forgetful.failure = failure
			if floor.Settle() == nil {
				t.Fatal("the log was settled")
			}
			forgetful.failure = nil
			must(t, floor.Settle())
			disk.LosePower(false)
			if err := open(t, disk.Mount(), 1<<30).Verify(rec); err != nil {
				t.Errorf("after syncs gave %v, the copy gives %v", failure, err)
			}
		})
	}
}

func TestACopyWhoseSyncFailedAndWhoseLogHasRottedIsCondemned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := storetest.New(1 << 30)
		forgetful := &forgetfulDisk{Disk: disk.Mount()}
		floor := open(t, forgetful, 1<<30)
		rec, _ := mustSave(t, floor, 1, 1000)
		disk.Rot(store.CopyLogDir, 100)
		forgetful.failure = syscall.EIO
		_ = floor.Settle() // it fails
		forgetful.failure = nil
		must(t, floor.Settle())
		if floor.Has(rec) || loggedBytes(disk) > 0 {
			t.Errorf("the copy counts: %v; the log has %d bytes", floor.Has(rec), loggedBytes(disk))
		}
	})
}

func TestATornKeptCopyThatAStartCouldNotRestoreIsRestoredOnceTheDiskTakesWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const staged = "kept/incoming"
		const kept = "kept/copy"
		disk := storetest.New(1 << 30)
		watched := store.Watch(disk.Mount())
		open(t, watched, 1<<30)
		_, content := version(1, 1000)
		file, err := watched.Create(staged)
		must(t, err)
		_, err = file.WriteAt(content, 0)
		must(t, err)
		move, err := store.BeginMove(watched, store.StagedCopy{File: file, Size: 1000, From: staged, To: kept})
		must(t, err)
		must(t, errors.Join(move.Rename(kept), move.Finish()))

		disk.LosePower(true)
		disk.RefuseChanges(syscall.ENOSPC)
		floor := open(t, disk.Mount(), 1<<30)
		disk.RefuseChanges(nil)
		floor.Tidy()
		disk.LosePower(false)
		if found := disk.Files(kept)[kept]; !bytes.Equal(found, content) {
			t.Errorf("the kept copy has %d bytes", len(found))
		}
	})
}

func TestRotInTheLogIsReportedAndCostsOnlyTheCopyThatItIsIn(t *testing.T) {
	const copies = 3
	for offset := 0; offset < 900; offset += 7 {
		withFloor(t, func(t *testing.T, disk *storetest.Disk, floor *store.Floor) {
			var records []object.Record
			for i := range copies {
				rec, _ := mustSave(t, floor, byte(i+1), 1000)
				records = append(records, rec)
			}
			disk.LosePower(false)
			disk.Rot(store.CopyLogDir, offset)
			floor = open(t, disk.Mount(), 1<<30)
			if floor.Fault() == nil {
				t.Errorf("rot at byte %d is no fault", offset)
			}
			for _, rec := range records[1:] {
				must(t, floor.Verify(rec))
			}
		})
	}
}

func TestRotInTheLastCopyOfTheLogIsAFaultAndATornEndIsNot(t *testing.T) {
	flip := func(log []byte) []byte {
		log[len(log)-100] ^= 1
		return log
	}
	unwrite := func(from, to int) func([]byte) []byte {
		return func(log []byte) []byte {
			clear(log[from:min(to, len(log))])
			return log
		}
	}
	for name, c := range map[string]struct {
		damage func([]byte) []byte
		isRot  bool
	}{
		"a bit flips":             {damage: flip, isRot: true},
		"it is cut short":         {damage: func(log []byte) []byte { return log[:len(log)-100] }},
		"a sector is not written": {damage: unwrite(3072, 3584)},
		"its end is not written":  {damage: unwrite(3072, 1<<20)},
	} {
		withFloor(t, func(t *testing.T, disk *storetest.Disk, floor *store.Floor) {
			first, _ := mustSave(t, floor, 1, 2000)
			mustSave(t, floor, 2, 2000)
			disk.LosePower(false)
			mounted := disk.Mount()
			for path, log := range disk.Files(store.CopyLogDir) {
				file, err := mounted.Create(path)
				must(t, err)
				_, err = file.WriteAt(c.damage(bytes.Clone(log)), 0)
				must(t, errors.Join(err, file.Close()))
			}
			floor = open(t, mounted, 1<<30)
			must(t, floor.Verify(first))
			if isReported := floor.Fault() != nil; isReported != c.isRot {
				t.Errorf("if %s, the fault is %v", name, floor.Fault())
			}
		})
	}
}

// A filesFailToSync syncs its folders, and none of its floor copies.
type filesFailToSync struct{ store.Disk }

type unsyncableFile struct{ store.File }

func (unsyncableFile) Sync() error { return syscall.EIO }

func (d filesFailToSync) Open(path string) (store.File, error) {
	file, err := d.Disk.Open(path)
	if err == nil && strings.HasPrefix(path, "floor/") {
		file = unsyncableFile{File: file}
	}
	return file, err
}

func TestACopyThatAStartRestoresAndCannotSyncDoesNotCount(t *testing.T) {
	withFloor(t, func(t *testing.T, disk *storetest.Disk, floor *store.Floor) {
		rec, _ := mustSave(t, floor, 1, 1000)
		disk.LosePower(false)
		if open(t, filesFailToSync{Disk: disk.Mount()}, 1<<30).Has(rec) {
			t.Error("it counts")
		}
	})
}

func TestAStartThatRestoresACopyDoesNotOverfillTheDiskBesideARemovedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 1500
		disk := storetest.New(1 << 30)
		floor := open(t, disk.Mount(), limit)
		removed, _ := mustSave(t, floor, 1, 1000)
		must(t, floor.Remove(removed.Upload))
		rec, _ := mustSave(t, floor, 2, 1000)
		disk.LosePower(false)
		must(t, open(t, disk.Mount(), limit).Verify(rec))
		if used := disk.Used(); used > limit {
			t.Errorf("the disk has %d bytes", used)
		}
	})
}

func TestAnIntentThatAStartHasNoRoomForIsSavedLater(t *testing.T) {
	withFloor(t, func(t *testing.T, disk *storetest.Disk, floor *store.Floor) {
		rec, content := version(1, 1000)
		intent := []byte("signed")
		must(t, saveWith(floor, rec, content, intent))
		disk.LosePower(false)
		disk.RefuseChanges(syscall.ENOSPC)
		floor = open(t, disk.Mount(), 1<<30)
		meanwhile := floor.Intent(rec.Upload)
		disk.RefuseChanges(nil)
		floor.Tidy()
		disk.LosePower(false)
		later := open(t, disk.Mount(), 1<<30).Intent(rec.Upload)
		if !bytes.Equal(meanwhile, intent) || !bytes.Equal(later, intent) {
			t.Errorf("the intent is %q, and later %q", meanwhile, later)
		}
	})
}
