package cache

import (
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/read/cache/pack"
)

// The budget is charged for the pack's whole length, and for what it will grow to hold. The room of a dropped copy
// stays charged, for the next copy to take, until the pack is shrunk.

const (
	// Shrinking takes two syncs. So that a publish rarely waits for them, demand copies leave one part in
	// budgetPerHeadroom free, up to maxHeadroomBytes, and make way in the background as the floor takes that.
	budgetPerHeadroom = 128
	maxHeadroomBytes  = 32 << 20
	// The pack is shrunk unasked while over one part in reservedPerFreed of it is free.
	reservedPerFreed = 8
	// shrinkStepBytes are given back at a time, so that a reader's Save can come between.
	shrinkStepBytes = 4 << 20
)

func (c *Cache) headroom() int64 {
	return min(c.budget.Usage().Limit/budgetPerHeadroom, maxHeadroomBytes)
}

// reserveLocked makes sure of the room for so many more blocks.
func (c *Cache) reserveLocked(blocks int) error {
	more := pack.Room(c.heldBlocks+blocks) - c.reserved
	if more <= 0 {
		return nil
	}
	if more > c.budget.Free()-c.headroom() || !c.budget.ReserveDemand(more) {
		return store.ErrBudgetFull
	}
	c.reserved += more
	return nil
}

// Freed is the room that Drop has freed, and that GiveBack can return to the budget.
func (c *Cache) Freed() int64 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.freedLocked()
}

func (c *Cache) freedLocked() int64 { return c.reserved - pack.Room(c.heldBlocks) }

// GiveBack returns so many bytes to the budget, as far as they have been freed and the disk allows.
func (c *Cache) GiveBack(bytes int64) {
	for bytes > 0 {
		given := c.shrink(min(bytes, shrinkStepBytes))
		if given <= 0 {
			return
		}
		bytes -= given
	}
}

// shrink is one step of GiveBack.
func (c *Cache) shrink(bytes int64) (given int64) {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.mu.Lock()
	deleteDropped := c.takeDroppedLocked()
	target := c.reserved - min(bytes, c.freedLocked())
	c.mu.Unlock()

	deleteDropped()
	lost, _ := c.pack.Shrink(target) // its length tells how far it got

	c.mu.Lock()
	defer c.mu.Unlock()
	for _, key := range lost {
		c.loseLocked(key)
	}
	given = max(c.reserved-max(target, c.pack.Length(), pack.Room(c.heldBlocks)), 0)
	c.reserved -= given
	c.budget.ReleaseDemand(given)
	return given
}

// tidy gives back some room that no new copy has taken, and comes again if there is more.
func (c *Cache) tidy() {
	if !c.isRoomy() {
		return
	}
	given := c.shrink(shrinkStepBytes)
	switch {
	case !c.isRoomy():
	case given > 0:
		signal(c.flushWanted)
	default: // the disk is read-only for now
		c.mu.Lock()
		defer c.mu.Unlock()
		c.flushLaterLocked()
	}
}

func (c *Cache) isRoomy() bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.freedLocked() > c.reserved/reservedPerFreed
}

// keepHeadroom has the poorest copies make way once the floor has taken half of the headroom.
func (c *Cache) keepHeadroom() {
	if headroom := c.headroom(); c.budget.Free() < headroom/2 {
		c.budget.MakeWay(headroom)
	}
}
