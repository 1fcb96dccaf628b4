package expect

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// lookEvery is how often a box looks at its site-mates and the date, if its site expects anything.
	lookEvery = time.Second
	// A site-mate is away once it has been silent for awayAfter. A restart is quicker, and so costs the uplink nothing.
	awayAfter = 10 * time.Second
	// A survey is followed by a rest of so many times its own length, and at least so long: the shorter if there is a reason for another.
	promptRestTimes = 10
	promptRest      = 100 * time.Millisecond
	routineTimes    = 100
	routineRest     = 10 * time.Second
	// maxChanged names wait to be looked at by themselves. Any more are left to a survey.
	maxChanged = 1024
)

// A View is what a Holder needs of package ledger.
type View interface {
	Catalog
	Roster() *roster.Roster
	Position() object.Version
	Now() time.Time
	Setting(key string) ([]byte, bool)
	Watch(func(ledger.Change))
}

// Placement is what a Holder needs of package engine.
type Placement interface {
	Lease(rec object.Record, piece int)
	LeaseAllCopies()
	EndSurvey()
	BeforeGuesses(fetch func())
}

// Cache is what a Holder needs of package cache.
type Cache interface {
	OnFloor(object.Record) bool
	Held(object.Piece) object.ChunkSet
	Flush()
}

// Config is a Holder's parts.
type Config struct {
	Net       peer.Network
	Ledger    View
	Budget    *store.Budget
	Cache     Cache
	Placement Placement
	// Fill fetches pieces and offers them to placement. Unless they are wanted soon, they give way to every read.
	Fill func(ctx context.Context, lacks []placement.Lack, soon bool) (anyFailed bool)
}

// A Holder fetches and keeps one box's part of what its site expects.
type Holder struct {
	Config
	self    roster.Member
	plan    atomic.Pointer[plan]
	share   atomic.Pointer[placement.Share]
	changed chan object.Name
	// wake has Run look again. It does so by itself only while the site expects something.
	wake chan struct{}
	// changes counts those to the plan, and under its prefixes. surveyed is the count as the share's survey began.
	changes, surveyed atomic.Uint64
	// isWanted is set by any reason not to leave the next survey to the routine.
	isWanted atomic.Bool
	// left is what the last survey, and the changes since, have left of the room.
	leftMu sync.Mutex
	left   allowance
	queue  queue
	// hasFetched is set while there are copies that may not have reached the disk.
	hasFetched atomic.Bool

	// These are Run's own.
	setting     []byte
	listed      []Expectation
	silentSince map[roster.Box]time.Time
	amounts     map[string]placement.Amounts
}

// NewHolder makes a box's Holder. Call it before the ledger runs.
func NewHolder(cfg Config) *Holder {
	h := &Holder{
		Config:      cfg,
		self:        cfg.Net.Self(),
		changed:     make(chan object.Name, maxChanged),
		wake:        make(chan struct{}, 1),
		queue:       queue{filled: make(chan struct{}, fillers)},
		silentSince: map[roster.Box]time.Time{},
	}
	h.plan.Store(&plan{})
	cfg.Placement.LeaseAllCopies()
	cfg.Ledger.Watch(h.noteChange)
	return h
}

// Share is what the last survey found, or nil if the site expects nothing. Whoever asks is waiting, so the next survey comes soon.
func (h *Holder) Share() *placement.Share {
	surveyed := h.surveyed.Load()
	share := h.share.Load()
	if share == nil {
		return nil
	}
	h.hurry()
	now := *share
	now.IsOutdated = h.changes.Load() != surveyed
	return &now
}

