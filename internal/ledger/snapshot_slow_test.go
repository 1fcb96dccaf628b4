package ledger_test

import (
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// Like TestSnapshots, these share one network.
func TestSnapshotsThatAreHardToGet(t *testing.T) {
	simulate(t, shape{sites: 6, boxes: 3, trusted: func(site, box int) bool { return site < 5 && box == 0 }}, func(n *network) {
		defer time.Sleep(time.Minute) // for the questions that a scenario still holds, if it fails
		defer n.SetFilter(nil)
		s := n.status()
		n.kill(without(n.all, s.Voters...)...)
		n.fill([]roster.Box{s.Leader}, 256, 700, catalogueBytes/700)
		time.Sleep(3 * time.Minute) // for the logs to be trimmed
		last := n.publish(s.Leader, "maps/last")

		for _, scenario := range []func(object.Record){n.crossesAThinUplink, n.leavesASlowSource, n.refillsItsOwnMaker} {
			scenario(last)
			n.SetFilter(nil)
			n.kill(without(n.alive(), s.Voters...)...)
			n.settle(5)
			time.Sleep(4 * time.Minute) // for every box to free its pages
		}
	})
}

// The other voters offer the snapshot that the wiped one made.
func (n *network) refillsItsOwnMaker(last object.Record) {
	s := n.status()
	others := without(s.Voters, s.Leader)
	maker := others[0]
	taker := others[1]
	onlyFrom := func(source roster.Box) {
		n.SetFilter(func(_, to roster.Box, m peer.Message) bool { return m.Kind != peer.KindLedgerSnapshot || to == source })
	}
	for _, step := range [][2]roster.Box{{taker, maker}, {maker, taker}} {
		box := step[0]
		source := step[1]
		onlyFrom(source)
		n.kill(box)
		n.wipe(box)
		all := n.all
		n.all = []roster.Box{source} // its seeds
		n.start(box)
		n.all = all
		n.Logf("%s from %s: caught up in %v", box, source, n.seen(time.Minute, last, []roster.Box{box}))
	}
}

// A stolen source gives every page, as late as it can without being given up on.
func (n *network) leavesASlowSource(last object.Record) {
	var mu sync.Mutex
	var slow roster.Box
	n.onSnapshotQuestion(func(from, to roster.Box) {
		mu.Lock()
		if slow == "" {
			slow = to
		}
		isSlow := from == "s5-0" && to == slow
		mu.Unlock()
		if isSlow {
			time.Sleep(9 * time.Second)
		}
	})
	s := n.status()
	box := n.loner(s.Voters...)
	n.Logf("from a slow source: caught up in %v", n.seen(time.Minute, last, []roster.Box{box}))
}

// The uplink takes a second over each page, whether or not its asker is still waiting.
func (n *network) crossesAThinUplink(last object.Record) {
	const (
		pageTime = time.Second
		pages    = catalogueBytes / (128 << 10)
	)
	site := n.inSite("s5-0")
	var mu sync.Mutex
	var free time.Time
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
	n.Logf("over a thin uplink: caught up in %v", n.seen(pages*pageTime*3/2, last, site))
}
