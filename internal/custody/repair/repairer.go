// Package repair carries out custody on one box: it watches the boxes with which it shares
// versions, scrubs its own copies, has lost ones made again, and lets surplus ones go.
//
// All that it knows, but for the files themselves, is in memory and may be wrong. It starts
// from the ledger's names, is corrected by comparing digests, and asks afresh before it acts.
package repair

import (
	"context"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// idleWait is how long a loop with nothing to do sleeps. Any long time would do, since whatever brings it work wakes it.
const idleWait = time.Hour

// Ledger is what a Repairer needs of *ledger.Ledger. Only Sponsor, Resign and Adopt need a leader.
type Ledger interface {
	Roster() *roster.Roster
	Position() object.Version
	Lookup(object.Version) (object.Record, bool)
	Scan(after object.Version, limit int) []object.Record
	Await(context.Context, object.Version) error
	CatchUp(context.Context) error
	Watch(func(ledger.Change))
	Outcomes([]ledger.Provenance) []ledger.Fate
	SignIntent(object.Record, ledger.Ticket) ([]byte, error)
	ReadIntent([]byte) (ledger.Intent, bool)
	Adopt(context.Context, []ledger.Orphan) error
	Here() ledger.Place
	PlaceOf(object.Version) ledger.Place
	Shares(context.Context, ledger.Place) bool

	FloorHolders(object.Record) []roster.Box
	HasLeader() bool
	Consent(v object.Version, sponsor roster.Box) ledger.Consent
	Sponsor(object.Version, roster.Box, ledger.Consent)
	Resign(object.Version)
	Resigning(object.Version) bool
	AnnounceCopies([]object.Version)
}

// Config is what a Repairer is made of.
type Config struct {
	Net    peer.Network
	Ledger Ledger
	Floor  *store.Floor
	// Pull writes all of a version's bytes to w, from the nearest copies. from are known to hold it.
	// An urgent pull replaces a copy that is lost for certain, which has a deadline. Others take only what a link has to spare.
	Pull func(ctx context.Context, rec object.Record, from []roster.Box, urgent bool, w io.Writer) error
	// Demote, if set, is offered a floor copy that is about to go, and may keep it as a demand copy.
	Demote func(rec object.Record, chunk func(index int) ([]byte, error))
	// DemandCopies, if set, are what a lost floor may be made again from.
	DemandCopies DemandCopies
	Log          *slog.Logger
	// Census is needed only by LastCopies.
	Census Census
	// Keepers may be nil.
	Keepers Keepers
}

// A Repairer answers for one box's floor copies.
type Repairer struct {
	cfg     Config
	self    roster.Member
	started time.Time
	// life ends with Run.
	life context.Context
	stop context.CancelFunc

	reconcileWake, collectWake, drainWake, announceWake chan struct{}
	orphanWake, turnEnded                               chan struct{}
	verifying                                           chan struct{} // slots for work that other boxes ask of this one
	drainPass                                           chan struct{} // one slot
	fetching                                            *copySlots
	detours                                             detours
	// bound is set once the files found at the start have been matched with their records.
	bound    atomic.Bool
	recheck  atomic.Bool  // the ledger jumped, so any copy may have been released or renamed
	draining atomic.Int32 // calls of Drain
	rotFound atomic.Bool  // rot was found, and it seldom comes alone
	// leavingBytes is the size of the copies that have been handed on, and wait for their successors' names to spread.
	leavingBytes atomic.Int64
	counts       struct{ adopted, letGo, rotted, rescued, balanced atomic.Int64 }

	losses *losses
	// arrived is when any transfer last brought bytes.
	arrived arrival

	// disputed has the copies that are to be handed on by lot.
	disputed chan *holding

	renaming sync.Mutex // taken before mu, by refreshNames

	mu        sync.Mutex // never held across I/O, or a call to the ledger other than Roster
	copies    map[object.Version]*holding
	coHolders map[roster.Box]*coHolder
	work      map[object.Version]*workItem
	// unnamed has the copies here that the ledger doesn't name, and since when.
	unnamed map[object.Version]time.Time
	// sponsoring has the orphans that this trusted box is looking into.
	sponsoring map[roster.Box]bool
	claims     map[object.Version]chan struct{}
	debts      map[object.Version]debt
	unbound    map[object.UploadID]bool
	orphans    map[object.UploadID]*orphan
	released   []object.Record // whose files are still to be removed
	turns      int             // under way
	shares     shares
	pace       custody.Pace
	share      custody.Share
	// tidyFrom is when surplus copies may next be looked into. They come last after a heal.
	tidyFrom time.Time
	// backlog is a Situation's, as of when the work was last ranked.
	backlog custody.Backlog
}

// New makes a Repairer. Call it before the network and the ledger run.
func New(cfg Config) *Repairer {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	if cfg.Keepers == nil {
		cfg.Keepers = noKeepers{}
	}
	rp := &Repairer{
		cfg:           cfg,
		self:          cfg.Net.Self(),
		started:       time.Now(),
		share:         custody.Share{Phase: rand.Float64()},
		reconcileWake: make(chan struct{}, 1),
		collectWake:   make(chan struct{}, 1),
		drainWake:     make(chan struct{}, 1),
		announceWake:  make(chan struct{}, 1),
		turnEnded:     make(chan struct{}, 1),
		shares:        shares{of: map[roster.Box]int{}},
		fetching:      newCopySlots(),
		detours:       newDetours(),
		verifying:     make(chan struct{}, maxVerifying),
		disputed:      make(chan *holding, maxDisputes),
		drainPass:     make(chan struct{}, 1),
		copies:        map[object.Version]*holding{},
		coHolders:     map[roster.Box]*coHolder{},
		work:          map[object.Version]*workItem{},
		unnamed:       map[object.Version]time.Time{},
		sponsoring:    map[roster.Box]bool{},
		losses:        newLosses(),
		orphans:       map[object.UploadID]*orphan{},
		unbound:       map[object.UploadID]bool{},
		orphanWake:    make(chan struct{}, 1),
		debts:         map[object.Version]debt{},
		claims:        map[object.Version]chan struct{}{},
	}
	rp.life, rp.stop = context.WithCancel(context.Background())
	handle(rp, peer.KindAsk, rp.answer)
	handle(rp, peer.KindAdopt, rp.adopt)
	handle(rp, peer.KindCompare, rp.compare)
	handle(rp, peer.KindSharedList, rp.answerSharedList)
	handle(rp, peer.KindConsent, rp.consent)
	handle(rp, peer.KindSponsor, rp.sponsorOrphan)
	handle(rp, peer.KindInventory, rp.answerInventory)
	handle(rp, peer.KindSalvage, rp.answerSalvage)
	cfg.Ledger.Watch(rp.observe)
	cfg.Ledger.Watch(rp.observeMissing)
	cfg.Floor.OnRot(rp.noteRot)
	cfg.Floor.OnSeal(rp.noteUnbound)
	return rp
}

// Run keeps the floor until ctx ends.
func (rp *Repairer) Run(ctx context.Context) error {
	context.AfterFunc(ctx, rp.stop)
	for _, label := range rp.cfg.Floor.Labels() {
		rp.noteUnbound(label)
	}
	rp.resolve(rp.unboundFiles())
	rp.bound.Store(true)
	var parts sync.WaitGroup
	for _, part := range []func(context.Context){
		rp.collectGarbage,
		rp.offerOrphans,
		rp.watch,
		rp.reconcileAll,
		rp.scrub,
		rp.announceUnnamed,
		rp.auditFloors,
		rp.takeStock,
		rp.watchForLosses,
		rp.callRolls,
		rp.drainWhenTold,
		rp.balance,
		rp.settleDisputes,
	} {
		parts.Go(func() { part(ctx) })
	}
	parts.Wait()
	return nil
}

func wake(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// acquireSlot takes one of a bounded number of slots.
func acquireSlot(ctx context.Context, slots chan struct{}) (leave func(), err error) {
	select {
	case slots <- struct{}{}:
		return func() { <-slots }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
