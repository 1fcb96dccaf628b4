package ledger_test

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/roster"
)

// An uplink falls from 12 to 0.4 Mbit/s while a site takes a snapshot. It carries each page whether or not its asker is still waiting.
func TestALinkThatThinsDuringASnapshotCarriesMostPagesOnce(t *testing.T) {
	const (
		pagesBefore  = 50
		wideTime     = 90 * time.Millisecond
		thinTime     = 2600 * time.Millisecond
		watched      = 4 * time.Minute
		carried      = int(watched / thinTime)
		enoughGained = carried * 3 / 4
	)
	var gained int
	simulate(t, shape{sites: 6, boxes: 2, trusted: func(site, box int) bool { return site < 5 && box == 0 }}, func(n *network) {
		defer time.Sleep(time.Hour) // for the questions that the uplink still holds
		defer func() { n.kill(n.alive()...) }()
		s := n.status()
		n.kill(without(n.all, s.Voters...)...)
		n.fill([]roster.Box{s.Leader}, 256, 700, catalogueBytes/700)
		time.Sleep(3 * time.Minute) // for the logs to be trimmed

		site := n.inSite("s5-0")
		pagesHeld := func() (most int) {
			for _, box := range site {
				packs, _ := os.ReadDir(tables.PacksOf(filepath.Join(n.config(box).Dir, ledger.CatalogFile)))
				var bytes int64
				for _, pack := range packs {
					if info, err := pack.Info(); err == nil { // the box may just have removed it
						bytes += info.Size()
					}
				}
				most = max(most, int(bytes/(128<<10)))
			}
			return most
		}
		var mu sync.Mutex
		var free time.Time
		pageTime := wideTime
		n.onSnapshotQuestion(func(from, to roster.Box) {
			if n.members[from].Site != "s5" || n.members[to].Site == "s5" {
				return
			}
			mu.Lock()
			wait := max(0, time.Until(free)) + pageTime
			free = time.Now().Add(wait)
			mu.Unlock()
			time.Sleep(wait)
		})
		n.start(site...)
		n.within(time.Minute, "a good part has come", func() bool { return pagesHeld() > pagesBefore })
		mu.Lock()
		pageTime = thinTime
		mu.Unlock()
		before := pagesHeld()
		time.Sleep(watched)
		gained = pagesHeld() - before
	})
	if gained < enoughGained {
		t.Errorf("%d pages were gained in %v, where the link carries %d", gained, watched, carried)
	}
}
