package cache

import (
	"context"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

// A floor copy's chunk is read again after memory has stood in for it, or the copy could rot unnoticed for just as
// long as it was popular. So any read of a corrupt floor copy leads to its repair, even a read that memory answered.

const (
	// promptRechecks are made at each tick, which on most boxes is all. They take about a thousandth of a core.
	promptRechecks = 256
	// The others wait for latestRecheckTicks, which leaves two thirds of the minute in which a copy must be repaired.
	latestRecheckTicks = 10
)

// A recheck is a chunk that memory has stood in for since a tick.
type recheck struct {
	record *object.Record
	index  int
	since  uint32
}

// tend keeps memory's time until ctx ends.
func (c *Cache) tend(ctx context.Context) {
	for sleep.Tick(ctx, tickEvery) {
		signal(c.ticked)
		c.tick(ctx)
	}
}

func (c *Cache) tick(ctx context.Context) {
	c.memory.tick()
	c.recent.tick()
	for made := 0; ctx.Err() == nil; made++ {
		r, ok := c.memory.nextRecheck(made < promptRechecks)
		if !ok {
			return
		}
		chunk, err := c.floor.CheckedChunk(*r.record, r.index, c.checksums.recheck) // the store itself reports rot
		chunk.Release()
		if err != nil {
			c.memory.forget(keyOf(r.record.Version, r.index))
		}
	}
}

// nextRecheck takes the oldest, if it is wanted early or can wait no longer.
func (m *memory) nextRecheck(early bool) (next recheck, ok bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.rechecks) == 0 || !early && m.ticks.Load()-m.rechecks[0].since < latestRecheckTicks {
		return next, false
	}
	next = m.rechecks[0]
	m.rechecks[0] = recheck{}
	m.rechecks = m.rechecks[1:]
	if r, held := m.chunks.Peek(keyOf(next.record.Version, next.index)); held {
		r.awaitsRecheck = false
	}
	return next, true
}
