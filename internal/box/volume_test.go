package box

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

// displacedVolume has one file, "released". It has been moved away, and an empty folder stands in its place.
func displacedVolume(t *testing.T) (v *volume, away string) {
	data := filepath.Join(t.TempDir(), "data")
	away = data + ".away"
	if err := errors.Join(os.Mkdir(data, 0o700), os.WriteFile(filepath.Join(data, "released"), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	v, err := openVolume(data)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { v.Close() })
	if err := errors.Join(os.Rename(data, away), os.Mkdir(data, 0o700)); err != nil {
		t.Fatal(err)
	}
	return v, away
}

func TestAFolderThatStandsInForTheVolumeIsNotBelieved(t *testing.T) {
	v, _ := displacedVolume(t)
	_, listErr := v.List("in-doubt")
	_, roomErr := v.Available()
	_, statErr := v.Stat("released")
	for asked, err := range map[string]error{"a listing": listErr, "a look": statErr, "the room": roomErr, "a rename": v.Rename("released", "kept")} {
		if !errors.Is(err, errDisplaced) {
			t.Errorf("%s gave %v", asked, err)
		}
	}
}

func TestAFileThatIsDeletedWhileItsVolumeIsAwayIsGoneWhenThatIsBack(t *testing.T) {
	v, away := displacedVolume(t)
	if err := v.Remove("released"); err != nil {
		t.Errorf("deleting it gave %v", err)
	}
	if _, err := os.Stat(filepath.Join(away, "released")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("looking for it in the volume gave %v", err)
	}
}
