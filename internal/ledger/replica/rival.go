package replica

import (
	"cmp"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// rivalMemory outlasts the gaps between polls, and a few scrapes.
const rivalMemory = time.Minute

type rival struct {
	box roster.Box
	met time.Time
}

// Origin tells this ledger from any other that was founded with the same credentials. It is zero if the box has never had one.
func (r *Replica) Origin() uint64 {
	summary := r.Catalog.Summary()
	if summary.Upgraded { // the voters' catalogue may have none, though this box's own had
		return summary.Origin
	}
	return cmp.Or(summary.Origin, r.remembered.Origin)
}

// Reached is how far this box had got before this start. If the replica is short of it, its disk is old or was lost.
func (r *Replica) Reached() object.Version { return r.remembered.Written }

// Meet refuses a box that keeps a ledger of another origin. Neither its entries nor its freshness mean anything here.
func (r *Replica) Meet(box roster.Box, origin uint64) error {
	if origin != 0 && r.IsProvisional() { // it may still follow that box, which takes it for one that has nothing
		r.formed.Store(box)
		return object.Refuse(object.NotNow, "this box's ledger has yet to seat three voters")
	}
	if own := r.Origin(); own == 0 || origin == 0 || own == origin {
		return nil
	}
	r.NoteRival(box)
	return object.Refuse(object.NotNow, "these two boxes keep different ledgers")
}

// NoteRival records that a box has a history that can't be this one's.
func (r *Replica) NoteRival(box roster.Box) {
	if r.Rival() == "" {
		r.slog.Error("there are two ledgers: another box keeps a different one (see docs/guides/recovery.md)", "other", box)
	}
	r.rival.Store(&rival{box, time.Now()})
}

// Rival is a box that has lately shown another ledger, if any has.
func (r *Replica) Rival() roster.Box {
	if last := r.rival.Load(); last != nil && time.Since(last.met) < rivalMemory {
		return last.box
	}
	return ""
}
