package backup

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

func TestARestoreBringsBackFilesWhoseLossNoBoxHasNoticed(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 1)
	dir := t.TempDir()
	objects := n.stock("tiles/", 300, 1000)
	n.backUp(dir)
	for _, b := range n.Boxes {
		harness.Must(t, filepath.WalkDir(filepath.Join(b.DataDir, "floor"), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			return os.Remove(path)
		}))
	}
	n.restoreFiles(dir)
	expectVersions(t, n.Boxes, objects)
}
