package backup

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

// fileOf finds an object's in a backup.
func fileOf(t *testing.T, dir string, o harness.Object) string {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(dir, "files", "*", "*"))
	for _, path := range paths {
		if content, _ := os.ReadFile(path); bytes.Equal(content, o.Bytes) {
			return path
		}
	}
	t.Fatalf("the backup has no file of %s", o.Name)
	return ""
}

// flipBit damages a file, or undoes that.
func flipBit(t *testing.T, path string) {
	t.Helper()
	content, err := os.ReadFile(path)
	harness.Must(t, err)
	content[len(content)/2] ^= 1
	harness.Must(t, os.WriteFile(path, content, 0o600))
}

func TestADamagedOrPartialBackupIsRefusedWithItsCause(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 1)
	first := n.Boxes[0]
	dir := t.TempDir()
	objects := n.stock("maps/", 5, 200_000)
	refuses(t, []string{"restore", dir, "--check"}, "no backup there")
	snapshot := filepath.Join(dir, "snapshots", n.backUp(dir).Snapshot)
	absent := fileOf(t, dir, objects[0])
	rotten := fileOf(t, dir, objects[1])
	pages, _ := filepath.Glob(filepath.Join(dir, "ledger", "*", "*"))
	n.destroyEveryDisk()

	restore := ledgerStep(dir, first, "--force")
	for _, path := range []string{snapshot, pages[0]} {
		flipBit(t, path)
		refuses(t, restore, filepath.Base(path), "is damaged")
		flipBit(t, path)
	}
	for path, cause := range map[string]string{snapshot: "ever finished", pages[0]: "is missing"} {
		harness.Must(t, os.Rename(path, filepath.Join(dir, "away")))
		refuses(t, restore, cause)
		harness.Must(t, os.Rename(filepath.Join(dir, "away"), path))
	}
	stranger := t.TempDir()
	harness.MustRun(t, "init", "--credentials", stranger, "--name", "rival-1", "--site", "rival")
	refuses(t, []string{"restore", dir, "--credentials", stranger, "--data", t.TempDir()}, "another network")
	harness.Must(t, os.Remove(absent))
	flipBit(t, rotten)
	refuses(t, restore, `"maps/0"`, "is missing", "--partial")
	refuses(t, []string{"restore", dir, "--check"}, `"maps/0"`, "is missing", `"maps/1"`, "is damaged")

	n.restoreLedger(dir, "--partial")
	refuses(t, []string{"restore", dir, "--dir", n.Dir}, `"maps/0"`, "is missing", `"maps/1"`, "is damaged", "2 in all")
	expectVersions(t, n.Boxes, objects[2:])
	flipBit(t, rotten)
	refuses(t, []string{"restore", dir, "--dir", n.Dir}, "1 in all")
	expectVersions(t, n.Boxes, objects[1:])

	// Even the credentials' record of the first restore is lost.
	n.destroyEveryDisk()
	harness.Must(t, os.Remove(filepath.Join(first.Credentials(), "progress")))
	if said := harness.MustRun(t, ledgerStep(dir, first, "--partial")...); !strings.Contains(said, "epoch 2 would start") {
		t.Errorf("a second restore must not open the first one's epoch:\n%s", said)
	}
	if left, _ := os.ReadDir(first.DataDir); len(left) > 0 {
		t.Errorf("with no --force it left %v", left)
	}
}

func TestABackupMendsItselfFromTheNetworkAndTheNetworkFromIt(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 1)
	dir := t.TempDir()
	objects := n.stock("maps/", 5, 200_000)
	var observer struct{ Token string }
	harness.Must(t, json.Unmarshal([]byte(n.run("token", "create", "--role", "observer", "--json")), &observer))
	refuses(t, []string{"backup", dir, "--dir", n.Dir, "--token", observer.Token}, "admin")
	n.backUp(dir)
	flipBit(t, fileOf(t, dir, objects[0]))
	if again := n.backUp(dir, "--verify"); again.Mended != 1 || again.NewFiles != 1 {
		t.Errorf("with one file damaged: %+v", again)
	}

	for _, b := range n.Boxes {
		harness.Must(t, os.Remove(b.FloorFile(objects[0].Bytes)))
	}
	for _, b := range n.Boxes {
		b.Stop()
	}
	for _, b := range n.Boxes {
		b.Start()
	}
	for _, b := range n.Boxes {
		b.AwaitReady()
	}
	n.restoreFiles(dir)
	expectVersions(t, n.Boxes, objects)
	if next := n.Boxes[0].Publish("maps/next", nil); next.Version >= 1<<40 {
		t.Errorf("version %d is of a new epoch", next.Version)
	}
}
