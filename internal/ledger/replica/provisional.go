package replica

import "harborline.example/tidewater/internal/roster"

// IsProvisional reports whether the replica is of a new network that has yet to seat three voters, or has yet to reach that entry.
// Such a ledger has no origin, holds nothing but a roster, and may be a copy of one that has since gone another way.
// So it is no evidence against any other, and a snapshot of any longer one may replace it.
func (r *Replica) IsProvisional() bool {
	return r.Catalog.Summary().VoterSet.Forming && r.Origin() == 0
}

// Formed is the last box to have told a provisional replica that its own ledger has an origin, if any has.
func (r *Replica) Formed() roster.Box {
	box, _ := r.formed.Load().(roster.Box)
	return box
}
