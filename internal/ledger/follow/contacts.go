package follow

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/roster"
)

const (
	// contactLife is a few polls. A box that is still in reach answers again sooner.
	contactLife = 2 * holdTime
	maxContacts = 16
)

// contacts are the boxes that have lately answered a poll, and were not behind this one. The zero value is empty.
type contacts struct {
	mu     sync.Mutex
	recent []contact // oldest first
}

type contact struct {
	box      roster.Box
	answered time.Time
}

func (cs *contacts) note(box roster.Box) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.forgetLocked(box)
	if len(cs.recent) == maxContacts {
		cs.recent = slices.Delete(cs.recent, 0, 1)
	}
	cs.recent = append(cs.recent, contact{box: box, answered: time.Now()})
}

func (cs *contacts) forget(box roster.Box) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.forgetLocked(box)
}

func (cs *contacts) forgetLocked(box roster.Box) {
	cs.recent = slices.DeleteFunc(cs.recent, func(c contact) bool { return c.box == box })
}

// list gives the latest first.
func (cs *contacts) list() []roster.Box {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	var boxes []roster.Box
	for _, c := range slices.Backward(cs.recent) {
		if time.Since(c.answered) < contactLife {
			boxes = append(boxes, c.box)
		}
	}
	return boxes
}

// snapshotSources lists whom to ask for a snapshot. They have all just answered, so asking costs no dial, and seldom
// a wait for a box that is gone. The parent comes first, and then site-mates, so that the pages enter a site once.
func (f *Follower) snapshotSources() []roster.Box {
	parent := f.Parent()
	var parents, mates, others []roster.Box
	for _, box := range f.contacts.list() {
		switch {
		case box == parent:
			parents = append(parents, box)
		case f.isMate(box):
			mates = append(mates, box)
		default:
			others = append(others, box)
		}
	}
	return slices.Concat(parents, mates, others)
}

// spareSnapshotSources lists the roots and the seeds, in no order, so that the boxes which turn to
// them are spread.
func (f *Follower) spareSnapshotSources() []roster.Box {
	spares := slices.Clone(f.topology().roots())
	for _, seed := range f.seeds {
		spares = append(spares, seed.Box)
	}
	rand.Shuffle(len(spares), func(i, j int) { spares[i], spares[j] = spares[j], spares[i] })
	return spares
}
