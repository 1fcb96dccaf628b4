package store_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/store/storetest"
	"harborline.example/tidewater/internal/object"
)

func version(id byte, size int) (object.Record, []byte) {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{id}).Read(content)
	rec := object.Record{Version: object.Version(id), Upload: object.UploadID{id}, Size: int64(size)}
	var hashes object.ChunkHashes
	for i := range rec.Chunks() {
		hashes = hashes.Add(content[rec.ChunkSpan(i).Offset:rec.ChunkSpan(i).End()])
	}
	rec.Root = hashes.Root()
	return rec, content
}

func open(t testing.TB, disk store.Disk, limit int64) *store.Floor {
	t.Helper()
	floor, err := store.OpenFloor(disk, store.NewBudget(limit))
	if err != nil {
		t.Fatal(err)
	}
	return floor
}

func save(floor *store.Floor, rec object.Record, content []byte) error {
	return saveWith(floor, rec, content, nil)
}

func saveWith(floor *store.Floor, rec object.Record, content, intent []byte) error {
	stage, err := floor.Stage(rec.Size)
	if err != nil {
		return err
	}
	defer stage.Discard()
	stage.Attach(intent)
	if _, err := stage.WriteAt(content, 0); err != nil {
		return err
	}
	return stage.Seal(store.Label{Upload: rec.Upload, Since: 3, Until: 9}, rec.Size, rec.Root)
}

func mustSave(t *testing.T, floor *store.Floor, id byte, size int) (object.Record, []byte) {
	t.Helper()
	rec, content := version(id, size)
	if err := save(floor, rec, content); err != nil {
		t.Fatal(err)
	}
	return rec, content
}

func isNoRoom(err error) bool { return err != nil && object.AsRefusal(err).Reason == object.NoRoom }

func TestACopyIsOnePlainFileAndOutlastsARestart(t *testing.T) {
	for _, size := range []int{0, 1, object.ChunkBytes, object.ChunkBytes + 1, 300_000} {
		dir := t.TempDir()
		rec, content := mustSave(t, open(t, storetest.Dir(t, dir), 1<<20), 1, size)
		files, _ := filepath.Glob(dir + "/*/*")
		logs := []string{store.SidecarDir, store.CopyLogDir}
		files = slices.DeleteFunc(files, func(path string) bool { return slices.Contains(logs, filepath.Base(filepath.Dir(path))) })
		if len(files) != 1 || filepath.Base(filepath.Dir(files[0])) != "floor" {
			t.Fatalf("the files are %v", files)
		}
		if onDisk, _ := os.ReadFile(files[0]); !bytes.Equal(onDisk, content) {
			t.Errorf("the file of %d bytes has others", size)
		}
		floor := open(t, storetest.Dir(t, dir), 1<<20)
		var read []byte
		for i := range rec.Chunks() {
			chunk, _ := floor.Chunk(rec, i)
			read = append(read, chunk...)
		}
		label, _ := floor.Label(rec.Upload)
		if !bytes.Equal(read, content) || floor.Verify(rec) != nil || floor.Usage().Floor != rec.Size || label.Until != 9 {
			t.Errorf("after a restart, %d bytes read as %d, with %+v and %+v", size, len(read), floor.Usage(), label)
		}
	}
}

func TestPowerLostAtAnyStepLeavesAWholeCopyOrNone(t *testing.T) {
	for _, size := range []int{100_000, largeBytes} {
		losePowerAtEachStep(t, size)
	}
}

