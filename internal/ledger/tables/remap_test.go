package tables

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	bolt "go.etcd.io/bbolt"
)

// An absent row says that a version was released, and its copies are then deleted.
func TestAFileThatCannotBeMappedAgainStopsTheBoxAndIsKept(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tables.db")
	s := stocked(t, path)
	s.Close()
	db, err := bolt.Open(path, 0o600, nil) // with a mapping that it will soon outgrow
	if err != nil {
		t.Fatal(err)
	}
	db.MmapFlags = -1 // which no kernel takes
	s.file.Store(&file{DB: db})
	halted := make(chan string, 1)
	s.halt = func(why string) { halted <- why }

	s.Update(func(e *Edit) { e.Put('s', "large", make([]byte, 8<<20)) })
	if s.Flush() == nil {
		t.Fatal("the mapping grew")
	}
	read := make(chan []byte)
	go s.View(func(v *View) { read <- v.Get('R', "1") })
	select {
	case value := <-read:
		t.Errorf("a row that the file has was read as %q", value)
	case <-halted:
	}
	if _, err := os.Stat(path); err != nil {
		t.Errorf("a sound file was set aside, as it would be on every box at once: %v", err)
	}
}

// A snapshot that lacked the file's rows would be signed all the same.
func TestAClosedStoreExportsNothing(t *testing.T) {
	s := stocked(t, filepath.Join(t.TempDir(), "tables.db"))
	s.Close()
	if s.Export(func(*View) error { return nil }) == nil {
		t.Error("it was exported as if it were empty")
	}
}

// Whatever keeps a file from being checked may have passed by the time that it is opened.
func TestAFileThatCannotBeCheckedPassesForNeitherSoundNorDamaged(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tables.db")
	stocked(t, path) // which has it locked
	synctest.Test(t, func(t *testing.T) {
		if _, err := check(path); err == nil || errors.Is(err, errDamaged) {
			t.Errorf("the check gave %v", err)
		}
		if _, err := Open(path); err == nil {
			t.Error("it was opened")
		}
	})
	if _, err := os.Stat(path); err != nil {
		t.Errorf("it was set aside: %v", err)
	}
}
