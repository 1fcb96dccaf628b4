// Package repair carries out custody on one box. The catalogue says which copysets the box holds: it fetches what it lacks
// of those, scrubs what it has, and lets go of any other copy once the holders vouch for theirs.
//
// It also watches its co-holders, and tells a steward of any that falls silent. On a steward it
// judges such reports, and gives copysets their holders.
package repair

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// idleWait is how long a loop with nothing to do sleeps. Any long time would do, since whatever brings it work wakes it.
const idleWait = time.Hour

// Ledger is what a Repairer needs of *ledger.Ledger. Only ChangeCustody and Adopt need a leader.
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
	ErasuresFrozen() bool
	Here() ledger.Place
	PlaceOf(object.Version) ledger.Place
	Shares(context.Context, ledger.Place) bool

	FloorHolders(object.Record) []roster.Box
	HasLeader() bool
	Stewards() []roster.Box
	HasCopysets() bool
	Copyset(object.CopysetID) (object.Copyset, bool)
	Copysets() []object.Copyset
	Contents(object.CopysetID) []object.FloorFile
	SilentBoxes() []roster.Box
	ChangeCustody(context.Context, object.CustodyChange) error
	AnnounceCopies([]object.CopysetID)
	HearOfCopies(object.CopysetID, []roster.Box)
	SignLetter(text []byte) []byte
	IsLetterFrom(box roster.Box, text, signature []byte) bool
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
	Census         Census
	TrustedHolders TrustedHolders
}

// A Repairer answers for one box's floor copies.
type Repairer struct {
	cfg     Config
	self    roster.Member
	started time.Time
	// life ends with Run.
	life context.Context
	stop context.CancelFunc

	stockWake, passWake, planWake, collectWake, resolveWake, announceWake, orphanWake, trialWake chan struct{}
	// These have a token for each piece of such work that is under way.
	verifying, counting, bundlesIn, bundlesOut chan struct{}
	fetching                                   *copySlots
	rotten                                     chan object.Record

	// catalogues counts the one that the box started with, and each snapshot since. stockTaken is that count as of the last whole reading.
	catalogues, stockTaken atomic.Int64
	isReviewing            atomic.Bool
	rotFound               atomic.Bool // rot was found, and it seldom comes alone
	counts                 struct{ adopted, letGo, rotted, rescued, balanced atomic.Int64 }
	losses                 *losses
	// undecided is how many files, beside those in orphans, the catalogue lately did not account for.
	undecided atomic.Uint32
	// arrived is when any transfer last brought bytes.
	arrived arrival
	burdens burdens
	// onDutySince is when the box last became a steward, or got its lease back. It is nil meanwhile.
	onDutySince atomic.Pointer[time.Time]

	mu sync.Mutex // never held across I/O, work for each version, or a call to the ledger other than Roster
	// unsettled are the holdings that are not at rest.
	holdings, unsettled map[object.CopysetID]*holding
	// toReview has the copysets that may have changed, and whether any file of each may be here.
	toReview  map[object.CopysetID]bool
	coHolders map[roster.Box]*coHolder
	passes    int // under way
	// wasInMinority is when the box last seemed to be on the small side of a cut.
	wasInMinority time.Time
	// foundThin is when its own link last seemed to hold a repair up.
	foundThin  time.Time
	slowRefill slowRefill
	// hadLeader is when this box last had one, or else its start.
	hadLeader time.Time
	// paidAt is when the copies that have begun at each pace will have been paid for.
	paidAt      map[pace]time.Time
	claims      map[object.Version]chan struct{}
	steppedBack map[object.Version]bool
	// unbound are the files that are not known to have a record, and orphans those that are known to have none.
	// Each unbound file has the count of catalogues at which its fate was last seen to be open, or zero.
	unbound      map[object.UploadID]int64
	orphans      map[object.UploadID]*orphan
	erased       []object.Record // whose files are still to be removed
	newlyAdopted []object.Record // whose files are still to be hashed

	// Only stewards use these. resignations has the ChangedAt at which a box gave a copyset up, or
	// vacated it. toPassOn has the boxes that this tick's reports call silent.
	resignations   map[part]object.Version
	holdUps        map[object.CopysetID]holdUp
	recordedSilent map[roster.Box]bool
	toPassOn       map[roster.Box]bool
	requestsPaidAt map[roster.Box]time.Time
	fills          fills
}

