package keep

import (
	"maps"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/roster"
)

// The keepers have one list of the boxes that have been caught, and pass it on as they check each other. The keeper that takes a liar's
// name off is often not the one that repairs the floor, and that one would otherwise give the copy straight back.

// distrustFor is how long a box that was caught is shown to the operator, and given no copy by any keeper.
const distrustFor = time.Hour

// catches has when each box was last caught, by this box's clock.
type catches struct {
	mu sync.Mutex
	at map[roster.Box]time.Time
}

// A catch is one entry, as keepers send it. It has an age and no date, since their clocks may differ.
type catch struct {
	Box roster.Box    `cbor:"1,keyasint"`
	Age time.Duration `cbor:"2,keyasint,omitempty"`
}

// distrust notes that some keeper caught a box at some time, and reports whether that is news.
func (k *Keeper) distrust(box roster.Box, at time.Time) (isNews bool) {
	k.catches.mu.Lock()
	defer k.catches.mu.Unlock()
	last := k.catches.at[box]
	if at.After(last) {
		k.catches.at[box] = at
	}
	isNews = time.Since(last) >= distrustFor && time.Since(at) < distrustFor
	if isNews {
		k.needsSweep.Store(true) // for its other versions
	}
	return isNews
}

// Distrusts implements repair.Keepers.
func (k *Keeper) Distrusts(box roster.Box) bool {
	k.catches.mu.Lock()
	defer k.catches.mu.Unlock()
	return time.Since(k.catches.at[box]) < distrustFor
}

// caught lists the catches that still count, by box, and forgets the rest.
func (k *Keeper) caught() (list []catch) {
	members := k.cfg.Ledger.Roster()
	k.catches.mu.Lock()
	defer k.catches.mu.Unlock()
	for _, box := range slices.Sorted(maps.Keys(k.catches.at)) {
		age := time.Since(k.catches.at[box])
		if _, enrolled := members.Lookup(box); enrolled && age < distrustFor {
			list = append(list, catch{Box: box, Age: age})
		} else {
			delete(k.catches.at, box)
		}
	}
	return list
}

// hearOfCatches takes in another keeper's list. Ages count back from when it was asked for, so that passing one to and fro never renews it.
func (k *Keeper) hearOfCatches(list []catch, asked time.Time) {
	for _, c := range list {
		k.distrust(c.Box, asked.Add(-max(0, c.Age)))
	}
}
