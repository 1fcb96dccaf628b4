package repair

import (
	"cmp"
	"slices"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// The ledger names a few trusted boxes as stewards. Every box is the ward of one of them, by a hash
// of its name. That steward takes the box's reports of silence, records the moves to it, and alone
// says whether it is silent. The first steward is also the planner.

var errNotOnDuty = object.Refuse(object.NotNow, "that is another steward's work, or the ledger has no leader, or an upgrade has yet to finish")

// stewardOf is the same on every box, and changes for few wards when a steward comes or goes.
func stewardOf(ward roster.Box, stewards []roster.Box) roster.Box {
	key := roster.Score(ward, 0)
	return slices.MaxFunc(stewards, func(a, b roster.Box) int {
		return cmp.Compare(roster.Score(a, key), roster.Score(b, key))
	})
}

// isSteward reports whether this box is one, and can have changes recorded.
func (rp *Repairer) isSteward() bool {
	isListed := rp.self.Trusted && slices.Contains(rp.cfg.Ledger.Stewards(), rp.self.Box)
	return isListed && rp.cfg.Ledger.HasLeader() && rp.hasCopysets()
}

func (rp *Repairer) isPlanner() bool {
	return rp.isSteward() && rp.cfg.Ledger.Stewards()[0] == rp.self.Box
}

// wardTest gives a function that reports whether a box is this one's ward, by the present stewards.
func (rp *Repairer) wardTest() func(roster.Box) bool {
	stewards := rp.cfg.Ledger.Stewards()
	return func(box roster.Box) bool { return stewardOf(box, stewards) == rp.self.Box }
}
