package ledger_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestBoxesThatAllStartWithADifferentRottenPageMendEachOther(t *testing.T) {
	simulate(t, shape{sites: 3, boxes: 1, remembers: true}, func(n *network) {
		const settings = 30
		for i := range settings {
			value := make([]byte, 50_000)
			rand.Read(value)
			n.require(n.at(n.all[0]).Set(n.Context(), fmt.Sprint("large/", i), value))
		}
		time.Sleep(150 * time.Second) // for a checkpoint
		last := n.publish(n.all[0], "maps/only-in-the-log")
		n.seen(time.Second, last, n.all)
		n.kill(n.all...)
		for i, box := range n.all {
			packs, _ := filepath.Glob(filepath.Join(n.config(box).Dir, "*.packs", "*"))
			for _, pack := range packs {
				if data, _ := os.ReadFile(pack); len(data) > 1<<20 {
					data[len(data)*(i+1)/4] ^= 1
					n.require(os.WriteFile(pack, data, 0o600))
				}
			}
		}
		n.start(n.all...)
		if n.status().Position != 0 {
			n.Fatal("some box did not notice")
		}
		n.seen(time.Minute, last, n.all)
		n.settle(3)
		n.publish(n.all[1], "maps/next")
		if !n.each(n.all, func(r *run) bool { return len(r.Settings("large/")) == settings }) {
			n.Error("settings were lost")
		}
	})
}

func TestBoxesThatAllSetTheirLedgersAsideTakeThemBackOnceTheFaultHasPassed(t *testing.T) {
	simulate(t, shape{sites: 3, boxes: 1, remembers: true}, func(n *network) {
		last := n.publish(n.all[0], "maps/north")
		time.Sleep(5 * time.Second)
		n.kill(n.all...)
		packs, _ := filepath.Glob(filepath.Join(n.dir, "*", "*.packs", "*"))
		for _, pack := range packs {
			n.require(os.Rename(pack, pack+".away"))
		}
		n.start(n.all...)
		time.Sleep(30 * time.Second)
		if n.status().Position != 0 {
			n.Fatal("some box did not notice")
		}
		packs, _ = filepath.Glob(filepath.Join(n.dir, "*", "aside-*", "*.packs", "*"))
		for _, pack := range packs {
			n.require(os.Rename(pack, strings.TrimSuffix(pack, ".away")))
		}
		n.seen(time.Minute, last, n.all)
		n.settle(3)
		n.publish(n.all[1], "maps/next")
	})
}
