package keep

import (
	"testing"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/store/storetest"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
)

// A lateDisk's removals and renames take effect, and then take a while to return, as they do
// while the journal is being committed.
type lateDisk struct {
	store.Disk
	meanwhile, beforeRename func()
}

func (d *lateDisk) Remove(path string) error {
	defer d.meanwhile()
	return d.Disk.Remove(path)
}

func (d *lateDisk) Rename(from, to string) error {
	if d.beforeRename != nil {
		d.beforeRename()
	}
	defer d.meanwhile()
	return d.Disk.Rename(from, to)
}

const soundBytes = "sound bytes"

// shelfWithACopy also gives the floor on the same disk.
func shelfWithACopy(t *testing.T) (*Shelf, *store.Floor, *lateDisk, object.Record) {
	rec := object.Record{Version: 7, Upload: object.UploadID{1}, Size: int64(len(soundBytes)), Root: object.Sum([]byte(soundBytes))}
	disk := &lateDisk{Disk: storetest.New(1 << 20).Mount(), meanwhile: func() {}}
	file, _ := disk.Create(keptDir + "/" + fileName(rec.Upload, rec.Size))
	_, _ = file.WriteAt([]byte(soundBytes), 0)
	budget := store.NewBudget(1 << 20)
	floor, err := store.OpenFloor(disk, budget)
	s := OpenShelf(disk, budget)
	if err != nil || s.verify(rec) != nil {
		t.Fatal("the copy is not sound: ", err)
	}
	return s, floor, disk, rec
}

func TestASoundCopyThatIsReadWhileTheShelfMovesItIsNotCalledCorrupt(t *testing.T) {
	for name, change := range map[string]func(*Shelf, *store.Floor, object.Record){
		"removed": func(s *Shelf, _ *store.Floor, rec object.Record) { s.remove(rec.Upload) },
		"trashed": func(s *Shelf, _ *store.Floor, rec object.Record) { s.moveCopyToTrash(rec.Upload, nil, 1) },
		"labelled": func(s *Shelf, _ *store.Floor, rec object.Record) {
			s.label(rec.Upload, ledger.Place{Position: 7, HistoryID: 1})
		},
		"promoted": func(s *Shelf, floor *store.Floor, rec object.Record) {
			_ = s.moveToFloor(floor, rec, store.Label{Upload: rec.Upload, Version: rec.Version}, nil)
		},
	} {
		s, floor, disk, rec := shelfWithACopy(t)
		disk.meanwhile = func() { _ = s.verify(rec) }
		change(s, floor, rec)
		if len(s.rotted) > 0 {
			t.Errorf("a copy that was being %s was called corrupt", name)
		}
	}
}

func TestACopyThatIsRemovedAsTheFloorTakesItInDoesNotMakeTheDiskSick(t *testing.T) {
	s, floor, disk, rec := shelfWithACopy(t)
	disk.beforeRename = func() { s.remove(rec.Upload) }
	err := s.moveToFloor(floor, rec, store.Label{Upload: rec.Upload, Version: rec.Version}, nil)
	if err == nil || floor.Fault() != nil {
		t.Errorf("the move ended with %v, and the disk's fault is %v", err, floor.Fault())
	}
}
