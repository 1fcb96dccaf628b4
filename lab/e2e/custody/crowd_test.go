package custody

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

var (
	crowdSites = flag.Int("crowd-sites", 3, "sites in which every box holds every version, and then tries to let go")
	crowdBoxes = flag.Int("crowd-boxes", 3, "boxes in each of those sites")
	crowdPause = flag.Duration("crowd-pause", 5*time.Second, "how long some of them are paused for")
)

// Every box comes back with a floor copy of every version, as if from old disks. With so
// many versions, a pause at any moment catches a box in the middle of letting some go.
func TestACrowdOfHoldersLetsGoAtOnceThroughPausesAndACut(t *testing.T) {
	t.Parallel()
	network := harness.Start(t, *crowdSites, *crowdBoxes)
	boxes := network.Boxes
	var p publishing
	p.run(boxes, 8, func(number int64) bool { return number < 200 })
	files := map[string][]byte{}
	for _, b := range boxes {
		b.Kill()
		paths, _ := filepath.Glob(b.DataDir + "/floor/*")
		for _, path := range paths {
			content, err := os.ReadFile(path)
			harness.Must(t, err)
			files[filepath.Base(path)] = content
		}
	}
	for _, b := range boxes {
		for name, content := range files {
			harness.Must(t, os.WriteFile(filepath.Join(b.DataDir, "floor", name), content, 0o644))
		}
	}
	for _, b := range boxes {
		b.Start()
	}
	// audit counts the files by name, with every box frozen, and fails the test if a floor is broken.
	paused := map[*harness.Box]bool{}
	audit := func() (copies int) {
		for _, b := range boxes {
			b.Pause()
		}
		holders := map[string][]string{}
		for _, b := range boxes {
			entries, _ := os.ReadDir(b.DataDir + "/floor")
			for _, entry := range entries {
				upload, _, _ := strings.Cut(entry.Name(), ".")
				holders[upload] = append(holders[upload], b.Site)
			}
			copies += len(entries)
		}
		for _, b := range boxes {
			if !paused[b] {
				b.Resume()
			}
		}
		for name := range files {
			upload, _, _ := strings.Cut(name, ".")
			if in := holders[upload]; len(in) < 3 || slices.Min(in) == slices.Max(in) {
				t.Fatalf("%s is only in %v", name, in)
			}
		}
		return copies
	}
	harness.Within(t, harness.RepairedIn, "the first box lets go", func() error {
		if copies := audit(); copies == len(files)*len(boxes) {
			return fmt.Errorf("there are still %d copies", copies)
		}
		return nil
	})
	for _, i := range rand.Perm(len(boxes))[:len(boxes)/4] {
		paused[boxes[i]] = true
	}
	t.Logf("%d of %d copies are left as %v are paused", audit(), len(files)*len(boxes), slices.Collect(maps.Keys(paused)))
	network.Cut(boxes[0].Site)
	for began := time.Now(); time.Since(began) < *crowdPause; time.Sleep(500 * time.Millisecond) {
		audit()
	}
	network.Heal()
	clear(paused)
	healed := time.Now()
	t.Logf("%d are left as they resume", audit())
	harness.Within(t, harness.RepairedIn, "exactly three", func() error {
		time.Sleep(500 * time.Millisecond)
		audit()
		return p.settled(boxes)
	})
	t.Logf("settled %.0f s later", time.Since(healed).Seconds())
}
