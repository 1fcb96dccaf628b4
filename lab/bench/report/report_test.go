package report

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/bench/figures"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/workload"
)

// fakeRun leaves a run's folder under root. A p99 of zero fell on a failure.
func fakeRun(t *testing.T, root, name, system string, p99 float64, intersiteMB int64, violations ...string) (dir string) {
	t.Helper()
	dir, err := os.MkdirTemp(root, name)
	total := figures.Figures{Reads: 1000, Failed: 20, IntersiteBytes: intersiteMB * 1e6}
	if p99 > 0 {
		total.Failed = 0
		total.LiveWait.P99 = &p99
	}
	details, errDetails := history.Details().Create(dir)
	faults, errFaults := history.Faults().Create(dir)
	if err != nil || errDetails != nil || errFaults != nil {
		t.Fatal(err, errDetails, errFaults)
	}
	details.Write(history.Row{Op: workload.Get, Box: "a-0", Live: true, Outcome: history.OK, Wait: time.Millisecond})
	for _, err := range []error{details.Close(), faults.Close(), history.Timeline{Caches: system != "tidewater"}.Write(dir),
		(&figures.Report{System: system, Workload: "/any/" + name, Total: total, Violations: violations}).Write(dir)} {
		if err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

func TestARunThatTheLabSpoiledCountsForNobody(t *testing.T) {
	root := t.TempDir()
	spoil := func(dir string) {
		report, err := figures.Read(dir)
		if err != nil {
			t.Fatal(err)
		}
		report.Lab = figures.Lab{Bottleneck: true, Reasons: []string{"no ports"}}
		report.Write(dir)
	}
	fakeRun(t, root, "match", "tidewater", 10, 100)
	spoil(fakeRun(t, root, "match", "tidewater", 1, 100, "lost an object"))
	fakeRun(t, root, "match", "nginx", 20, 100)
	spoil(fakeRun(t, root, "match", "nginx", 9000, 100))
	fakeRun(t, root, "rush", "tidewater", 10, 100)
	fakeRun(t, root, "rush", "varnish", 90, 100)
	spoil(fakeRun(t, root, "rush", "nginx", 9000, 100)) // it might have beaten varnish
	r, err := Load(root)
	if err != nil {
		t.Fatal(err)
	}
	text := strings.Join(strings.Fields(r.Markdown()), " ")
	for _, want := range []string{
		"| match | HTTP/1.1 | nginx | 10.0 / 20.0 = 0.50× |", "| rush | HTTP/1.1 | nginx | 10.0 / – = – |", "| geometric mean | | | – |",
		"left out: 1 of 2 of tidewater, 1 of 2 of nginx", "| nginx 1 (spoiled) |",
	} {
		if !strings.Contains(text, want) {
			t.Errorf("%q is missing from:\n%s", want, r.Markdown())
		}
	}
	if !r.PromiseBroken() {
		t.Error("a spoiled run's broken promise was excused")
	}
}

func TestTidewaterIsHeldAgainstTheBetterPeer(t *testing.T) {
	root := t.TempDir()
	for _, p99 := range []float64{10, 0, 9} { // the run that failed counts as the worst, and is not left out
		fakeRun(t, root, "match", "tidewater", p99, 120)
	}
	fakeRun(t, root, "match", "nginx", 80, 100)
	fakeRun(t, root, "match", "varnish", 90, 50, "served a corrupt file")
	fakeRun(t, root, "rush", "tidewater", 40, 100)
	fakeRun(t, root, "rush", "nginx", 0, 100)
	fakeRun(t, root, "rush", "varnish", 20, 100)
	r, err := Load(root)
	if err != nil {
		t.Fatal(err)
	}
	text := strings.Join(strings.Fields(r.Markdown()), " ")
	for _, want := range []string{
		"| match | HTTP/1.1 | nginx | 10.0 / 80.0 = 0.12× |", "| 120 / 100 = 1.20× ✗ |",
		"| rush | HTTP/1.1 | varnish | 40.0 / 20.0 = 2.00× ✗ |",
		"| geometric mean | | | 0.50× ✗ |",
		"| tidewater 3 |", "varnish 1 broke a promise",
	} {
		if !strings.Contains(text, want) {
			t.Errorf("%q is missing from:\n%s", want, r.Markdown())
		}
	}
	if r.PromiseBroken() {
		t.Error("a peer's violation was blamed on Tidewater")
	}

	fakeRun(t, root, "rush", "tidewater", 40, 100, "lost <script>")
	r, err = Load(root)
	if err != nil || !r.PromiseBroken() || r.Write(root) != nil {
		t.Fatal("a broken promise went unseen, or unwritten:", err)
	}
	if page, _ := os.ReadFile(filepath.Join(root, PageFile)); !strings.Contains(string(page), "<svg") || strings.Contains(string(page), "<script") {
		t.Error("the page must have plots, and no script")
	}
}

func TestAnOldVersionIsStaleOnlyOutsideCuts(t *testing.T) {
	get := func(second time.Duration, version uint64) history.Row {
		return history.Row{Due: second * time.Second, Op: workload.Get, Outcome: history.OK, Version: version}
	}
	put := history.Row{Due: time.Second, Finish: 2 * time.Second, Op: workload.Put, Outcome: history.OK, Version: 2}
	cuts := cutsIn([]history.Fault{{Began: 5 * time.Second, Op: workload.Cut}, {Done: 7 * time.Second, Op: workload.Heal}})
	if got := staleShare([]history.Row{put, get(2, 1), get(4, 1), get(6, 1), get(8, 2), get(9, 2)}, cuts); got != 0.25 {
		t.Errorf("one of four reads outside the cut is stale, not %v", got)
	}
}

func TestAFlashCrowdIsToldFromTheUsualTraffic(t *testing.T) {
	const size = 50_000_000
	clip := func(op workload.Op, box string, due, took time.Duration) history.Row {
		return history.Row{
			Op:      op,
			Box:     box,
			Object:  "clip",
			Due:     due * time.Second,
			Finish:  took * time.Second,
			Outcome: history.OK,
			Version: 7,
			Bytes:   size,
		}
	}
	timeline := history.Timeline{UplinkMbit: map[string]float64{"a": 100, "b": 1000}}
	for second := range 30 {
		timeline.Samples = append(timeline.Samples, history.Sample{
			FromMs: float64(second) * 1000,
			ToMs:   float64(second+1) * 1000,
			In:     map[string]int64{"a": 2e6, "b": 3e6},
		})
	}
	timeline.Samples[14].In["a"] += size
	timeline.Samples[13].In["b"] += 2 * size
	f := findFlash([]history.Row{clip(workload.Put, "b-0", 10, 1), clip(workload.Get, "a-0", 12, 5), clip(workload.Get, "b-1", 13, 1), clip(workload.Get, "a-1", 20, 9)}, timeline)
	if f == nil || f.slowestFirst != 5*time.Second || f.everywhere != 6*time.Second || f.oneCopy != 4*time.Second || math.Abs(median(f.copies)-1.5) > 1e-9 {
		t.Errorf("got %+v", f)
	}
}
