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
func (k *Repairer) suspectSecondFloor(h *holding) {
	k.mu.Lock()
	defer k.mu.Unlock()
	h.secondFloorLooks = secondFloorLooks
}

// lookForSecondFloors asks again, later, who else may hold the marked versions. A look counts only if some registrar could be asked.
func (k *Repairer) lookForSecondFloors(ctx context.Context) {
	suspect := func(box roster.Box) bool { return k.cfg.Net.Link(box).Suspect }
	for sleep.For(ctx, remindRound) {
		k.mu.Lock()
		var marked []*holding
		for _, h := range k.copies {
			if h.secondFloorLooks > 0 {
				marked = append(marked, h)
			}
		}
		k.mu.Unlock()

		for _, h := range marked {
			reportedHolders, members := slices.DeleteFunc(append(k.Locate(ctx, h.record()), h.hint...), suspect), k.cfg.Ledger.Roster()
			asked := len(slices.DeleteFunc(custody.Boxes(custody.Registrars(members, h.version)), suspect)) > 0
			k.mu.Lock()
			if k.copies[h.version] == h {
				k.noteReportedLocked(h, reportedHolders, members)
			}
			if asked {
				h.secondFloorLooks--
			}
			k.mu.Unlock()
		}
	}
}
