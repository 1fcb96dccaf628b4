package durable

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// An Anchor is the folder that a path lay in at one time. The path may come to lead elsewhere, as under a volume
// that has been unmounted, and whatever was made there would be hidden when the volume came back.
type Anchor struct {
	dir  string
	self fs.FileInfo
}

// AnchorOf notes the folder that a path lies in now. If there is none yet, any will do later.
func AnchorOf(path string) Anchor {
	dir := filepath.Dir(path)
	self, _ := os.Stat(dir)
	return Anchor{dir: dir, self: self}
}

// Check fails while the path lies in another folder.
func (h Anchor) Check() error {
	if h.self == nil {
		return nil
	}
	now, err := os.Stat(h.dir)
	if err == nil && !os.SameFile(now, h.self) {
		return fmt.Errorf("%s is no longer the folder that was opened", h.dir)
	}
	return err
}
