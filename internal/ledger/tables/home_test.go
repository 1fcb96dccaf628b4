package tables

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestNoSnapshotReplacesAStoreWhoseVolumeIsAway(t *testing.T) {
	volume := t.TempDir()
	s, err := Open(filepath.Join(volume, "catalog"))
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if err := errors.Join(os.Rename(volume, volume+".away"), os.MkdirAll(volume, 0o700)); err != nil {
		t.Fatal(err)
	}
	arriving, err := OpenArriving(filepath.Join(volume, "arriving"))
	if err != nil {
		t.Fatal(err)
	}
	defer arriving.Close()
	if s.Replace(arriving, func(*View) {}) == nil {
		t.Error("the store went over to a file that the volume's return would hide")
	}
}
