package store_test

import (
	"encoding/binary"
	"flag"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/store/storetest"
	"harborline.example/tidewater/internal/object"
)

var benchmarkCopies = flag.Int("copies", 20_000, "how many copies BenchmarkOpenFloor opens")

func numbered(i int) (upload object.UploadID) {
	binary.LittleEndian.PutUint64(upload[:], uint64(i))
	return upload
}

// fill seals small copies, 256 at once, with intents of the usual size.
func fill(floor *store.Floor, copies int) error {
	rec, content := version(1, 500)
	intent := make([]byte, 220)
	var seals errgroup.Group
	seals.SetLimit(256)
	for i := range copies {
		own := rec
		own.Upload = numbered(i)
		seals.Go(func() error { return saveWith(floor, own, content, intent) })
	}
	return seals.Wait()
}

// A slowFolders disk takes a while to report that it has synced a folder, so a name that comes meanwhile is not durable.
type slowFolders struct {
	store.Disk
	syncs atomic.Int32
}

func (d *slowFolders) SyncDir(dir string) error {
	if dir == "floor" {
		d.syncs.Add(1)
	}
	defer time.Sleep(10 * time.Millisecond)
	return d.Disk.SyncDir(dir)
}

func TestSealsShareAFoldersSyncsButNoneCountsOnOneThatBeganBeforeItsRename(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const copies = 200
		disk := storetest.New(1 << 20)
		slow := &slowFolders{Disk: disk.Mount()}
		floor := open(t, slow, 1<<20)
		slow.syncs.Store(0)
		var seals errgroup.Group
		for id := range byte(copies) {
			rec, content := version(id, 10)
			seals.Go(func() error { return save(floor, rec, content) })
			time.Sleep(time.Millisecond / 4)
		}
		if err := seals.Wait(); err != nil {
			t.Fatal(err)
		}
		disk.LosePower(false)
		if left := open(t, disk.Mount(), 1<<20).Count(); left != copies || slow.syncs.Load() > 10 {
			t.Errorf("%d of %d copies outlasted the power, by %d syncs", left, copies, slow.syncs.Load())
		}
	})
}

func TestAStartFindsEachOfManyCopiesWithItsSizeAndIntent(t *testing.T) {
	const copies = 1200
	disk := storetest.Dir(t, t.TempDir())
	floor := open(t, disk, 1<<30)
	if err := fill(floor, copies); err != nil {
		t.Fatal(err)
	}
	for i := 0; i < copies; i += 2 {
		if err := floor.Remove(numbered(i)); err != nil {
			t.Fatal(err)
		}
	}
	for _, floor := range []*store.Floor{floor, open(t, disk, 1<<30)} {
		if len(floor.Labels()) != copies/2 || floor.Count() != copies/2 || floor.Usage().Floor != 500*copies/2 {
			t.Errorf("%d labels, %d copies and %d bytes", len(floor.Labels()), floor.Count(), floor.Usage().Floor)
		}
		for i := range copies {
			rec := object.Record{Upload: numbered(i)}
			if stays := i%2 == 1; floor.Has(rec) != stays || (floor.Intent(rec.Upload) != nil) != stays || floor.Touched(rec) {
				t.Fatalf("copy %d is there: %t, and touched: %t", i, floor.Has(rec), floor.Touched(rec))
			}
		}
	}
}

func BenchmarkSealManyAtOnce(b *testing.B) {
	floor := open(b, storetest.Dir(b, b.TempDir()), 1<<40)
	if err := fill(floor, b.N); err != nil {
		b.Fatal(err)
	}
}

func heapBytes() float64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

func BenchmarkOpenFloor(b *testing.B) {
	disk := storetest.Dir(b, b.TempDir())
	if err := fill(open(b, disk, 1<<40), *benchmarkCopies); err != nil {
		b.Fatal(err)
	}
	before := heapBytes()
	var floor *store.Floor
	for b.Loop() {
		floor = open(b, disk, 1<<40)
	}
	b.ReportMetric((heapBytes()-before)/float64(floor.Count()), "heap-B/copy")
}
