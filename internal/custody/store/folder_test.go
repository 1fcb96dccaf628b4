package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestTheCopiesOfADamagedFolderMoveToANewOne(t *testing.T) {
	data := t.TempDir()
	content := []byte("a menu")
	rec := object.Record{Upload: object.UploadID{1}, Size: int64(len(content)), Root: object.Sum(content)}
	path := data + "/" + file{upload: rec.Upload, position: 1}.path()
	dir, err := OpenDir(data)
	err = errors.Join(err, os.Mkdir(data+"/floor", 0o700), os.WriteFile(path, content, 0o600), os.WriteFile(data+"/floor/unlisted", nil, 0o600))
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	f, err := OpenFloor(dir, NewBudget(1000))
	if err != nil {
		t.Fatal(err)
	}
	err = errors.Join(f.replaceFolder(floorDir), f.Verify(rec))
	left, _ := filepath.Glob(data + "/floor.damaged-*/*")
	if err != nil || len(left) != 1 || f.disk.isUnlistable(floorDir) {
		t.Errorf("%v are left aside, and the error is %v", left, err)
	}
}

func TestAFolderThatCannotBeListedAtAStartIsSetAsideForANewOne(t *testing.T) {
	data := t.TempDir()
	dir, err := OpenDir(data)
	if err := errors.Join(err, os.Symlink("released", data+"/released")); err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	_, err = ListAtStart(dir, "released")
	aside, _ := filepath.Glob(data + "/released.damaged-*")
	if err := errors.Join(err, os.WriteFile(data+"/released/file", nil, 0o600)); err != nil || len(aside) != 1 {
		t.Errorf("%v are aside, and the error is %v", aside, err)
	}
}
