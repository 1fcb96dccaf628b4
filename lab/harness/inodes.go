package harness

import (
	"os"
	"path/filepath"
)

// Path is where a name lies on the file system.
func (f *FileSystem) Path(name string) string { return filepath.Join(f.root, name) }

// TakeInodes makes empty files, as another program might, until no more can be made.
func (f *FileSystem) TakeInodes() {
	for {
		file, err := os.CreateTemp(f.root, "stranger-")
		if err != nil {
			return
		}
		file.Close()
	}
}