func losePowerAtEachStep(t *testing.T, size int) {
	rec, content := version(1, size)
	for _, keepNames := range []bool{false, true} {
		for crashAt, sealed := 1, false; !sealed; crashAt++ {
			disk := storetest.New(1 << 20)
			var steps atomic.Int32
			floor := open(t, disk.Mount(), 1<<20)
			disk.Before(func(string, string) {
				if int(steps.Add(1)) == crashAt {
					disk.LosePower(keepNames)
				}
			})
			sealed = save(floor, rec, content) == nil
			disk.Before(nil)
			disk.LosePower(keepNames)
			floor = open(t, disk.Mount(), 1<<20)
			if err := floor.Verify(rec); err != nil && (sealed || !errors.Is(err, store.ErrAbsent)) {
				t.Errorf("step %d, sealed %v: %v", crashAt, sealed, err)
			}
			if len(disk.Files("staging/")) > 0 || disk.Used() != floor.Usage().Floor {
				t.Errorf("step %d: %d bytes are used, and %d reserved", crashAt, disk.Used(), floor.Usage().Floor)
			}
		}
	}
}

func TestOnlyTheExactBytesAreSealed(t *testing.T) {
	rec, content := version(1, 100_000)
	flipped := bytes.Clone(content)
	flipped[99_999] ^= 1
	for name, wrong := range map[string][]byte{"short": content[:99_999], "long": append(bytes.Clone(content), 0), "flipped": flipped} {
		disk := storetest.New(1 << 20)
		floor := open(t, disk.Mount(), 1<<20)
		if save(floor, rec, wrong) == nil || floor.Has(rec) || disk.Used() != 0 || floor.Usage().Floor != 0 {
			t.Errorf("%s bytes were sealed, or left behind", name)
		}
	}
}

func TestRotIsNeverReturnedIsReportedOnceAndCanBeWrittenOver(t *testing.T) {
	disk := storetest.New(1 << 20)
	floor := open(t, disk.Mount(), 1<<20)
	rec, content := mustSave(t, floor, 1, 200_000)
	reports := 0
	floor.OnRot(func(object.Record, error) { reports++ })
	disk.Rot("floor/", 70_000)
	for range 2 {
		if chunk, err := floor.Chunk(rec, 1); chunk != nil || !errors.Is(err, store.ErrRotten) {
			t.Fatalf("the rotten chunk gave %d bytes and %v", len(chunk), err)
		}
	}
	if _, err := floor.Chunk(rec, 0); err != nil || floor.Has(rec) || reports != 1 {
		t.Errorf("a good chunk gave %v; Has is %v; %d reports", err, floor.Has(rec), reports)
	}
	if err := save(floor, rec, content); err != nil || floor.Verify(rec) != nil || floor.Usage().Floor != rec.Size || disk.Used() != rec.Size {
		t.Errorf("after repair: %v, %+v", err, floor.Usage())
	}
}

func TestADiskEmptiedUnderARunningBoxIsNoticedAndRefilled(t *testing.T) {
	dir := t.TempDir()
	floor := open(t, storetest.Dir(t, dir), 1<<20)
	rec, _ := mustSave(t, floor, 1, 1000)
	if floor.Touched(rec) {
		t.Error("an untouched file counts as touched")
	}
	if err := errors.Join(os.RemoveAll(dir+"/floor"), os.RemoveAll(dir+"/staging")); err != nil {
		t.Fatal(err)
	}
	if !floor.Touched(rec) || !errors.Is(floor.Verify(rec), store.ErrRotten) {
		t.Error("the missing file was not noticed")
	}
	mustSave(t, floor, 1, 1000)
	if floor.Verify(rec) != nil {
		t.Error("it was not refilled")
	}
}

func TestReadsGoOnWhileASyncHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := storetest.New(1 << 20)
		floor := open(t, disk.Mount(), 1<<20)
		rec, content := mustSave(t, floor, 1, 200_000)
		proceed := make(chan struct{})
		disk.Before(func(op, _ string) {
			if op == "sync" || op == "syncdir" {
				<-proceed
			}
		})
		go func() { _ = save(floor, rec, content) }()
		for range 3 { // the file, its sidecar and its folder
			synctest.Wait()
			if _, err := floor.Chunk(rec, 1); err != nil || !floor.Has(rec) {
				t.Error(err)
			}
			proceed <- struct{}{}
		}
	})
}

