package backup

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

func TestARestoreKeepsALargeReleaseAndTheOneBeforeIt(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 1)
	tiles := map[string][]byte{}
	for i := range 600 { // more than one entry settles
		tiles[fmt.Sprintf("tiles/%03d", i)] = fmt.Append(nil, i)
	}
	n.run("deploy", harness.WriteFolder(t, map[string][]byte{"tiles/599": []byte("first")}), "maps")
	folder := harness.WriteFolder(t, tiles)
	n.run("deploy", folder, "maps")
	dir := t.TempDir()
	n.backUp(dir)
	n.destroyEveryDisk()
	n.restoreLedger(dir)
	n.restoreFiles(dir)

	expectLast := func(want string) {
		harness.Within(t, harness.VisibleIn, "the last tile", func() error {
			if a := n.Boxes[1].Get("maps/tiles/599"); a.Status != http.StatusOK || string(a.Body) != want {
				return fmt.Errorf("it gives %d %s", a.Status, a.Body)
			}
			return nil
		})
	}
	expectLast("599")
	if said := n.run("deploy", folder, "maps"); !strings.Contains(said, "of which 0 were uploaded") {
		t.Errorf("the same folder again: %s", said)
	}
	n.run("rollback", "maps")
	expectLast("first")
}