// New makes a Repairer. Call it before the network and the ledger run.
func New(cfg Config) *Repairer {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	rp := &Repairer{
		cfg:            cfg,
		self:           cfg.Net.Self(),
		started:        time.Now(),
		stockWake:      make(chan struct{}, 1),
		passWake:       make(chan struct{}, 1),
		planWake:       make(chan struct{}, 1),
		collectWake:    make(chan struct{}, 1),
		resolveWake:    make(chan struct{}, 1),
		announceWake:   make(chan struct{}, 1),
		orphanWake:     make(chan struct{}, 1),
		trialWake:      make(chan struct{}, 1),
		verifying:      make(chan struct{}, maxVerifying),
		counting:       make(chan struct{}, maxCounting),
		bundlesIn:      make(chan struct{}, maxBundles),
		bundlesOut:     make(chan struct{}, maxBundles),
		fetching:       newCopySlots(),
		rotten:         make(chan object.Record, maxMending),
		losses:         newLosses(),
		holdings:       map[object.CopysetID]*holding{},
		unsettled:      map[object.CopysetID]*holding{},
		toReview:       map[object.CopysetID]bool{},
		coHolders:      map[roster.Box]*coHolder{},
		paidAt:         map[pace]time.Time{},
		claims:         map[object.Version]chan struct{}{},
		steppedBack:    map[object.Version]bool{},
		unbound:        map[object.UploadID]int64{},
		orphans:        map[object.UploadID]*orphan{},
		resignations:   map[part]object.Version{},
		holdUps:        map[object.CopysetID]holdUp{},
		recordedSilent: map[roster.Box]bool{},
		toPassOn:       map[roster.Box]bool{},
		requestsPaidAt: map[roster.Box]time.Time{},
	}
	rp.catalogues.Store(1)
	rp.life, rp.stop = context.WithCancel(context.Background())
	handle(rp, peer.KindAsk, rp.answer)
	handle(rp, peer.KindAdopt, rp.adopt)
	handle(rp, peer.KindInventory, rp.answerInventory)
	handle(rp, peer.KindSalvage, rp.answerSalvage)
	handle(rp, peer.KindBundle, rp.answerBundle)
	handle(rp, peer.KindVouch, rp.vouch)
	handle(rp, peer.KindCustodyProbe, rp.answerProbe)
	handle(rp, peer.KindSecondProbe, rp.giveSecondOpinion)
	handle(rp, peer.KindCustodyReport, rp.takeReport)
	handle(rp, peer.KindSilence, rp.takeMergedSilence)
	handle(rp, peer.KindLetter, rp.openLetter)
	handle(rp, peer.KindMove, rp.recordMove)
	handle(rp, peer.KindStandIn, rp.standIn)
	handle(rp, peer.KindAskUnnamed, rp.listUnnamed)
	handle(rp, peer.KindFiller, rp.answerFiller)
	cfg.Ledger.Watch(rp.observe)
	cfg.Floor.OnRot(rp.noteRot)
	cfg.Floor.OnSeal(func(label store.Label) { rp.noteUnbound(label, rp.catalogues.Load()) })
	return rp
}

// Run keeps the floor until ctx ends.
func (rp *Repairer) Run(ctx context.Context) error {
	context.AfterFunc(ctx, rp.stop)
	var parts sync.WaitGroup
	for _, part := range []func(context.Context){
		rp.keepStock,
		rp.makePasses,
		rp.mendRot,
		rp.collectErased,
		rp.resolveUnbound,
		rp.offerOrphans,
		rp.watch,
		rp.reportToStewards,
		rp.tryOwnLink,
		rp.recruitWhileLeaderless,
		rp.passOnSilence,
		rp.workAsSteward,
		rp.scrub,
		rp.announceUnnamed,
		rp.auditFloors,
		rp.watchForLosses,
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
