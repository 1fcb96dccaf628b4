// Package upgrade tests a network that an old build made, while its boxes are replaced by this one.
package upgrade

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

// oldCommit is the last build from before release 0.1.0 that anyone ran.
const oldCommit = "5201550"

func TestMain(m *testing.M) { harness.Main(m) }

// oldBinary builds oldCommit. A checkout without that history skips the test, even in CI.
func oldBinary(t *testing.T) string {
	harness.Binary(t) // which skips under -short
	source, err := exec.Command("git", "-C", "../../..", "archive", oldCommit).Output()
	if err != nil {
		t.Skipf("the old program is built from commit %s, which this checkout lacks (%v); use a full clone", oldCommit, err)
	}
	dir := t.TempDir()
	unpack := exec.Command("tar", "-x")
	unpack.Stdin = bytes.NewReader(source)
	// With -trimpath, Go's cache serves every run but the first.
	for _, step := range []*exec.Cmd{unpack, exec.Command("go", "build", "-trimpath", "-buildvcs=false", "-o", "old", "./cmd/tidewater")} {
		step.Dir = dir
		if out, err := step.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", step, err, out)
		}
	}
	return filepath.Join(dir, "old")
}

// replace is what installing a package does.
func replace(b *harness.Box, binary string) {
	b.Stop()
	b.Argv[0] = binary
	b.Start()
	b.AwaitReady()
}

// command runs this build's command line against a box.
func command(t *testing.T, b *harness.Box, args ...string) (string, error) {
	return harness.Run(t, append(args, "--url", b.URL, "--admin-url", b.AdminURL, "--token", b.Token)...)
}

// refusedForNow insists that a command fails, and says why.
func refusedForNow(t *testing.T, b *harness.Box, args ...string) {
	t.Helper()
	if out, err := command(t, b, args...); err == nil || !strings.Contains(out, "until every box has been upgraded") {
		t.Fatalf("tidewater %s, with an old box left: %v\n%s", strings.Join(args, " "), err, out)
	}
}

func awaitUpgrade(t *testing.T, boxes []*harness.Box) {
	t.Helper()
	harness.Within(t, harness.RepairedIn, "every box has heard that the upgrade is over", func() error {
		for _, b := range boxes {
			if label, _ := os.ReadFile(filepath.Join(b.DataDir, "label.json")); !bytes.Contains(label, []byte(`"format":2`)) {
				return fmt.Errorf("%s has the label %s", b, label)
			}
		}
		return nil
	})
}

func leaderOf(t *testing.T, n *harness.Network) *harness.Box {
	var status struct{ Leader string }
	harness.Must(t, n.Boxes[0].Admin("/v1/status", &status))
	return n.Box(status.Leader)
}
