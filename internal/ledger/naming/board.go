package naming

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// announceGap is the least time between two of one box's announcements that any other box takes.
	announceGap = time.Second
	// sweepGap is how often a board that is not empty is held against the ledger.
	sweepGap = 500 * time.Millisecond
	// lingerTime is how long readers are still told of an announcement that has been taken down. What stands in for
	// it comes by another way, and may be later: the copy's name, or a renewal after the ticks have jumped at a heal.
	lingerTime = 4 * time.Second
)

// BoardConfig is what a Board needs.
type BoardConfig struct {
	Net     peer.Network
	Catalog Catalog
	Signer  Signer
}

// A Board has the latest announcement of every box in reach that has made one. Nearly always it is empty.
type Board struct {
	cfg  BoardConfig
	self roster.Box
	wake chan struct{}
	// digest stands for all the announcements that are up, and is zero if there are none. It changes only under mu.
	digest atomic.Uint64

	mu       sync.RWMutex
	sections [sectionCount]map[roster.Box]*posting
	summary  summary
	// lingering are the postings that have lately been taken down, oldest first. byCopyset has those too.
	lingering []*posting
	byCopyset map[object.CopysetID][]*posting
	// own is what this box wanted to have announced at ownTick.
	ownTick  uint64
	own      []object.CopysetID
	contacts map[roster.Box]*contact
}

// NewBoard makes a Board, and registers its handlers.
func NewBoard(cfg BoardConfig) *Board {
	b := &Board{
		cfg:       cfg,
		self:      cfg.Net.Self().Box,
		wake:      make(chan struct{}, 1),
		byCopyset: map[object.CopysetID][]*posting{},
		contacts:  map[roster.Box]*contact{},
	}
	wire.Handle(cfg.Net, peer.KindBoardSummary, b.answerSummary)
	wire.Handle(cfg.Net, peer.KindAnnouncements, b.takeDelivery)
	return b
}

// Announce replaces the list of copysets of which this box has unrecorded copies. A list that is not repeated expires.
func (b *Board) Announce(copysets []object.CopysetID) {
	copysets = slices.Sorted(slices.Values(copysets))
	b.mu.Lock()
	defer b.mu.Unlock()
	b.own = copysets[max(0, len(copysets)-maxAnnounced):]
	b.ownTick = b.cfg.Catalog.Summary().Tick
	nudge(b.wake)
}

// Announced lists the boxes that say that they have unrecorded floor copies in a copyset. Nobody vouches for them.
func (b *Board) Announced(copyset object.CopysetID) (boxes []roster.Box) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	for _, p := range b.byCopyset[copyset] {
		if !slices.Contains(boxes, p.Box) {
			boxes = append(boxes, p.Box)
		}
	}
	return boxes
}

// Digest is equal on two boxes that have the same announcements.
func (b *Board) Digest() uint64 { return b.digest.Load() }

// Run keeps the board until ctx ends. While that is empty, it sleeps.
func (b *Board) Run(ctx context.Context) {
	var pushes sync.WaitGroup
	defer pushes.Wait()
	var nextSweep time.Time
	for ctx.Err() == nil {
		if !time.Now().Before(nextSweep) {
			b.sweep()
			nextSweep = time.Now().Add(sweepGap)
		}
		b.renewOwn()
		for _, c := range b.contactsDue() {
			pushes.Go(func() { b.pushAndRest(ctx, c) })
		}
		wait := time.Until(nextSweep)
		if b.isBare() {
			wait = idleWait
		}
		sleep.OrWake(ctx, wait, b.wake)
	}
}

func (b *Board) isBare() bool {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.Digest() == 0 && len(b.lingering) == 0
}

