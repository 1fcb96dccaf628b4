package ledger_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

func TestBoxesThatAllStartWithADifferentRottenEntryMendEachOther(t *testing.T) {
	simulate(t, shape{sites: 3, boxes: 1, remembers: true}, func(n *network) {
		var last object.Record
		for i := range 40 {
			last = n.publish(n.all[0], object.Name(fmt.Sprint("menus/", i)))
		}
		n.kill(n.all...)
		for i, box := range n.all {
			segments, _ := filepath.Glob(filepath.Join(n.config(box).Dir, "log", "*"))
			path := segments[len(segments)-1]
			data, err := os.ReadFile(path)
			n.require(err)
			data[len(data)*(i+2)/6] ^= 1
			n.require(os.WriteFile(path, data, 0o600))
		}
		n.start(n.all...)
		n.seen(30*time.Second, last, n.all)
		n.settle(3)
		n.publish(n.all[0], "menus/new")
	})
}

func TestBoxesThatAllStartWithARottenRootReplayTheirLogs(t *testing.T) {
	simulate(t, shape{sites: 3, boxes: 1, remembers: true}, func(n *network) {
		last := n.publish(n.all[0], "menus/today")
		n.kill(n.all...)
		for _, box := range n.all {
			n.require(os.WriteFile(filepath.Join(n.config(box).Dir, "catalog.db"), []byte("rot"), 0o600))
		}
		n.start(n.all...)
		n.seen(30*time.Second, last, n.all)
	})
}
