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
	// For handOverFor after a box has come or gone, each keeps its copies of the others' pieces. In a cut they may be the site's only ones.
	handOverFor = 10 * time.Minute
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
	Lasting(object.Piece) object.ChunkSet
	Flush()
	Losses() uint64
	Verify(rec object.Record, piece int) error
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
	// CannotWrite reports whether the box's disk hangs, or takes no more of the ledger.
	CannotWrite func() bool
}

// A Holder fetches and keeps one box's part of what its site expects.
type Holder struct {
	Config
	self    roster.Member
	plan    atomic.Pointer[plan]
	share   atomic.Pointer[surveyed]
	changed chan object.Name
	// wake has Run look again. It does so by itself only while the site expects something.
	wake chan struct{}
	// changes counts those to the plan, and under its prefixes.
	changes  atomic.Uint64
	scrubbed scrubbed
	// keepsNothing is set while what the box fetches is lost as it is written.
	keepsNothing atomic.Bool
	unableMates  unableMates
	// isWanted is set by any reason not to leave the next survey to the routine.
	isWanted atomic.Bool
	// left is what the last survey, and the changes since, have left of the room.
	leftMu sync.Mutex
	left   allowance
	queue  queue

	// These are Run's own.
	setting     []byte
	listed      []Expectation
	silentSince map[roster.Box]time.Time
	amounts     map[string]placement.Amounts
	redivided   time.Time
}

// A surveyed is a survey's Share, with the counts of changes and of the cache's losses as it began.
type surveyed struct {
	*placement.Share
	changes, losses uint64
}

// NewHolder makes a box's Holder. Call it before the ledger runs.
func NewHolder(cfg Config) *Holder {
	h := &Holder{
		Config:      cfg,
		self:        cfg.Net.Self(),
		changed:     make(chan object.Name, maxChanged),
		wake:        make(chan struct{}, 1),
		queue:       queue{filled: make(chan struct{}, fillers)},
		scrubbed:    scrubbed{wake: make(chan struct{}, 1)},
		silentSince: map[roster.Box]time.Time{},
	}
	h.plan.Store(&plan{})
	cfg.Placement.LeaseAllCopies()
	cfg.Ledger.Watch(h.noteChange)
	cfg.Net.HandleInline(peer.KindCannotWrite, h.noteUnable)
	return h
}

// Share is what the last survey found, or nil if the site expects nothing. Whoever asks is waiting, so the next survey comes soon.
func (h *Holder) Share() *placement.Share {
	last := h.share.Load()
	if last == nil && h.isUnable() {
		return &placement.Share{CannotWrite: true}
	}
	if last == nil {
		return nil
	}
	h.hurry()
	now := *last.Share
	now.CannotWrite = h.isUnable()
	now.IsOutdated = h.changes.Load() != last.changes
	if h.Cache.Losses() != last.losses { // it is then true of no position
		now.Position = 0
		now.IsOutdated = true
	}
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
	if c.Reset || c.Switched || c.Expectations {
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
	work.Go(func() { h.scrub(ctx) })
	work.Go(func() { h.tellIfUnable(ctx) })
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
	current := withoutLapsed(h.listed, h.Ledger.Now())
	next := &plan{declared: declaredAt(h.self.Site, current), checks: checksAt(h.self.Site, current)}
	if len(next.declared) > 0 {
		next.holders = holdersAmong(h.Ledger.Roster().In(h.self.Site), h.isAway)
	}
	if next.division() != h.plan.Load().division() {
		h.redivided = time.Now()
	}
	if !next.equal(h.plan.Load()) {
		h.plan.Store(next)
		h.changes.Add(1)
		h.isWanted.Store(true)
	}
	return len(next.declared) > 0
}

// isAway watches a site-mate, and reports whether to stand in for it: it can't write, or has long been silent.
func (h *Holder) isAway(box roster.Box) bool {
	if box == h.self.Box {
		return false
	}
	if h.unableMates.has(box) {
		return true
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
	losses := h.Cache.Losses()
	s := survey{Holder: h, plan: h.plan.Load(), amounts: map[string]placement.Amounts{}}
	s.isHandingOver = time.Since(h.redivided) < handOverFor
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
	if len(s.lacking) == 0 {
		h.keepsNothing.Store(false)
	}
	signal(h.scrubbed.wake)
	if len(s.plan.declared) == 0 {
		h.share.Store(nil)
		h.Placement.EndSurvey() // there won't be another, so the leases that were taken meanwhile end too
		return took
	}
	h.Cache.Flush() // what is said to be held must outlast the process
	h.share.Store(&surveyed{Share: s.share(position, losses), changes: changes, losses: losses})
	return took
}

func (h *Holder) has(file object.Record, piece int) bool {
	all := object.ChunksIn(file.PieceSpan(piece).Length)
	return h.Cache.Lasting(object.Piece{Version: file.Version, Index: piece}) == all || h.Cache.OnFloor(file)
}

// room is what the disk has for demand copies.
func (h *Holder) room() int64 {
	disk := h.Budget.Usage()
	return max(0, disk.Limit-disk.Floor-disk.Kept)
}
