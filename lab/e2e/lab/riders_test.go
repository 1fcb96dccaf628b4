package lab_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

// The workload's five clients read and publish at every box in turn, so only their cookies keep them from going backwards in the cut.
func TestHTTP2RidersGoThroughEveryFaultWithNoPromiseBroken(t *testing.T) {
	t.Parallel()
	dir, requests := workload(t, 8000, everyFault())
	out := t.TempDir()
	exits(t, 0, "run", dir, "--system", "tidewater", "--riders", "h2", "--out", out)
	recompute(t, out, requests)
	text, err := os.ReadFile(filepath.Join(out, "report.json"))
	harness.Must(t, err)
	var report struct {
		Riders      string
		Connections struct{ Opened int }
		Counters    map[string]float64
	}
	harness.Must(t, json.Unmarshal(text, &report))
	if report.Riders != "h2" || report.Connections.Opened < requests/2 || len(report.Counters) == 0 {
		t.Errorf("%d requests gave riders %q, %d connections and %d counters", requests, report.Riders, report.Connections.Opened, len(report.Counters))
	}
}

func TestAnUnknownKindOfRiderIsRefused(t *testing.T) {
	if output := exits(t, 2, "run", t.TempDir(), "--riders", "h3", "--out", t.TempDir()); !strings.Contains(output, "h1 or h2") {
		t.Errorf("got %s", output)
	}
}
