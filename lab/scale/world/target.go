package world

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"time"
)

// The target's faults take 125 s. Boxes are dead for the first 35, and the neighbourhood is cut off for the last 75.
// A shorter or longer fault keeps these proportions.
const (
	targetFault   = 125 * time.Second
	returnAtShare = 0.28
	cutAtShare    = 0.4
)

// doomed are the boxes that die in the target's run. One is trusted, but not the busiest publisher, and none is cut off later.
func (w *world) doomed() []*box {
	boxes := slices.DeleteFunc(w.someBoxes(), func(b *box) bool { return b.Trusted || b.site.inNeighbourhood })
	return append(boxes, w.trusted[1])
}

func (w *world) doomedOrCutOff() []*box { return append(w.doomed(), w.neighbourhood()...) }

// beginTargetFaults kills boxes, brings them back, one with an empty disk, and then cuts the neighbourhood off.
func (w *world) beginTargetFaults([]*box) {
	doomed := w.doomed()
	time.AfterFunc(time.Duration(returnAtShare*float64(w.Fault)), func() {
		w.wipe(doomed[0])
		w.restart(doomed)
	})
	time.AfterFunc(time.Duration(cutAtShare*float64(w.Fault)), func() { w.cutOff(w.neighbourhood()) })
	w.cutPower(doomed)
}

func (w *world) endTargetFaults([]*box) { w.heal(w.neighbourhood()) }

// wipe empties the disk of a box that is down. It keeps its credentials.
func (w *world) wipe(b *box) {
	w.must(os.RemoveAll(b.ledgerDir()))
	b.disk = newDisk(b, w.promises)
	w.promises.diskLost(b)
}

// keepChangingRoster changes the size of one box's disk after another, and so makes every box take up a new roster.
func (w *world) keepChangingRoster(random *rand.Rand) {
	for turn := int64(1); w.Changes > 0; turn++ {
		time.Sleep(time.Duration(random.ExpFloat64() / w.Changes * float64(time.Second)))
		changed := w.boxes[random.IntN(len(w.boxes))]
		through := w.trusted[random.IntN(len(w.trusted))]
		r := through.run.Load()
		if r == nil || changed.Trusted {
			continue
		}
		go func() {
			defer through.machine.Enter()()
			ctx, cancel := context.WithTimeout(r.ctx, giveUp)
			defer cancel()
			if r.ledger.AllowDisk(ctx, changed.Box, changed.DiskBytes-turn) == nil {
				w.rosterChanges.Add(1)
			}
		}()
	}
}
