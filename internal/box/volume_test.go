package box

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestAFileThatIsDeletedWhileItsVolumeIsAwayIsGoneWhenThatIsBack(t *testing.T) {
	data := filepath.Join(t.TempDir(), "data")
	away := data + ".away"
	if err := errors.Join(os.Mkdir(data, 0o700), os.WriteFile(filepath.Join(data, "released"), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	v, err := openVolume(data)
	if err != nil {
		t.Fatal(err)
	}
	defer v.Close()

	if err := errors.Join(os.Rename(data, away), os.Mkdir(data, 0o700)); err != nil {
		t.Fatal(err)
	}
	if err := v.Remove("released"); err != nil {
		t.Errorf("deleting it gave %v", err)
	}
	if _, err := os.Stat(filepath.Join(away, "released")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("looking for it in the volume gave %v", err)
	}
}
