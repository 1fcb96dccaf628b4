package replica

import (
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
)

// Entries are taken only if they continue the replica's history. But a snapshot replaces that unchecked, and a disk that is lost
// or put back forgets it. Either way a box may go over to voters that were restored from a backup, and their log does not say so.

// A trail is where a box has been. It is kept with the Progress, so it outlasts the replica.
type trail struct {
	// Last is the furthest place that the box has had. It moves on only once the catalogue has got that far, and can judge it.
	Last catalog.Place
	// Strayed is the furthest position that the box has had in another history than its present one.
	Strayed object.Version
}

// extendTrail brings the trail up to the catalogue, in memory. Only one goroutine may call it at a time.
func (r *Replica) extendTrail() {
	t := r.progress.readTrail()
	relation := r.Catalog.Relate(t.Last)
	if relation == catalog.Ahead {
		return
	}
	// Only a snapshot, or a lost disk, takes a tenure away. Nothing shows then that the new catalogue continues the old.
	lostTenure := t.Last.Tenure != 0 && r.Catalog.TenureOf(t.Last.Position).ID == 0
	if (relation == catalog.Foreign || lostTenure) && t.Last.Position > t.Strayed {
		r.slog.Warn("this box has gone over to a history that may lack entries which it once had (see docs/guides/recovery.md)", "had_reached", t.Last.Position)
		t.Strayed = t.Last.Position
	}
	t.Last = r.Catalog.Summary().Here()
	r.progress.setTrail(t)
}

// noteBreak is for a catalogue that was lost, or is about to be replaced by one with no tenure there. If the box's last place has none either, nothing
// can ever show that it goes on in the same history. So it takes itself to have strayed, as far as a position.
func (r *Replica) noteBreak(upTo object.Version, tenureOf func(object.Version) catalog.Tenure) (noted bool) {
	t := r.progress.readTrail()
	if t.Last.Position > 0 && t.Last.Tenure == 0 && tenureOf(t.Last.Position).ID == 0 {
		t.Strayed = max(t.Strayed, upTo)
		r.progress.setTrail(t)
		return true
	}
	return false
}

// saveTrail makes the trail durable.
func (r *Replica) saveTrail() {
	r.progress.write()
	if err := r.progress.sync(); err != nil {
		r.slog.Warn("can't record that this box may have gone over to another history", "err", err)
	}
}

// RelateSince says whether all the entries that this box has ever had after a position are in its present history.
func (r *Replica) RelateSince(position object.Version) catalog.Relation {
	t := r.progress.readTrail()
	switch {
	case position < t.Strayed:
		return catalog.Foreign
	case position < t.Last.Position:
		return r.Catalog.Relate(t.Last)
	}
	return catalog.Ours
}

func (f *progressFile) readTrail() trail {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.trail
}

func (f *progressFile) setTrail(t trail) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.trail = t
}