// renewOwn signs a new announcement if the board's is not what this box has to say, or will soon expire.
// A box that has restarted needs no memory for this: it is given what it said before, and goes one better.
func (b *Board) renewOwn() {
	b.mu.Lock()
	defer b.mu.Unlock()
	// The list is dated by when it was wanted, so that one which custody no longer repeats is not renewed.
	a := &announcement{Box: b.self, Tick: b.ownTick, Copysets: b.own}
	last := b.postingLocked(b.self)
	if last == nil && a.size() == 0 {
		return
	}
	if last != nil {
		a.Serial = last.Serial + 1
		a.Tick = max(a.Tick, last.Tick)
		if a.size() == 0 {
			a.Tick = last.Tick // a withdrawal need go no farther, and last no longer, than what it withdraws
		}
		current := slices.Equal(last.Copysets, a.Copysets) && a.Tick < last.Tick+announcementTicks/2
		if current || time.Since(last.up) < 2*announceGap {
			return
		}
	}
	if a.hasExpired(b.cfg.Catalog.Summary().Tick) {
		return
	}
	a.Signature = b.cfg.Signer.SignAsBox(a.statement())
	self, _ := b.cfg.Catalog.Roster().Lookup(b.self)
	b.putLocked(&posting{announcement: a, rank: a.rank(), key: self.Key})
}

// take puts up an announcement if it is genuine and new. Nothing is remembered of one that is refused, so if the
// reason was this box's own, such as an old roster, the announcement is taken when it is next delivered.
func (b *Board) take(a *announcement) {
	member, enrolled := b.cfg.Catalog.Roster().Lookup(a.Box)
	if !enrolled || a.size() > maxAnnounced || a.hasExpired(b.cfg.Catalog.Summary().Tick) {
		return
	}
	p := &posting{announcement: a, rank: a.rank(), key: member.Key}
	b.mu.RLock()
	wanted := b.wantsLocked(p)
	b.mu.RUnlock()
	if !wanted || !b.cfg.Signer.VerifyBox(member, a.statement(), a.Signature) {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.wantsLocked(p) { // another contact may have delivered one meanwhile
		b.putLocked(p)
		nudge(b.wake)
	}
}

func (b *Board) wantsLocked(p *posting) bool {
	last := b.postingLocked(p.Box)
	return last == nil || p.rank.above(last.rank) && time.Since(last.up) >= announceGap
}

func (b *Board) postingLocked(box roster.Box) *posting { return b.sections[sectionOf(box)][box] }

func (b *Board) putLocked(p *posting) {
	last := b.postingLocked(p.Box)
	if last != nil {
		b.takeDownLocked(last)
	}
	section := sectionOf(p.Box)
	if b.sections[section] == nil {
		b.sections[section] = map[roster.Box]*posting{}
	}
	p.up = time.Now()
	b.sections[section][p.Box] = p
	b.toggleLocked(p)
	for _, about := range p.Copysets {
		if !slices.Contains(b.byCopyset[about], p) {
			b.byCopyset[about] = append(b.byCopyset[about], p)
		}
	}
}

func (b *Board) takeDownLocked(p *posting) {
	delete(b.sections[sectionOf(p.Box)], p.Box)
	b.toggleLocked(p)
	p.down = time.Now()
	b.lingering = append(b.lingering, p)
}

// toggleLocked puts a posting into the digests, or takes it out.
func (b *Board) toggleLocked(p *posting) {
	b.summary[sectionOf(p.Box)] ^= p.rank.Fingerprint
	b.digest.Store(b.digest.Load() ^ p.rank.Fingerprint)
}

// sweep takes down whatever take would now refuse, so that a board never depends on when it was given an announcement.
func (b *Board) sweep() {
	tick := b.cfg.Catalog.Summary().Tick
	members := b.cfg.Catalog.Roster()
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, section := range b.sections {
		for box, p := range section {
			member, enrolled := members.Lookup(box)
			if !enrolled || member.Key != p.key || p.hasExpired(tick) {
				b.takeDownLocked(p)
			}
		}
	}
	over := 0
	for over < len(b.lingering) && time.Since(b.lingering[over].down) >= lingerTime {
		b.forgetLocked(b.lingering[over])
		over++
	}
	b.lingering = slices.Delete(b.lingering, 0, over)
}

func (b *Board) forgetLocked(p *posting) {
	for _, about := range p.Copysets {
		b.byCopyset[about] = slices.DeleteFunc(b.byCopyset[about], func(other *posting) bool { return other == p })
		if len(b.byCopyset[about]) == 0 {
			delete(b.byCopyset, about)
		}
	}
}
