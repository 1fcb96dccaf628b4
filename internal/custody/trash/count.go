package trash

import (
	"errors"
	"io/fs"

	"harborline.example/tidewater/internal/custody/store"
)

// CountFiles counts the trash files on a disk whose Bin is not open.
func CountFiles(disk store.Disk) (files int, _ error) {
	err := disk.Walk(Dir, func(name string) bool {
		if _, isNote, ok := parseName(name); ok && !isNote {
			files++
		}
		return true
	})
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	return files, err
}
