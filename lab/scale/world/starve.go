package world

import "slices"

// starvedCores is about half of what a box with no readers is charged when all is calm, so a
// starved box falls ever further behind, as one on a saturated machine does.
const starvedCores = 0.004

// chooseStarved draws ordinary boxes from all over the town.
func (w *world) chooseStarved() (boxes []*box) {
	for _, i := range w.random(10).Perm(len(w.boxes)) {
		if !w.boxes[i].Trusted && float64(len(boxes)) < w.Starve*float64(len(w.boxes)) {
			boxes = append(boxes, w.boxes[i])
		}
	}
	return boxes
}

// beginAddedFaults starves boxes and kills the voters, as far as the options ask for either.
// A starved box counts as out of reach: its answers must be right, but need not come.
func (w *world) beginAddedFaults() (end func()) {
	var voters []*box
	if w.KillVoters {
		voters = w.newestSeats().voters
	}
	w.cutPower(voters)
	w.promises.setInReach(w.starved, false)
	for _, b := range w.starved {
		b.machine.SetCores(w.StarvedCores)
	}
	return func() {
		for _, b := range w.starved {
			b.machine.SetCores(w.Cores)
		}
		isDown := func(b *box) bool { return b.run.Load() == nil }
		w.promises.setInReach(slices.DeleteFunc(slices.Clone(w.starved), isDown), true)
		w.restart(voters)
	}
}
