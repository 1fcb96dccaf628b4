// Package budget is a box's one allowance for work that no reader or publisher awaits.
//
// Time fills it slowly, and useful work fills it faster, so a box does background work in
// proportion to its foreground's. While the box is late everything costs more, so lateness removes
// work. Reads, publishes and the ledger's own traffic never ask it, and so can't be starved by it.
package budget

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/sys/sleep"
)

// A Cost is an amount of work. Bytes counts only those that cross the uplink.
type Cost struct{ Messages, Dials, Bytes float64 }

// A Purpose says what work is for. Each of the first four leaves something for those after it.
type Purpose int

const (
	// Guess is a prefetch. It also stops as soon as anything waits for the processor.
	Guess Purpose = iota
	// Hint is news that may be late or lost, such as gossip.
	Hint
	// Watch is a scrape of metrics.
	Watch
	// Upkeep is a trial, a probe or a redial.
	Upkeep
	// Repair restores copies, or a way to a box that is awaited. It has a share of its own, which
	// nothing else can spend.
	Repair
)

const (
	// Nothing is guessed from guessLag on, since prefetches can take as much CPU as the reads do.
	guessLag = 5 * time.Millisecond
	// Beyond calmLag, prices rise in step with the lateness.
	calmLag = 20 * time.Millisecond
	// mostWait is the longest that Wait sleeps before it looks again, since work may have earned
	// more.
	mostWait = 250 * time.Millisecond
)

// terms are a share's. Its level never falls below minus most, so one large cost is soon forgiven.
type terms struct {
	perSecond, most, first Cost
	// mostPrice is how many times dearer lateness can make the work.
	mostPrice float64
}

func commonTerms() terms {
	return terms{
		perSecond: Cost{Messages: 20, Dials: 0.2, Bytes: 16 << 10},
		most:      Cost{Messages: 1000, Dials: 16, Bytes: 64 << 20},
		first:     Cost{Messages: 1000, Dials: 16, Bytes: 4 << 20},
		mostPrice: 16,
	}
}

// repairTerms fill 500 Mbit/s with whole chunks, and a quarter of that however late the box is.
func repairTerms() terms {
	perSecond := Cost{Messages: 1000, Dials: 2, Bytes: 64 << 20}
	most := Cost{Messages: perSecond.Messages, Dials: 8, Bytes: perSecond.Bytes}
	return terms{perSecond: perSecond, most: most, first: most, mostPrice: 4}
}

// leaves is the messages that a purpose may not touch: those of a verdict, and a round of gossip.
func (p Purpose) leaves() float64 { return [...]float64{400, 200, 100, 0, 0}[p] }

// A share is a token bucket of three currencies.
type share struct {
	terms
	level Cost
	at    time.Time
}

func (s *share) add(c Cost, times float64) {
	within := func(level, most float64) float64 { return max(-most, min(level, most)) }
	s.level = Cost{
		Messages: within(s.level.Messages+times*c.Messages, s.most.Messages),
		Dials:    within(s.level.Dials+times*c.Dials, s.most.Dials),
		Bytes:    within(s.level.Bytes+times*c.Bytes, s.most.Bytes),
	}
}

// lacks is how long time alone needs to fill the currencies that a cost uses, up to what a purpose
// may draw on. A cost may overdraw them, so one that is larger than the share still has its turn.
func (s *share) lacks(p Purpose, c Cost) time.Duration {
	var seconds float64
	if c.Messages > 0 {
		seconds = max(seconds, (p.leaves()+1-s.level.Messages)/s.perSecond.Messages)
	}
	if c.Dials > 0 {
		seconds = max(seconds, (1-s.level.Dials)/s.perSecond.Dials)
	}
	if c.Bytes > 0 {
		seconds = max(seconds, (1-s.level.Bytes)/s.perSecond.Bytes)
	}
	return time.Duration(seconds * float64(time.Second))
}

// A Budget is safe for concurrent use. Only Wait blocks.
type Budget struct {
	lateness    func() time.Duration
	isSuspended atomic.Bool

	mu             sync.Mutex
	common, repair share
}

// New makes a Budget. lateness says how long work now waits at this box.
func New(lateness func() time.Duration) *Budget {
	open := func(t terms) share { return share{terms: t, level: t.first, at: time.Now()} }
	return &Budget{lateness: lateness, common: open(commonTerms()), repair: open(repairTerms())}
}

// shareLocked is a purpose's share, brought up to date.
func (b *Budget) shareLocked(p Purpose) *share {
	s := &b.common
	if p == Repair {
		s = &b.repair
	}
	now := time.Now()
	s.add(s.perSecond, now.Sub(s.at).Seconds())
	s.at = now
	return s
}

// Take pays for work if there is room for it. If it reports false, skip the work or put it off.
func (b *Budget) Take(p Purpose, c Cost) bool { return b.take(p, c, c) == 0 }

// Wait is Take for work that must be done. It fails only when ctx ends.
func (b *Budget) Wait(ctx context.Context, p Purpose, c Cost) error {
	for {
		lack := b.take(p, c, c)
		if lack == 0 {
			return nil
		}
		if !sleep.For(ctx, min(max(lack, time.Millisecond), mostWait)) {
			return ctx.Err()
		}
	}
}

// Allows reports whether Take would succeed, for work whose exact cost is given to Spend later.
func (b *Budget) Allows(p Purpose, c Cost) bool { return b.take(p, c, Cost{}) == 0 }

// Spend pays for work whether or not there is room.
func (b *Budget) Spend(p Purpose, c Cost) { b.take(p, Cost{}, c) }

// take pays if there is room for what is asked, and otherwise says how long there will be none.
func (b *Budget) take(p Purpose, asked, paid Cost) (lack time.Duration) {
	late := b.lateness()
	if p == Guess && asked != (Cost{}) && (late >= guessLag || b.isSuspended.Load()) {
		return mostWait
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	s := b.shareLocked(p)
	lack = s.lacks(p, asked)
	if lack == 0 {
		s.add(paid, -min(max(1, float64(late)/float64(calmLag)), s.mostPrice))
	}
	return lack
}

// SuspendGuesses leaves no room for any while a box is cut off. Most would fail, and the rest would
// take the few links that its readers have left.
func (b *Budget) SuspendGuesses(isSuspended bool) { b.isSuspended.Store(isSuspended) }

// Earn adds to a purpose's share, for work that has succeeded.
func (b *Budget) Earn(p Purpose, c Cost) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.shareLocked(p).add(c, 1)
}
