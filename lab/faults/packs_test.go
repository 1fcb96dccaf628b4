//go:build faults

package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// Every disk is full of demand copies, so each new floor copy makes a pack shrink.
func TestPacksAreTornRottenAndTakenAwayOnFullDisks(t *testing.T) {
	const diskBytes = 30_000_000
	tr := begin(t, 6, 1, "--disk-mb", fmt.Sprint(diskBytes/1_000_000))
	stock := tr.stock("stock", 80, always(300_000))
	tr.readers()
	tr.readEverything(tr.Boxes, stock)
	for round, damage := range []func(path string){
		func(string) {},
		flipEveryBlock,
		func(path string) { os.Truncate(path, 3_000_001) },
		func(path string) { os.Remove(path) },
		flipSparsely,
	} {
		running := pick(tr.random, tr.Boxes)
		killed := pick(tr.random, without(tr.Boxes, running))
		for _, b := range []*harness.Box{running, killed} {
			harness.Within(t, time.Minute, "a box has demand copies again", func() error {
				tr.readEverything([]*harness.Box{b}, stock)
				_, err := os.Stat(packOf(b))
				return err
			})
		}
		tr.kill(killed)
		damage(packOf(running))
		damage(packOf(killed))
		tr.revive(killed)
		tr.recovered(fmt.Sprint("damage", round))
		stock = append(stock, tr.stock(fmt.Sprint("more", round), 8, always(300_000))...)
		tr.readEverything(tr.Boxes, stock)
	}
	for _, b := range tr.Boxes {
		files, _ := filepath.Glob(floorOf(b) + "/*")
		bytes := int64(0)
		for _, path := range append(files, packOf(b)) {
			if info, err := os.Stat(path); err == nil {
				bytes += info.Size()
			}
		}
		t.Logf("%s has %d bytes", b.Name, bytes)
		if bytes > diskBytes {
			t.Errorf("%s has %d bytes, and a budget of %d", b.Name, bytes, diskBytes)
		}
	}
	tr.finish()
}
