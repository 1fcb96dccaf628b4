package sites

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

var (
	tileCount  = flag.Int("tiles", 20_000, "how many files BenchmarkTiles deploys")
	tileBinary = flag.String("binary", "", "the build that it times, if not this one")
)

// BenchmarkTiles times a deploy of map tiles, a redeploy of one and a rollback, and the slowest hit on another bucket during each.
//
//	go test ./lab/e2e/sites -run '^$' -bench Tiles -benchtime 1x -timeout 1h -tiles 200000
func BenchmarkTiles(b *testing.B) {
	binary := *tileBinary
	if binary == "" {
		binary = harness.Binary(b)
	}
	dir := b.TempDir()
	writeTile := func(i int, seed string) {
		const perFolder = 500
		path := filepath.Join(dir, fmt.Sprintf("14/%d/%d.png", i/perFolder, i%perFolder))
		harness.Must(b, os.MkdirAll(filepath.Dir(path), 0o755))
		harness.Must(b, os.WriteFile(path, harness.Noise(fmt.Sprint(seed, i), 300+i%1400), 0o644))
	}
	for i := range *tileCount {
		writeTile(i, "first")
	}
	n := harness.StartDevOf(b, binary, "--empty", "--sites", "3", "--boxes", "1", "--disk-mb", "20000")
	harness.AwaitVisible(b, n.Boxes, n.Boxes[0].Publish("other/page", []byte("hello")), time.Now())
	slowest := watchHits(b, n.Boxes, "other/page")
	report := func(step string, do func()) {
		began := time.Now()
		slowest.Store(0)
		do()
		fmt.Println(step, "took", time.Since(began)) // at once, since clearing the files away can take longer than all the steps
		b.ReportMetric(time.Since(began).Seconds(), step+"-s")
		b.ReportMetric(time.Duration(slowest.Load()).Seconds()*1000, step+"-hit-ms")
	}
	command := func(args ...string) func() {
		return func() {
			said, err := exec.CommandContext(b.Context(), binary, append(args, "--dir", n.Dir)...).CombinedOutput()
			if err != nil {
				b.Fatalf("%v: %v: %s", args, err, said[max(0, len(said)-1000):])
			}
		}
	}
	report("deploy", command("deploy", dir, "maps"))
	report("settling", func() { time.Sleep(time.Duration(*tileCount) * 70 * time.Microsecond) }) // a little longer than the sweeps take
	writeTile(0, "second")
	report("redeploy", command("deploy", dir, "maps"))
	report("rollback", command("rollback", "maps"))
}

// watchHits reads a name at each box until the benchmark ends, and keeps the longest wait in nanoseconds.
func watchHits(b *testing.B, boxes []*harness.Box, name string) *atomic.Int64 {
	slowest := new(atomic.Int64)
	var readers sync.WaitGroup
	b.Cleanup(readers.Wait)
	for _, box := range boxes {
		readers.Go(func() {
			for b.Context().Err() == nil {
				began := time.Now()
				answer, err := http.Get(box.URL + "/" + name)
				if err != nil || answer.StatusCode != http.StatusOK {
					b.Errorf("a hit at %s got %v: %v", box, answer, err)
					return
				}
				io.Copy(io.Discard, answer.Body)
				answer.Body.Close()
				if wait := int64(time.Since(began)); wait > slowest.Load() {
					slowest.Store(wait)
				}
				time.Sleep(2 * time.Millisecond)
			}
		})
	}
	return slowest
}
