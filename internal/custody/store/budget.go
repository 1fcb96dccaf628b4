package store

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/barge"
)

// reclaimTries bounds how often one reservation asks for room. Each try may lose
// the room that it won to a rival reservation, but never to a demand copy.
const reclaimTries = 8

// ShortageGrace is how long demand copies outlast a shortage that all of them could not end. Another program may have filled the
// file system for only a moment, and in a cut they can't be fetched again.
const ShortageGrace = 3 * time.Second

// A Budget shares a box's room for object bytes between floor copies and demand copies.
// Bytes are reserved before they are written and released after they are removed, so it
// holds at peak. Floor copies come first, and demand copies have the rest.
type Budget struct {
	allowed, blockBytes int64
	// freed counts all the bytes that floor and kept copies have given back.
	freed atomic.Int64
	// reclaiming is held while demand copies make way. It is taken before mu.
	reclaiming barge.Mutex

	mu    sync.Mutex
	usage Usage
	// unwritten is the part of the floor's bytes that is still to come, and that the file system
	// takes for free.
	unwritten int64
	// presumed counts the floor files that are charged presumedBytes.
	presumed int
	reclaim  func(needBytes int64)
	// demandRoom is what no kept copy may take for good.
	demandRoom int64
	// trash is the part of the kept bytes that a rule has erased.
	trash int64
	// shortSince is when the file system came to be too short even with no demand copy, or zero.
	shortSince time.Time
}

// Usage is a Budget at one moment, in bytes. Floor includes staged and stepped-back copies.
// Limit is what the operator allowed, or less while the file system can't provide that.
type Usage struct{ Limit, Floor, Demand, Kept int64 }

// NewBudget makes a Budget with nothing reserved.
func NewBudget(limitBytes int64) *Budget { return NewBlockBudget(limitBytes, 1) }

// NewBlockBudget is NewBudget for a disk that gives files room in whole blocks.
func NewBlockBudget(limitBytes, blockBytes int64) *Budget {
	return &Budget{
		allowed:    limitBytes,
		blockBytes: blockBytes,
		usage:      Usage{Limit: limitBytes},
		reclaim:    func(int64) {},
	}
}

// Footprint is the room that a file of n bytes takes, and so what should be reserved for it.
func (b *Budget) Footprint(n int64) int64 {
	return (n + b.blockBytes - 1) / b.blockBytes * b.blockBytes
}

// Fit keeps the limit to what the file system can provide, given that it has spare bytes beyond
// those that others need. If that is negative, demand copies make way. It reports whether they
// could make enough. If they could not, they stay for ShortageGrace.
func (b *Budget) Fit(spare int64) (enough bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	possible := b.usage.Floor + b.usage.Kept + b.usage.Demand + spare - b.unwritten
	b.usage.Limit = max(0, min(b.allowed, possible))
	enough = possible >= b.usage.Floor+b.usage.Kept
	if enough {
		b.shortSince = time.Time{}
	} else if b.shortSince.IsZero() {
		b.shortSince = time.Now()
	}
	b.makeWayLocked(0)
	return enough
}

// MakeWay has demand copies make way, as far as they can, until n bytes are free.
func (b *Budget) MakeWay(n int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.makeWayLocked(n)
}

// makeWayLocked lets go of the lock meanwhile.
func (b *Budget) makeWayLocked(n int64) {
	if b.needLocked(n) > 0 && time.Since(b.shortSince) >= ShortageGrace {
		b.pressLocked(n)
	}
}

// needLocked is how many bytes of demand copies must go for n to be free.
func (b *Budget) needLocked(n int64) int64 { return min(n-b.freeLocked(), b.usage.Demand) }

// pressLocked calls the hook once, for n bytes to be free, and lets go of the lock meanwhile. Callers
// take turns, or two who saw one shortage would each have copies deleted for all of it.
func (b *Budget) pressLocked(n int64) {
	b.mu.Unlock()
	b.reclaiming.Lock()
	defer b.reclaiming.Unlock()
	b.mu.Lock()
	reclaim := b.reclaim
	need := b.needLocked(n)
	if need > 0 {
		b.mu.Unlock()
		reclaim(need)
		b.mu.Lock()
	}
}

