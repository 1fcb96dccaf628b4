package ledger

import (
	"sync"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A kernel goes on sending for a process that has died, whose successor knows nothing of those writes and can't call them off.
// So a proposal names its run, and the leader takes each box's writes from one run at a time. Disks go back and clocks are wrong, so
// neither says which run is the later. The log does: a dead process has seen no entry that was made after its successor first proposed.
// A live one that is refused catches up, and tries again.

// A runID is drawn at random at each start.
type runID uint64

// A writer is the run whose writes the leader is taking for a box.
type writer struct {
	run      runID
	underWay int
	// fence is the position that another run must have reached to take its place.
	fence object.Version
}

// writers has one for each box that has written through this leader. The zero value is ready.
type writers struct {
	mu sync.Mutex
	of map[roster.Box]writer
}

// begin reports whether a proposal may go ahead, when the leader is at position now. If it may, call end.
func (ws *writers) begin(box roster.Box, p proposal, now object.Version) bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	w := ws.of[box]
	if w.run != p.Run {
		if w.underWay > 0 || p.Position < w.fence {
			return false
		}
		w = writer{run: p.Run, fence: now + 1}
	}
	w.underWay++
	if ws.of == nil {
		ws.of = map[roster.Box]writer{}
	}
	ws.of[box] = w
	return true
}

// end takes the position of the proposal's receipt, or zero if it had none.
func (ws *writers) end(box roster.Box, committed object.Version) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	w := ws.of[box]
	w.underWay--
	w.fence = max(w.fence, committed)
	ws.of[box] = w
}

// beginWrite refuses a proposal that may be a dead process's, and come after its successor's. If it doesn't, call writers.end.
func (d *desk) beginWrite(box roster.Box, p proposal) error {
	summary := d.catalog.Summary()
	if !d.voter.LeadsIn(summary.Mark.Term) { // or the catalogue may lack the last change of leader
		return object.Refuse(object.NotNow, "%s does not lead the ledger", d.config.Self.Box)
	}
	// The successor may have written through another leader.
	predatesVoters := p.Position < summary.VoterSet.Changed
	if predatesVoters || !d.writers.begin(box, p, summary.Mark.Position) {
		return object.Refuse(object.NotNow, "the proposal may be from before a restart of %s", box)
	}
	return nil
}
