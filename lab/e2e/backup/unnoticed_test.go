package backup

import (
	"os"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

func TestARestoreBringsBackFilesWhoseLossNoBoxHasNoticed(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 1)
	dir := t.TempDir()
	objects := n.stock("tiles/", 600, 1000)
	n.backUp(dir)
	var removed []string
	for _, b := range n.Boxes {
		for _, o := range objects[:20] {
			removed = append(removed, b.FloorFile(o.Bytes))
		}
	}
	for _, path := range removed {
		harness.Must(t, os.Remove(path))
	}
	n.restoreFiles(dir)
	expectVersions(t, n.Boxes, objects[:20])
}