// OnPressure sets the hook that makes way for a floor copy, or for the ledger. Before it returns it
// should delete demand copies of at least needBytes, and call ReleaseDemand for them. It is called
// from one goroutine at a time, and may use the Budget for anything but to make way again.
func (b *Budget) OnPressure(reclaim func(needBytes int64)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.reclaim = reclaim
}

// ReserveFloor takes n bytes for a floor copy, pushing demand copies out if need be.
// It refuses with NoRoom only if the floor and the kept copies would pass the limit.
func (b *Budget) ReserveFloor(n int64) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if room := b.usage.Limit - b.usage.Floor; n > room {
		return object.Refuse(object.NoRoom, "%d bytes don't fit in the %d that floor copies leave free", n, max(0, room))
	}
	lacking := b.usage.Floor + b.usage.Kept + n - b.usage.Limit
	if lacking > b.trash {
		return object.Refuse(object.NoRoom, "%d bytes don't fit beside the floor copies and the kept ones", n)
	}
	if lacking > 0 {
		return ErrTrashInTheWay
	}
	// Claim first, so that no new demand copy can take the room as it is freed.
	b.usage.Floor += n
	if !b.reclaimLocked() {
		b.usage.Floor -= n
		return object.Refuse(object.NotNow, "demand copies did not make way for %d bytes", n)
	}
	return nil
}

// reclaimLocked has demand copies make way in an overdrawn budget, and reports whether they did. It
// lets go of the lock meanwhile.
func (b *Budget) reclaimLocked() bool {
	for try := 0; try < reclaimTries && b.freeLocked() < 0; try++ {
		b.pressLocked(0)
	}
	return b.freeLocked() >= 0
}

// Unwritten adds to the reserved bytes that have yet to reach the disk or, if n is negative, takes
// from them. Whoever writes at a client's or a link's pace must say so, or Fit would give the same
// room to another.
func (b *Budget) Unwritten(n int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.unwritten += n
}

// ReserveDemand takes n bytes for a demand copy if they are free. It pushes nothing out.
func (b *Budget) ReserveDemand(n int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if n > b.freeLocked() {
		return false
	}
	b.usage.Demand += n
	return true
}

// ReleaseFloor gives back bytes that ReserveFloor took.
func (b *Budget) ReleaseFloor(n int64) { b.addFloor(-n) }

// ReleaseDemand gives back bytes that ReserveDemand took.
func (b *Budget) ReleaseDemand(n int64) { b.AddDemand(-n) }

// AddDemand ignores the limit. It is for bytes that are on the disk already.
func (b *Budget) AddDemand(n int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.usage.Demand += n
}

// Free is how many bytes nobody has reserved.
func (b *Budget) Free() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return max(0, b.freeLocked())
}

// Overdrawn reports whether more is reserved than the limit allows, as it is while demand copies
// make way.
func (b *Budget) Overdrawn() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.freeLocked() < 0
}

// Excess is how many bytes the floor has beyond what the operator allowed, as it may after that was
// lowered.
func (b *Budget) Excess() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return max(0, b.usage.Floor-b.allowed)
}

// Usage reports what is reserved.
func (b *Budget) Usage() Usage {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.usage
}

// addFloor ignores the limit: copies found on the disk are kept even if it has been lowered.
func (b *Budget) addFloor(n int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.freed.Add(max(0, -n))
	b.usage.Floor += n
	switch n {
	case b.presumedBytes():
		b.presumed++
	case -b.presumedBytes():
		b.presumed--
	}
}

// presumedBytes is the charge for a file whose size can't be read. It is one more than any
// version's, so that it can be told from a size.
func (b *Budget) presumedBytes() int64 { return b.Footprint(object.MaxBytes) + 1 }

// IsExact is false while any file has that charge. The room may then be far more than it seems, so
// nothing of value should be deleted for it.
func (b *Budget) IsExact() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.presumed == 0
}

func (b *Budget) freeLocked() int64 {
	return b.usage.Limit - b.usage.Floor - b.usage.Kept - b.usage.Demand
}

// ErrBudgetFull means that the budget has no room for a demand copy. Drop another and try again.
var ErrBudgetFull = errors.New("no room for a demand copy")