func TestStagedBytesCountAndAFullDiskIsNoRoom(t *testing.T) {
	floor := open(t, storetest.New(1<<20).Mount(), 1000)
	stage, err := floor.Stage(600)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := floor.Stage(600); !isNoRoom(err) {
		t.Errorf("a second stage gave %v", err)
	}
	if _, err := stage.WriteAt([]byte{1}, 1000); !isNoRoom(err) {
		t.Errorf("growing past the budget gave %v", err)
	}
	stage.Discard()
	mustSave(t, floor, 1, 1000)

	rec, content := version(2, 1000)
	floor = open(t, storetest.New(999).Mount(), 1<<20)
	if err := save(floor, rec, content); !isNoRoom(err) || floor.Usage().Floor != 0 {
		t.Errorf("a full filesystem gave %v, with %+v", err, floor.Usage())
	}
}

func TestDemandCopiesMakeWayForTheFloorAndCannotTakeTheRoomBack(t *testing.T) {
	budget := store.NewBudget(100)
	if !budget.ReserveDemand(90) || budget.ReserveDemand(11) {
		t.Fatal("demand copies don't have exactly the free room")
	}
	if err := budget.ReserveFloor(50); err == nil || isNoRoom(err) || budget.Usage().Floor != 0 {
		t.Errorf("with nobody to make way: %v, %+v", err, budget.Usage())
	}
	budget.OnPressure(func(need int64) {
		budget.ReleaseDemand(need)
		if budget.ReserveDemand(1) {
			t.Error("a demand copy took the room that was being made")
		}
	})
	if err := budget.ReserveFloor(50); err != nil || budget.Usage() != (store.Usage{Limit: 100, Floor: 50, Demand: 50}) {
		t.Errorf("%v, %+v", err, budget.Usage())
	}
	if err := budget.ReserveFloor(51); !isNoRoom(err) || budget.Usage().Demand != 50 {
		t.Errorf("a copy that can't fit gave %v, and left %+v", err, budget.Usage())
	}
}

// Whatever lies under floor/, the store opens, and yields only the version's bytes.
func FuzzOpenFloor(f *testing.F) {
	rec, content := version(1, 100)
	f.Add(store.Label{Upload: rec.Upload, Version: 1}.String(), content)
	f.Add(store.Label{Upload: rec.Upload, Since: 1, Until: 2}.String(), content[1:])
	f.Add("lost+found", []byte{})
	f.Fuzz(func(t *testing.T, name string, onDisk []byte) {
		disk := storetest.New(1 << 30).Mount()
		file, _ := disk.Create("floor/" + name)
		_, _ = file.WriteAt(onDisk, 0)
		floor, err := store.OpenFloor(disk, store.NewBudget(1<<30))
		if err != nil {
			t.Skip("no real folder lists such a name")
		}
		if chunk, err := floor.Chunk(rec, 0); err == nil && !bytes.Equal(chunk, content) {
			t.Error("wrong bytes were read")
		}
		if floor.Verify(rec) == nil && !bytes.Equal(onDisk, content) {
			t.Error("wrong bytes were verified")
		}
	})
}

// BenchmarkSeal is the disk's share of small publishes: each publish is three of these.
func BenchmarkSeal(b *testing.B) {
	for name, intent := range map[string][]byte{"bare": nil, "intent": make([]byte, 220)} {
		b.Run(name, func(b *testing.B) { benchmarkSeal(b, intent) })
	}
}

func benchmarkSeal(b *testing.B, intent []byte) {
	floor, err := store.OpenFloor(storetest.Dir(b, b.TempDir()), store.NewBudget(1<<40))
	if err != nil {
		b.Fatal(err)
	}
	rec, content := version(1, 10_000)
	b.RunParallel(func(pb *testing.PB) {
		for rec := rec; pb.Next(); {
			binary.LittleEndian.PutUint64(rec.Upload[:], rand.Uint64())
			if err := saveWith(floor, rec, content, intent); err != nil {
				b.Error(err)
			}
		}
	})
}
