// Package upgrade tests a network whose boxes are replaced, one at a time, by another release of the program.
package upgrade

import (
	"os/exec"
	"path/filepath"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// buildRelease builds this checkout under a release's number.
func buildRelease(t *testing.T, version string) string {
	const module = "harborline.example/tidewater"
	harness.Binary(t) // which skips under -short
	path := filepath.Join(t.TempDir(), "tidewater")
	stamp := "-ldflags=-X " + module + "/internal/sys/build.release=" + version
	out, err := exec.Command("go", "build", stamp, "-o", path, module+"/cmd/tidewater").CombinedOutput()
	if err != nil {
		t.Fatalf("building release %s: %v\n%s", version, err, out)
	}
	return path
}

// replace is what installing a package does.
func replace(b *harness.Box, binary string) {
	b.Stop()
	b.Argv[0] = binary
	b.Start()
	b.AwaitReady()
}

// command runs the command line against a box.
func command(t *testing.T, b *harness.Box, args ...string) (string, error) {
	return harness.Run(t, append(args, "--url", b.URL, "--admin-url", b.AdminURL, "--token", b.Token)...)
}
