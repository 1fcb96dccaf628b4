package repair

import (
	"context"
	"slices"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

// secondFloorLooks outlasts a whole round of reminders, so that the registrars have heard from every holder.
const secondFloorLooks = 3

// suspectSecondFloor marks a repair, since it may be made in ignorance. When a moved version's holders and its
// registrars restart together, each holder thinks itself the last, and their repairs can make
// floors that share no box. Each of those is whole, so nothing else would ever bring them together.
func (rp *Repairer) suspectSecondFloor(h *holding) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	h.secondFloorLooks = secondFloorLooks
}

// lookForSecondFloors asks again, later, who else may hold the marked versions. A look counts only if some registrar could be asked.
func (rp *Repairer) lookForSecondFloors(ctx context.Context) {
	suspect := func(box roster.Box) bool { return rp.cfg.Net.Link(box).Suspect }
	for sleep.For(ctx, remindRound) {
		rp.mu.Lock()
		var marked []*holding
		for _, h := range rp.copies {
			if h.secondFloorLooks > 0 {
				marked = append(marked, h)
			}
		}
		rp.mu.Unlock()

		for _, h := range marked {
			reportedHolders, members := slices.DeleteFunc(append(rp.Locate(ctx, h.record()), h.hint...), suspect), rp.cfg.Ledger.Roster()
			asked := len(slices.DeleteFunc(custody.Boxes(custody.Registrars(members, h.version)), suspect)) > 0
			rp.mu.Lock()
			if rp.copies[h.version] == h {
				rp.noteReportedLocked(h, reportedHolders, members)
			}
			if asked {
				h.secondFloorLooks--
			}
			rp.mu.Unlock()
		}
	}
}
