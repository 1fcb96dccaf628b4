package store_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/store/storetest"
)

// displace moves a folder away, and puts another in its place, with the folders that a start there would have left.
func displace(t *testing.T, data string) (putBack func()) {
	err := errors.Join(os.Rename(data, data+".away"), os.MkdirAll(data+"/staging", 0o700), os.Mkdir(data+"/floor", 0o700))
	if err != nil {
		t.Fatal(err)
	}
	return func() {
		if err := errors.Join(os.Rename(data, data+".under"), os.Rename(data+".away", data)); err != nil {
			t.Fatal(err)
		}
	}
}

// volumeWithAFile has one, "erased".
func volumeWithAFile(t *testing.T) (dir *store.Dir, data string) {
	data = filepath.Join(t.TempDir(), "data")
	if err := errors.Join(os.Mkdir(data, 0o700), os.WriteFile(data+"/released", []byte("ours"), 0o600)); err != nil {
		t.Fatal(err)
	}
	return storetest.Dir(t, data), data
}

func second[T any](_ T, err error) error { return err }

func TestAFolderThatStandsInForTheVolumeIsNotBelieved(t *testing.T) {
	dir, data := volumeWithAFile(t)
	displace(t, data)
	if err := os.WriteFile(data+"/released", []byte("lies"), 0o600); err != nil {
		t.Fatal(err)
	}
	read := make([]byte, 4)
	if err := store.ReadFull(dir, "released", read, 0); !errors.Is(err, store.ErrDisplaced) && string(read) != "ours" {
		t.Errorf("a read gave %q and %v", read, err)
	}
	for asked, err := range map[string]error{
		"a listing":    second(dir.List("intents")),
		"a look":       second(dir.Stat("released")),
		"an opening":   second(dir.Open("released")),
		"the room":     second(dir.Available()),
		"a new file":   second(dir.Create("staging/1")),
		"a new folder": dir.MakeDir("intents"),
		"a rename":     dir.Rename("released", "kept"),
		"a sync":       dir.SyncDir("floor"),
	} {
		if !errors.Is(err, store.ErrDisplaced) {
			t.Errorf("%s gave %v", asked, err)
		}
	}
	if dir.Lacks("released") || !dir.Lacks("floor") {
		t.Error("what the volume lacks was judged by the other folder")
	}
}

func TestAFileThatIsDeletedWhileItsVolumeIsAwayIsGoneWhenThatIsBack(t *testing.T) {
	dir, data := volumeWithAFile(t)
	putBack := displace(t, data)
	if err := dir.Remove("released"); err != nil {
		t.Errorf("deleting it gave %v", err)
	}
	putBack()
	if _, err := os.Stat(data + "/released"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("looking for it in the volume gave %v", err)
	}
}

func TestACopyCountsAgainThoughItsRepairWasTriedWhileItsVolumeWasAway(t *testing.T) {
	dir, data := volumeWithAFile(t)
	floor := open(t, dir, 1<<20)
	rec, content := mustSave(t, floor, 1, 1000)
	putBack := displace(t, data)
	if floor.Verify(rec) == nil || save(floor, rec, content) == nil {
		t.Error("a copy counted while its volume was away")
	}
	putBack()
	if err := floor.Verify(rec); err != nil || !floor.Has(rec) {
		t.Errorf("after the volume's return the copy gave %v", err)
	}
	if hidden, _ := filepath.Glob(data + ".under/*/*"); len(hidden) > 0 {
		t.Errorf("it made %v", hidden)
	}
}

// unsyncable fails to sync any folder while err is set.
type unsyncable struct {
	store.Disk
	err error
}

func (d *unsyncable) SyncDir(dir string) error { return errors.Join(d.err, d.Disk.SyncDir(dir)) }

func TestACopyWhoseFolderCouldNotBeSyncedIsNotCorruptAndCountsOnceItCanBe(t *testing.T) {
	disk := &unsyncable{Disk: storetest.New(1 << 20).Mount()}
	floor := open(t, disk, 1<<20)
	rec, content := mustSave(t, floor, 1, largeBytes)
	disk.err = syscall.EMFILE
	if save(floor, rec, content) == nil || floor.Verify(rec) == nil || floor.Has(rec) {
		t.Error("a copy counted before it was synced")
	}
	if floor.Corrupt(rec) {
		t.Error("it is taken for corrupt, and so may be deleted")
	}
	disk.err = nil
	if err := floor.Verify(rec); err != nil || !floor.Has(rec) {
		t.Errorf("once its folder could be synced, it gave %v", err)
	}
}

func TestTheFloorsFolderIsMadeAgainIfItAloneIsRemoved(t *testing.T) {
	data := t.TempDir()
	floor := open(t, storetest.Dir(t, data), 1<<20)
	if err := os.Remove(data + "/floor"); err != nil {
		t.Fatal(err)
	}
	rec, _ := mustSave(t, floor, 1, 1000)
	if err := floor.Verify(rec); err != nil {
		t.Error(err)
	}
}

func TestWhatStandsInAFoldersPlaceIsSetAsideAndALinkToAFolderIsFollowed(t *testing.T) {
	data := t.TempDir()
	elsewhere := t.TempDir()
	err := errors.Join(os.WriteFile(data+"/file", nil, 0o600), os.Symlink(data+"/loop", data+"/loop"), os.Symlink(elsewhere, data+"/link"))
	if err != nil {
		t.Fatal(err)
	}
	dir := storetest.Dir(t, data)
	for _, name := range []string{"file", "loop", "link"} {
		if err := errors.Join(dir.MakeDir(name), second(dir.List(name))); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	names, _ := dir.List(".")
	for i := range names {
		names[i], _, _ = strings.Cut(names[i], "-")
	}
	slices.Sort(names)
	if !slices.Equal(names, []string{"file", "file.damaged", "link", "loop", "loop.damaged"}) {
		t.Errorf("the folder has %v", names)
	}
}

func TestAFileBehindALinkToAVolumeThatIsAwayIsNotTakenForDeleted(t *testing.T) {
	dir, data := volumeWithAFile(t)
	if err := os.Symlink(filepath.Join(t.TempDir(), "away"), data+"/ledger"); err != nil {
		t.Fatal(err)
	}
	if dir.Lacks("ledger/catalog.db") {
		t.Error("the box would start again with no ledger")
	}
}

func TestSettingAFolderAsideKeepsWhatWasSetAsideBefore(t *testing.T) {
	data := t.TempDir()
	dir := storetest.Dir(t, data)
	for range 2 {
		err := errors.Join(os.RemoveAll(data+"/floor"), os.WriteFile(data+"/floor", nil, 0o600), dir.MakeDir("floor"))
		if err != nil {
			t.Fatal(err)
		}
	}
	names, _ := dir.List(".")
	if len(names) != 3 {
		t.Errorf("the folder has %v", names)
	}
}
