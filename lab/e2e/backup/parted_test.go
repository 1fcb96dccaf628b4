package backup

import (
	"os"
	"path/filepath"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

func TestARestoreRefusesToLeaveItsSnapshotOut(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 1)
	first := n.Boxes[0]
	dir := t.TempDir()
	objects := n.stock("maps/", 2, 1000)
	earlier := n.backUp(dir).Snapshot
	objects = append(objects, n.stock("fares/", 2, 1000)...)
	n.backUp(dir)
	n.destroyEveryDisk()

	harness.MustRun(t, ledgerStep(dir, first, "--force", "--snapshot", earlier)...)
	refuses(t, ledgerStep(dir, first, "--force"), "parts from the backup", "--give-up")
	harness.MustRun(t, ledgerStep(dir, first, "--snapshot", earlier)...) // which this disk's history continues
	harness.MustRun(t, ledgerStep(dir, first, "--give-up")...)

	harness.Must(t, os.Rename(filepath.Join(first.DataDir, "ledger"), filepath.Join(first.DataDir, "ledger.given-up")))
	n.restoreLedger(dir)
	n.restoreFiles(dir)
	expectVersions(t, n.Boxes, objects)
}
