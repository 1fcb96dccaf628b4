package disks

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

func TestStartsWhileEverySyncFailsCostNoBoxItsLedger(t *testing.T) {
	t.Parallel()
	if err := exec.Command("strace", "-o", os.DevNull, "true").Run(); err != nil {
		t.Skip("this needs strace:", err)
	}
	n := harness.Start(t, 3, 1)
	o := n.Boxes[0].Publish("menus/today", []byte("chowder"))
	for _, b := range n.Boxes {
		b.Kill()
	}
	failing := []string{"-f", "-qq", "-o", os.DevNull, "-e", "trace=fsync", "-e", "inject=fsync:error=EIO"}
	for _, b := range slices.Concat(n.Boxes, n.Boxes) {
		said, _ := exec.CommandContext(t.Context(), "strace", slices.Concat(failing, b.Argv)...).CombinedOutput()
		if !strings.Contains(string(said), "input/output error") {
			t.Fatalf("%s said: %s", b, said)
		}
		if log, _ := os.ReadDir(filepath.Join(b.DataDir, "ledger", "log")); len(log) == 0 {
			t.Fatalf("%s has lost its log", b)
		}
	}
	for _, b := range n.Boxes {
		b.Start()
	}
	for _, b := range n.Boxes {
		b.AwaitReady()
	}
	harness.AwaitVisible(t, n.Boxes, o, time.Now())
}
