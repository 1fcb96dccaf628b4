package cache

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// withFormerFiles makes a data folder whose demand copies are of format 5.
func withFormerFiles(t *testing.T, files map[string][]byte) (dir string) {
	dir = t.TempDir()
	if err := os.Mkdir(filepath.Join(dir, folder), 0o755); err != nil {
		t.Fatal(err)
	}
	for name, data := range files {
		if err := os.WriteFile(filepath.Join(dir, folder, name), data, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

func TestTheLastReleasesDemandCopiesAreMovedIntoThePack(t *testing.T) {
	small := newVersion(1, 900)
	large := newVersion(2, 300_000)
	torn := newVersion(3, 100_000)
	dir := withFormerFiles(t, map[string][]byte{
		"1.0.1":  small.chunks[0],
		"2.0.5":  bytes.Join([][]byte{large.chunks[0], large.chunks[2]}, nil),
		"2.0.10": bytes.Join([][]byte{large.chunks[1], large.chunks[3]}, nil),
		"2.1.1":  large.chunks[4],
		"2.sums": large.hashes,
		"3.0.3":  torn.chunks[0][:5000],
		"3.sums": torn.hashes,
		"4.sums": torn.hashes,
		"5.0.1":  nil,
		"stray":  small.chunks[0],
	})
	for range 2 {
		c, budget := open(t, dir, smallDisk)
		if !canRead(c, small) || !canRead(c, large) || canRead(c, torn) {
			t.Error("a whole copy is gone, or a torn one was read")
		}
		if files, _ := filepath.Glob(dir + "/demand/*"); len(files) != 1 || onDisk(dir) > budget.Usage().Demand {
			t.Errorf("%v take %d bytes, and the budget says %+v", files, onDisk(dir), budget.Usage())
		}
	}
}

func TestTheNewestOfTheLastReleasesCopiesAreKeptIfNotAllFit(t *testing.T) {
	const copies = 40
	const size = 1 << 15
	files := map[string][]byte{}
	for v := 1; v <= copies; v++ {
		files[fmt.Sprint(v, ".0.1")] = newVersion(v, size).chunks[0]
	}
	dir := withFormerFiles(t, files)
	c, budget := open(t, dir, copies*size)
	if budget.Overdrawn() || onDisk(dir) > budget.Usage().Demand {
		t.Errorf("%d bytes are on the disk, and the budget says %+v", onDisk(dir), budget.Usage())
	}
	for v := 3; v <= copies; v++ {
		if !canRead(c, newVersion(v, size)) {
			t.Errorf("version %d is gone", v)
		}
	}
}
