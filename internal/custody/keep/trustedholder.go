// Package keep has the trusted boxes keep two copies of each version, in two sites, where no thief
// can reach them.
//
// A floor copy on a trusted box counts. Any other is a kept copy: it lies outside floor/, goes only
// on proof, and is read only when the floor fails. The ledger records none of this. Trusted holders
// ask each other what they have.
package keep

import (
	"context"
	"io"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"harborline.example/tidewater/internal/api"
	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/sys/turn"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// tick is how often each of a trusted holder's loops looks for work.
const tick = time.Second

// Ledger is what a Trusted holder needs of *ledger.Ledger.
type Ledger interface {
	Roster() *roster.Roster
	Bucket(name string) object.Bucket
	Position() object.Version
	PlaceOf(object.Version) ledger.Place
	Outcomes([]ledger.Provenance) []ledger.Fate
	EndingOf(upload object.UploadID, above object.Version) ledger.Ending
	LastErasureByRule() object.Version
	ReadableFiles() iter.Seq[object.FloorFile]
	IsReadable(object.Version) bool
	IsOutOfRoom() bool
	Headroom() int64
	WriteOff(context.Context, []object.UploadID) error
	MayHaveGivenUp(object.UploadID) bool
	Lookup(object.Version) (object.Record, bool)
	Scan(after object.Version, limit int) []object.Record
	Contents(object.CopysetID) []object.FloorFile
	Watch(func(ledger.Change))
	Age(object.Record) time.Duration
	HasLeader() bool
	SilentBoxes() []roster.Box
	Settings(prefix string) map[string][]byte
	Set(ctx context.Context, key string, value []byte) error
	ReplaceHolders(ctx context.Context, rec object.Record, off []roster.Box) error
}

// Config is what a Trusted holder is made of.
type Config struct {
	Net    peer.Network
	Ledger Ledger
	Floor  *store.Floor
	Disk   store.Disk
	Census api.Census
	// Shelf is nil on an ordinary box, which only answers challenges and reports lost floors.
	Shelf *Shelf
	// Pull is as in repair.Config.
	Pull func(ctx context.Context, rec object.Record, from []roster.Box, urgent bool, w io.Writer) error
	// Rebuild makes a floor copy on this box.
	Rebuild func(context.Context, object.Record) error
	// IsLettingGo reports whether this box's floor copy has stepped back.
	IsLettingGo func(object.Version) bool
	Log         *slog.Logger
}

// A TrustedHolder is one box's part in keeping. It implements repair.Keepers.
type TrustedHolder struct {
	cfg     Config
	shelf   *Shelf
	self    roster.Member
	members atomic.Pointer[membership]
	// needsSweep is set when anything may have changed, and catalogues counts the snapshots that
	// have replaced the catalogue.
	needsSweep atomic.Bool
	catalogues atomic.Int64
	// orphans is nil until they have been counted.
	orphans   atomic.Pointer[orphanCount]
	fetching  chan struct{} // slots for copies that nobody is waiting for
	reproving chan struct{} // has a token while a deletion whose proof lapsed is tried again
	rebuilt   atomic.Int64
	hedges    atomic.Int32 // requests that are beside late ones
	// needsReholding is set when another trusted holder may have lost trash files.
	needsReholding atomic.Bool
	// lossReports has the time at which each box last reported a lost floor.
	lossReports sync.Map
	// reassigned has, as its keys, the large copysets whose holders have changed.
	reassigned sync.Map

	peers    peers
	work     work
	audits   audits
	catches  catches
	erasures erasures

	reservations reservations

	// trimming is held while files move to the trash, and while its rule is applied.
	trimming   turn.Turn
	trimWake   chan struct{}
	trashGrace trashGrace
}

// New makes a Trusted holder. Call it before the network and the ledger run, and before repair.New,
// so that it hears first of an erasure.
func New(cfg Config) *TrustedHolder {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	k := &TrustedHolder{cfg: cfg, shelf: cfg.Shelf, self: cfg.Net.Self(), fetching: make(chan struct{}, maxFetching)}
	wire.Handle(cfg.Net, peer.KindChallenge, fromTrusted(k.answerChallenge))
	if k.shelf == nil {
		return k
	}
	k.peers.of = map[roster.Box]peerState{}
	k.trimWake = make(chan struct{}, 1)
	k.trimming = turn.New()
	k.trashGrace.sizes.Note(0, k.shelf.trash.Size()) // before any more has come
	k.reproving = make(chan struct{}, 1)
	k.reservations.stages = map[object.UploadID]reservedStage{}
	k.work.init()
	k.audits.init()
	k.erasures.due = map[object.UploadID]*erasure{}
	k.erasures.recent, _ = lru.New[object.UploadID, *erasure](recentErasures) // fails only for a size below one
	k.needsSweep.Store(true)
	wire.Handle(cfg.Net, peer.KindKeptSurvey, fromTrusted(k.answerSurvey))
	wire.Handle(cfg.Net, peer.KindKeep, fromTrusted(k.obey))
	wire.Handle(cfg.Net, peer.KindOfferTrash, fromTrusted(k.takeTrash))
	wire.Handle(cfg.Net, peer.KindReadTrash, fromTrusted(k.readTrash))
	wire.Handle(cfg.Net, peer.KindFloorLost, k.hearOfLoss)
	cfg.Ledger.Watch(k.observe)
	return k
}

func fromTrusted[Q, A any](answer func(context.Context, Q) (A, error)) func(context.Context, roster.Member, Q) (A, error) {
	return func(ctx context.Context, from roster.Member, question Q) (none A, _ error) {
		if !from.Trusted {
			return none, object.Refuse(object.Forbidden, "only a trusted box may ask that")
		}
		return answer(ctx, question)
	}
}

// Run keeps versions until ctx ends.
func (k *TrustedHolder) Run(ctx context.Context) error {
	if k.shelf == nil {
		k.followCatches(ctx)
		return nil
	}
	var parts sync.WaitGroup
	for _, part := range []func(context.Context){
		k.watchPeers, k.sweepWhenNeeded, k.followCopysets, k.workOn, k.auditFloors, k.scrub, k.tidy, k.yieldToDemand,
		k.spreadTrashToTwoSites, k.scrubTrash, k.trimTrash, k.tendTrash, k.yieldToLedger, k.followCatches, k.rebuildWithNoLeader,
		k.reportFailures,
	} {
		parts.Go(func() { part(ctx) })
	}
	parts.Wait()
	return nil
}

// A membership is what keeping needs of one roster.
type membership struct {
	*roster.Roster
	trustedHolders []roster.Member
	// self is this box as the roster has it.
	self roster.Member
	// demandRoom is the bytes that its disk sets aside for demand copies.
	demandRoom int64
}

// hasTrustedHoldersOf reports whether two rosters give each version the same trusted holders, with
// the same need of them.
func (m *membership) hasTrustedHoldersOf(other *membership) bool {
	isSame := func(a, b roster.Member) bool {
		return a.Box == b.Box && a.Site == b.Site && a.Draining == b.Draining && a.Metered == b.Metered && a.DiskBytes == b.DiskBytes
	}
	return m.hasOrdinary() == other.hasOrdinary() && slices.EqualFunc(m.trustedHolders, other.trustedHolders, isSame)
}

func (m *membership) hasOrdinary() bool { return len(m.trustedHolders) < len(m.Members()) }

func (k *TrustedHolder) membership() *membership {
	present := k.cfg.Ledger.Roster()
	known := k.members.Load()
	if known == nil || known.Roster != present {
		was := known
		known = &membership{Roster: present, trustedHolders: custody.TrustedHolders(present), demandRoom: custody.DemandRoom(present, k.self.DiskBytes)}
		known.self, _ = present.Lookup(k.self.Box)
		k.members.Store(known)
		if was != nil && !known.hasTrustedHoldersOf(was) {
			k.needsSweep.Store(true)
		}
		if k.shelf != nil {
			k.shelf.budget.SetDemandRoom(known.demandRoom)
		}
	}
	return known
}

// isNeeded reports whether the network has any box that might be stolen. If not, no copy is made,
// and nothing is sent.
func (k *TrustedHolder) isNeeded() bool { return k.shelf != nil && k.membership().hasOrdinary() }

// isActive reports whether there may be work. With no leader in reach this box is probably cut off,
// and would find everything short.
func (k *TrustedHolder) isActive() bool {
	return (k.isNeeded() || k.shelf.Count() > 0 || k.shelf.trash.Count() > 0) && k.cfg.Ledger.HasLeader()
}

// awaitActive waits for the next tick at which the trusted holder is active, and reports whether
// ctx is still alive.
func (k *TrustedHolder) awaitActive(ctx context.Context) bool {
	for sleep.Tick(ctx, tick) {
		if k.isActive() {
			return true
		}
	}
	return false
}

// observe follows the ledger. It must not block.
func (k *TrustedHolder) observe(c ledger.Change) {
	switch {
	case c.Reset:
		k.catalogues.Add(1)
		k.needsSweep.Store(true)
	case c.Roster: // membership notices if it concerns a trusted holder
	case len(c.Reassigned) > 0:
		if k.isNeeded() || k.shelf.Count() > 0 {
			for _, id := range c.Reassigned {
				k.reassigned.Store(id, true)
			}
		}
	case c.Erased:
		k.work.forget(c.Record.Version)
		k.noteErasure(c)
	case c.Renamed.Version != 0:
		k.noteRenaming(c.Renamed)
	default:
		k.notePublish(c.Record)
		k.trimSoon()
	}
}

func (k *TrustedHolder) notePublish(rec object.Record) {
	if k.isNeeded() && custody.IsExposed(rec, k.cfg.Ledger.Roster()) && !k.namesSuffice(rec.Holders) {
		k.lookSoon(rec.Version, justPublished)
	}
}

func (k *TrustedHolder) noteRenaming(rec object.Record) {
	_, isKeptHere := k.shelf.look(rec.Upload)
	if isKeptHere || k.isNeeded() && custody.IsExposed(rec, k.cfg.Ledger.Roster()) {
		k.lookSoon(rec.Version, changed)
	} else {
		k.work.forget(rec.Version)
	}
	k.auditIfDistrusted(rec)
}

// namesSuffice reports whether floor copies on these boxes would leave nothing to keep.
func (k *TrustedHolder) namesSuffice(boxes []roster.Box) bool {
	return len(custody.Counted(custody.TrustedAmong(boxes, k.cfg.Ledger.Roster()))) == custody.KeptSites
}

// hasLeftTheCatalogue reports whether the ledger has gone past a version, and has no record of it.
func (k *TrustedHolder) hasLeftTheCatalogue(rec object.Record) bool {
	position := k.cfg.Ledger.Position() // first, or a record that arrives between the two would look passed
	present, _ := k.cfg.Ledger.Lookup(rec.Version)
	// And again after, because a ledger that has been closed finds nothing, and is at zero.
	return present.Upload != rec.Upload && rec.Version <= min(position, k.cfg.Ledger.Position())
}

// Status is a Trusted holder's account of itself.
type Status struct {
	// Copies is how many kept copies the box has, and Trash how many files under released/.
	Copies, Trash int
	TrashBytes    int64
	// Unkept is how many versions lack copies on trusted boxes in two sites, and Bare how many of
	// those have none. Each trusted holder counts its own share of the catalogue, so the network's
	// figure is their sum.
	Unkept, Bare int
	// RoomBytes is how much more it could keep, of the CapacityBytes that floor and kept copies may
	// have.
	RoomBytes, CapacityBytes int64
	// Distrusted are the boxes that have claimed a floor copy, and could not show it to some
	// trusted holder.
	Distrusted []roster.Box
	// Rebuilt counts the floors that this box has made again, since its start.
	Rebuilt int64
}

// Status sends nothing.
func (k *TrustedHolder) Status() Status {
	if k.shelf == nil {
		return Status{}
	}
	s := Status{Rebuilt: k.rebuilt.Load(), Copies: k.shelf.Count(), Trash: k.shelf.trash.Count(), TrashBytes: k.shelf.budget.Trash()}
	s.Distrusted = slices.Sorted(maps.Keys(k.catches.all()))
	s.RoomBytes = max(0, k.room())
	s.CapacityBytes = k.self.DiskBytes - k.membership().demandRoom
	s.Unkept, s.Bare = k.work.count()
	return s
}
