package store_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/store/storetest"
	"harborline.example/tidewater/internal/object"
)

func intentOf(id byte) []byte { return bytes.Repeat([]byte{id}, 20_000) }

func saveWithIntent(floor *store.Floor, id byte, size int) (object.Record, error) {
	rec, content := version(id, size)
	return rec, saveWith(floor, rec, content, intentOf(id))
}

func mustSaveWithIntent(t *testing.T, floor *store.Floor, id byte, size int) object.Record {
	t.Helper()
	rec, err := saveWithIntent(floor, id, size)
	if err != nil {
		t.Fatal(err)
	}
	return rec
}

func expectIntents(t *testing.T, floor *store.Floor) {
	t.Helper()
	for _, label := range floor.Labels() {
		if !bytes.Equal(floor.Intent(label.Upload), intentOf(label.Upload[0])) {
			t.Errorf("%s has lost its intent", label)
		}
	}
}

func put(t *testing.T, disk *storetest.Disk, path string, content []byte) {
	t.Helper()
	out, err := disk.Mount().Create(path)
	if err == nil {
		_, err = out.WriteAt(content, 0)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestAFileHasItsIntentWhereverThePowerFailsInASealOrACompaction(t *testing.T) {
	for _, keepNames := range []bool{false, true} {
		for step, isCut := 0, true; isCut; step++ {
			disk := storetest.New(1 << 20)
			floor := open(t, disk.Mount(), 1<<20)
			mustSaveWithIntent(t, floor, 1, 10)
			gone := mustSaveWithIntent(t, floor, 2, 10)
			floor = open(t, disk.Mount(), 1<<20)
			isCut = false
			var mu sync.Mutex
			left := step
			disk.Before(func(string, string) {
				mu.Lock()
				defer mu.Unlock()
				if left == 0 {
					isCut = true
					disk.LosePower(keepNames)
				}
				left--
			})
			_, _ = saveWithIntent(floor, 3, 10) // the cut fails any of these
			_ = floor.Remove(gone.Upload)
			floor.Tidy()
			disk.Before(nil)
			disk.LosePower(keepNames)
			expectIntents(t, open(t, disk.Mount(), 1<<20))
		}
	}
}

func TestTheSidecarsOfCopiesThatHaveGoneAreFreed(t *testing.T) {
	disk := storetest.New(1 << 20)
	floor := open(t, disk.Mount(), 1<<20)
	for id := range byte(250) {
		rec := mustSaveWithIntent(t, floor, id, 10)
		if id%10 != 0 && floor.Remove(rec.Upload) != nil {
			t.Fatal("it can't be removed")
		}
	}
	floor.Tidy()
	total := 0
	for _, segment := range disk.Files(store.SidecarDir) {
		total += len(segment)
	}
	if total > 2<<20 {
		t.Errorf("half a megabyte of sidecars takes %d bytes", total)
	}
	expectIntents(t, floor)
	expectIntents(t, open(t, disk.Mount(), 1<<20))
}

func TestLargeCopiesThatAreSealedTogetherShareOneSyncAndOneFileForTheirSidecars(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const copies = 16
		disk := storetest.New(1 << 30)
		floor := open(t, disk.Mount(), 1<<30)
		files := len(disk.Paths())
		syncs := 0
		disk.Before(func(op, path string) {
			if op == "sync" && strings.HasPrefix(path, store.SidecarDir) {
				syncs++
			}
		})
		release := disk.Hang(store.SidecarDir)
		for id := range byte(copies) {
			go saveWithIntent(floor, id, largeBytes)
		}
		synctest.Wait()
		release()
		synctest.Wait()
		files = len(disk.Paths()) - files
		if syncs > 2 || files != copies+1 {
			t.Errorf("%d copies took %d files, and %d syncs of sidecars", floor.Count(), files, syncs)
		}
	})
}

func TestRotInOneSidecarSparesTheOthersAndItsChunkHashesAreWrittenAgain(t *testing.T) {
	disk := storetest.New(1 << 20)
	floor := open(t, disk.Mount(), 1<<20)
	first := mustSaveWithIntent(t, floor, 1, 2*object.ChunkBytes)
	second := mustSaveWithIntent(t, floor, 2, 10)
	must(t, floor.Settle())
	disk.Rot(store.SidecarDir, 5) // in the first frame's length
	floor = open(t, disk.Mount(), 1<<20)
	if floor.Intent(first.Upload) != nil || !bytes.Equal(floor.Intent(second.Upload), intentOf(2)) {
		t.Fatal("the damaged intent was believed, or the next one lost")
	}
	if err := floor.Verify(first); err != nil {
		t.Fatal(err)
	}

	disk.LosePower(false)
	disk.Rot("floor/01", 0)
	floor = open(t, disk.Mount(), 1<<20)
	_, bad := floor.Chunk(first, 0)
	_, good := floor.Chunk(first, 1)
	if bad == nil || good != nil {
		t.Errorf("the bad chunk gives %v, and the good one %v", bad, good)
	}
}

