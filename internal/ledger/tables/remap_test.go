package tables

import (
	"os"
	"path/filepath"
	"testing"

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
