package audit_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"harborline.example/tidewater/lab/bench/audit"
	"harborline.example/tidewater/lab/bench/catalogue"
	"harborline.example/tidewater/lab/bench/content"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/system"
	"harborline.example/tidewater/lab/bench/workload"
)

// A bench is one box's disk under audit. Each publish is known by its size.
type bench struct {
	*audit.Auditor
	t    testing.TB
	dir  string
	mu   sync.Mutex
	seen []string
}

func newBench(t testing.TB) *bench {
	b := &bench{t: t, dir: t.TempDir()}
	clock, _ := history.NewClock()
	b.Auditor = audit.New(audit.Config{Sites: []workload.Site{{Name: "s", DiskMB: 0.1}}, Boxes: []system.Box{{Name: "s-0", Site: "s", DataDir: b.dir}},
		Catalogue: catalogue.New(), Clock: clock, Saw: func(s history.Sighting) {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.seen = append(b.seen, fmt.Sprint(s.Change, " ", s.Content.Size))
		}})
	return b
}

func (b *bench) must(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

func (b *bench) path(name string) string { return filepath.Join(b.dir, name) }

// write puts a publish in a file, with any of its bytes flipped.
func (b *bench) write(name string, size int64, flipped ...int) {
	publish := content.Content{Name: "b/k", Number: uint64(size), Size: size}
	b.Catalogue.Expect(publish)
	bytes, _ := io.ReadAll(publish.From(0))
	for _, i := range flipped {
		bytes[i]++
	}
	b.must(os.MkdirAll(filepath.Dir(b.path(name)), 0o755))
	b.must(os.WriteFile(b.path(name), bytes, 0o644))
}

func (b *bench) expect(want string) {
	b.t.Helper()
	b.Scan()
	slices.Sort(b.seen)
	if got := strings.Join(b.seen, ", "); got != want {
		b.t.Errorf("saw %q, want %q", got, want)
	}
	b.seen = nil
}

func TestOnlyIntactFilesUnderFloorAreCopies(t *testing.T) {
	b := newBench(t)
	b.write("floor/a", 100)
	b.write("floor/deep/er/b", 200)
	b.write("floor/empty", 0)
	b.write("floor/rotten", 70_000, 69_999)
	b.write("demand/d", 400)
	b.expect("found 0, found 100, found 200")

	b.must(os.Rename(b.path("floor/a"), b.path("floor/deep/a")))
	b.expect("")

	b.must(os.Rename(b.path("floor/deep/a"), b.path("demand/a")))
	b.must(os.RemoveAll(b.path("floor/deep/er")))
	b.expect("gone 100, gone 200")
}

func TestTheLastLookFindsACopyThatChangedInPlace(t *testing.T) {
	b := newBench(t)
	b.write("floor/a", 100)
	b.expect("found 100")
	b.write("floor/a", 100, 50)
	b.Reread()
	b.expect("gone 100")
}

func TestTheLabsOwnDamageIsToldFromALoss(t *testing.T) {
	b := newBench(t)
	b.write("floor/a", 100)
	for i := range 20 {
		b.write(fmt.Sprint("demand/", i), 300)
	}
	b.must(b.Corrupt("s-0", 1, rand.New(rand.NewPCG(1, 1))))
	b.expect("corrupted 100, found 100")

	b.write("floor/a", 100) // mended in place
	b.must(os.Rename(b.path("floor/a"), b.path("floor/b")))
	b.expect("found 100")

	b.must(b.Erase("s-0", func() error { return os.RemoveAll(b.path("floor")) }))
	b.expect("erased 100")
}

func TestEveryKindOfObjectByteCountsOnce(t *testing.T) {
	b := newBench(t)
	b.write("floor/a", 90_000)
	b.write("staging/b", 20_000)
	b.write("demand/7/c", 3_000)
	b.write("ledger/log", 500)
	b.must(os.Link(b.path("floor/a"), b.path("demand/a")))
	b.Scan()
	if use := b.Measure(nil); use.FloorBytes != 90_000 || use.OtherBytes != 23_000 {
		t.Errorf("measured %+v", use)
	}
}

// BenchmarkScan is the cost of finding one new copy among 25,000.
func BenchmarkScan(b *testing.B) {
	bench := newBench(b)
	for i := range 25_000 {
		bench.write(fmt.Sprintf("floor/%048d", i), 1)
	}
	bench.Scan()
	for i := 0; b.Loop(); i++ {
		bench.write(fmt.Sprint("floor/new", i), 1)
		bench.Scan()
	}
}