func TestOfTwoFilesOfOneUploadOneGoesOnlyWhenTheOtherHasHashedRight(t *testing.T) {
	for _, rotten := range [][]int{{}, {0}, {1}, {0, 1}} {
		disk := storetest.New(1 << 20)
		rec, content := version(1, 1000)
		paths := []string{fmt.Sprintf("floor/%x.t3-9", rec.Upload), fmt.Sprintf("floor/%x.v4", rec.Upload)}
		for i, path := range paths {
			put(t, disk, path, content)
			if slices.Contains(rotten, i) {
				disk.Rot(path, 0)
			}
		}
		floor := open(t, disk.Mount(), 1<<20)
		err := floor.Verify(rec)
		left := disk.Files("floor/")
		if hasGood := len(rotten) < 2; (err == nil) != hasGood || (len(left) == 1) != hasGood || floor.Usage().Floor != disk.Used() {
			t.Errorf("with %v rotten: %v, %d files are left, and %d bytes charged", rotten, err, len(left), floor.Usage().Floor)
		}
		if err := floor.Remove(rec.Upload); err != nil || disk.Used() != 0 || floor.Usage().Floor != 0 {
			t.Errorf("with %v rotten, its removal gives %v, and leaves %d bytes", rotten, err, disk.Used())
		}
	}
}

func TestFilesThatAnEarlierFormatKeptApartJoinTheFloorWithTheirNamesAndNoHistoryID(t *testing.T) {
	disk := storetest.New(1 << 20)
	aside, content := version(1, 1000)
	path := fmt.Sprintf("set-aside/%x.v7.h9f", aside.Upload)
	put(t, disk, path, content)
	put(t, disk, path+".name", []byte("7 maps/a b\n"))
	put(t, disk, fmt.Sprintf("in-doubt/%x.t3-9.h9f", object.UploadID{2}), []byte("in doubt"))
	open(t, disk.Mount(), 1<<20)

	floor := open(t, disk.Mount(), 1<<20)
	described, err := floor.Describe(aside.Upload)
	if err != nil || described.Name != "maps/a b" || described.Root != aside.Root {
		t.Fatalf("it is described as %+v: %v", described, err)
	}
	if len(disk.Files("floor/")) != 2 || floor.Usage().Floor != disk.Used() || slices.ContainsFunc(floor.Labels(), func(l store.Label) bool { return l.HistoryID != 0 }) {
		t.Fatalf("the disk has %v, and %d bytes are charged", disk.Paths(), floor.Usage().Floor)
	}

	described.Upload = object.UploadID{3}
	err = floor.Relabel(aside.Upload, store.Label{Upload: described.Upload, Version: 20, HistoryID: 1}, described)
	if err != nil || floor.Verify(described) != nil || floor.Count() != 2 || floor.Usage().Floor != disk.Used() {
		t.Errorf("after its adoption the disk has %v: %v", disk.Paths(), err)
	}
}

func TestABadSectorCostsOnlyTheSidecarsThatLieInIt(t *testing.T) {
	disk := storetest.New(1 << 20)
	floor := open(t, disk.Mount(), 1<<20)
	mustSaveWithIntent(t, floor, 1, 10)
	later := mustSaveWithIntent(t, floor, 2, 10)
	disk.BreakSector(store.SidecarDir+"/", 100)
	floor = open(t, disk.Mount(), 1<<20)
	floor.Tidy()
	if !bytes.Equal(floor.Intent(later.Upload), intentOf(2)) {
		t.Error("a later intent in its segment is lost")
	}
}

func TestACorruptCopyCountsAgainOnceItsFileHasBeenPutRight(t *testing.T) {
	disk := storetest.New(1 << 20)
	floor := open(t, disk.Mount(), 1<<20)
	rec := mustSaveWithIntent(t, floor, 1, 10)
	for _, isRight := range []bool{false, true} {
		disk.Rot("floor/", 1)
		if err := floor.Verify(rec); (err == nil) != isRight || floor.Has(rec) != isRight {
			t.Errorf("its bytes are right: %v, but hashing gave %v", isRight, err)
		}
	}
}