func (h *Holder) hurry() {
	h.isWanted.Store(true)
	signal(h.wake)
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (h *Holder) noteChange(c ledger.Change) {
	if c.Reset || c.Expectations {
		h.changes.Add(1)
		h.hurry()
		return
	}
	rec := c.Record
	if c.Successor.Version != 0 {
		rec = c.Successor
	} else if rec.Staged || c.Erased {
		return
	}
	if rec.Name != rec.Name.WithoutQuery() || h.plan.Load().innermost(rec.Name) == "" {
		return
	}
	h.changes.Add(1)
	select {
	case h.changed <- rec.Name:
	default:
		h.hurry()
	}
}

// Run keeps the box's part until ctx ends.
func (h *Holder) Run(ctx context.Context) error {
	var work sync.WaitGroup
	defer work.Wait()
	work.Go(func() { h.followChanges(ctx) })
	for range fillers {
		work.Go(func() { h.fill(ctx) })
	}
	var ended time.Time
	var took time.Duration
	h.hurry() // the first survey ends the leases that the box started with
	for ctx.Err() == nil {
		expects := h.replan()
		rest := max(routineRest, routineTimes*took)
		if h.isWanted.Load() {
			rest = max(promptRest, promptRestTimes*took)
		}
		wait := time.Until(ended.Add(rest))
		switch {
		case !expects && !h.isWanted.Load():
			select {
			case <-h.wake:
			case <-ctx.Done():
			}
		case wait > 0:
			sleep.OrWake(ctx, min(wait, lookEvery), h.wake)
		default:
			took = h.surveyAll(ctx)
			ended = time.Now()
		}
	}
	return nil
}

// replan brings the plan up to date, and reports whether the site expects anything.
func (h *Holder) replan() (expects bool) {
	setting, _ := h.Ledger.Setting(catalog.ExpectationsKey)
	if !bytes.Equal(setting, h.setting) {
		if listed, err := standing(setting, time.Time{}); err == nil { // one that can't be read takes nothing away
			h.listed = listed
		}
		h.setting = setting
	}
	next := &plan{declared: declaredAt(h.self.Site, withoutLapsed(h.listed, h.Ledger.Now()))}
	if len(next.declared) > 0 {
		next.holders = holdersAmong(h.Ledger.Roster().In(h.self.Site), h.isAway)
	}
	if !next.equal(h.plan.Load()) {
		h.plan.Store(next)
		h.changes.Add(1)
		h.isWanted.Store(true)
	}
	return len(next.declared) > 0
}

// isAway watches a site-mate, and reports whether it has been silent for long enough to be stood in for.
func (h *Holder) isAway(box roster.Box) bool {
	if box == h.self.Box {
		return false
	}
	link := h.Net.Link(box)
	if !link.Suspect {
		delete(h.silentSince, box)
		if time.Since(link.Heard) >= awayAfter {
			h.Net.Probe(box)
		}
		return false
	}
	if h.silentSince[box].IsZero() {
		h.silentSince[box] = time.Now()
	}
	return time.Since(h.silentSince[box]) >= awayAfter
}

// surveyAll renews the leases, queues what is lacking, and says how long that took.
func (h *Holder) surveyAll(ctx context.Context) (took time.Duration) {
	began := time.Now()
	h.isWanted.Store(false)
	position := h.Ledger.Position()
	h.replan() // after the position, so that the plan is at least as new
	changes := h.changes.Load()
	s := survey{Holder: h, plan: h.plan.Load(), amounts: map[string]placement.Amounts{}}
	s.left = s.plan.allowanceOf(h.self.Box, h.room())
	s.all(ctx, h.amounts)
	if ctx.Err() != nil {
		return 0
	}
	h.Placement.EndSurvey()
	took = time.Since(began)
	h.amounts = s.amounts
	h.leftMu.Lock()
	h.left = s.left
	h.leftMu.Unlock()
	h.queue.replace(s.lacking)
	if len(s.plan.declared) == 0 {
		h.share.Store(nil)
		h.Placement.EndSurvey() // there won't be another, so the leases that were taken meanwhile end too
		return took
	}
	if h.hasFetched.Swap(false) {
		h.Cache.Flush() // what is said to be held must outlast the process
	}
	h.share.Store(s.share(position))
	h.surveyed.Store(changes)
	return took
}

func (h *Holder) has(file object.Record, piece int) bool {
	all := object.ChunksIn(file.PieceSpan(piece).Length)
	return h.Cache.Held(object.Piece{Version: file.Version, Index: piece}) == all || h.Cache.OnFloor(file)
}

// room is what the disk has for demand copies.
func (h *Holder) room() int64 {
	disk := h.Budget.Usage()
	return max(0, disk.Limit-disk.Floor-disk.Kept)
}
