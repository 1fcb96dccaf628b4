// Package naming keeps word of the floor copies that the ledger does not name, such as those made
// with no leader in reach. A box that has some tells only the holders of their copysets, who point
// readers to it. Nothing is passed on, so a box's work depends on its own copysets alone.
package naming

import (
	"maps"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// An announcement is repeated every repeatEvery, for a holder that has restarted, and is
	// forgotten after announcementLife.
	repeatEvery      = 10 * time.Second
	announcementLife = 3*repeatEvery + repeatEvery/2
	// lingerTime is how long a copy is still pointed to after it has been withdrawn. Its name in
	// the ledger comes by another way, and may be later.
	lingerTime = 4 * time.Second
	// maxAnnounced bounds one announcement. Two boxes share some dozens of copysets at most.
	maxAnnounced = 1024
)

// A Catalog is what this package reads of the ledger.
type Catalog interface {
	Copyset(object.CopysetID) (object.Copyset, bool)
}

// Copies knows which boxes have unnamed copies of this box's copysets, and announces its own.
type Copies struct {
	net     peer.Network
	catalog Catalog
	wake    chan struct{}

	mu sync.RWMutex
	// claims has, for each copyset, when each box's claim to have copies of it lapses.
	claims map[object.CopysetID]map[roster.Box]time.Time
	own    []object.CopysetID
}

// New makes a Copies, and registers its handler.
func New(net peer.Network, catalog Catalog) *Copies {
	c := &Copies{
		net:     net,
		catalog: catalog,
		wake:    make(chan struct{}, 1),
		claims:  map[object.CopysetID]map[roster.Box]time.Time{},
	}
	wire.Handle(net, peer.KindUnnamedCopies, c.takeAnnouncement)
	return c
}

// Announce replaces the list of copysets of which this box has unnamed copies.
func (c *Copies) Announce(copysets []object.CopysetID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.own = slices.Sorted(slices.Values(copysets))
	c.nudge()
}

// Announced lists the boxes that are said to have unnamed copies in a copyset, in order of their
// names. Nobody vouches for them.
func (c *Copies) Announced(copyset object.CopysetID) (boxes []roster.Box) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for box, lapses := range c.claims[copyset] {
		if time.Now().Before(lapses) {
			boxes = append(boxes, box)
		}
	}
	if _, isOwn := slices.BinarySearch(c.own, copyset); isOwn {
		boxes = append(boxes, c.net.Self().Box)
	}
	slices.Sort(boxes)
	return boxes
}

// Hear takes another box's word that some boxes have unnamed copies in a copyset. It is for a
// box that is no holder, and so has had to ask.
func (c *Copies) Hear(copyset object.CopysetID, boxes []roster.Box) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, box := range boxes {
		c.noteLocked(copyset, box)
	}
}

func (c *Copies) noteLocked(copyset object.CopysetID, box roster.Box) {
	if box == c.net.Self().Box {
		return
	}
	if len(c.claims) == 0 {
		c.nudge() // so that Run begins to sweep
	}
	if c.claims[copyset] == nil {
		c.claims[copyset] = map[roster.Box]time.Time{}
	}
	c.claims[copyset][box] = time.Now().Add(announcementLife)
}

// sweep forgets the claims that have lapsed, and reports whether any are left.
func (c *Copies) sweep() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for copyset, claims := range c.claims {
		maps.DeleteFunc(claims, func(_ roster.Box, lapses time.Time) bool { return time.Now().After(lapses) })
		if len(claims) == 0 {
			delete(c.claims, copyset)
		}
	}
	return len(c.claims) > 0
}

// nudge wakes Run, once for any number of nudges.
func (c *Copies) nudge() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}
