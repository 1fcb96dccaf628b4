package custodytest

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

// A Log stands in for the ledger's voters: one list of changes, which each box follows through a view.
type Log struct {
	mu      sync.Mutex
	changes []ledger.Change // change i is at position i+1
	// forked is the first position that is its own, if it is a fork. It never changes.
	forked       object.Version
	isConfirmed  atomic.Bool
	keepsReserve atomic.Bool
	// elected is the position of its election, or zero.
	elected atomic.Uint64
	// These are what trusted holders see of its format, its buckets and its time.
	keeps, allowsUnkept atomic.Bool
	origin              atomic.Value
	skipped             atomic.Int64
	members             *roster.Roster
	refuse              func() (commit bool, err error)
	newest              map[object.Name]object.Version
	settings            sync.Map
	// writtenOff has, as its keys, the uploads that were reported to have failed.
	writtenOff       sync.Map
	forgetsWriteOffs atomic.Bool
	// leaderless is set while no name can be recorded, and announced has each box's unrecorded copies.
	leaderless bool
	announced  map[roster.Box][]object.CopysetID
	// custody has the entries that change who holds what, by position.
	custody map[object.Version]object.CustodyChange
	// custodyChanged is when the last of those was made.
	custodyChanged  time.Time
	crossedSilences int
	tables          *tables
	// smallestDisk sizes every copyset. It never changes.
	smallestDisk int64
}

// Refuse has hook decide the fate of each Commit: whether it happens, and what the publisher is told. nil ends that.
func (l *Log) Refuse(hook func() (commit bool, err error)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.refuse = hook
}

// KeepReserve has each commit tested against the room for a repair, as from format 5. Until then only publishers test it.
func (l *Log) KeepReserve() { l.keepsReserve.Store(true) }

// Edit changes the roster.
func (l *Log) Edit(edit func([]roster.Member) []roster.Member) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.members = roster.New(edit(slices.Clone(l.members.Members())))
	l.changes = append(l.changes, ledger.Change{Roster: true})
}

// Records lists the versions that were committed and not erased.
func (l *Log) Records() []object.Record {
	l.mu.Lock()
	defer l.mu.Unlock()
	var records []object.Record
	for _, c := range l.changes {
		if c.Erased {
			records = slices.DeleteFunc(records, func(r object.Record) bool { return r.Version == c.Record.Version })
		} else if c.Record.Version != 0 {
			records = append(records, c.Record)
		}
	}
	return records
}

// A view is one box's catalogue. It is a little behind the Log, or far behind after a start.
type view struct {
	net             *peertest.Box
	log             *Log
	network         *Network
	watchers        []func(ledger.Change)
	applying        sync.Mutex
	isBeingReplaced atomic.Bool
	isOutOfRoom     atomic.Bool

	mu sync.Mutex
	*tables
	heardAt uint64 // the ledger's time when it last caught up
	// heardOf has the unrecorded copies that other boxes have spoken of.
	heardOf map[object.CopysetID][]roster.Box
}

func ledgerTime() uint64 { return uint64(time.Now().Unix()) }

// advance applies changes up to a position.
func (v *view) advance(to object.Version) {
	v.applying.Lock()
	defer v.applying.Unlock()
	v.log.mu.Lock()
	changes := v.log.changes
	now := ledgerTime()
	v.log.mu.Unlock()
	for v.Position() < min(to, object.Version(len(changes))) {
		v.log.mu.Lock()
		v.mu.Lock()
		applied := v.applyNextLocked(v.log)
		v.mu.Unlock()
		v.log.mu.Unlock()
		for _, c := range applied {
			for _, watch := range v.watchers {
				watch(c)
			}
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if int(v.position) == len(changes) {
		v.heardAt = now
	}
}

const everything = ^object.Version(0)

func (v *view) Roster() *roster.Roster {
	v.log.mu.Lock()
	defer v.log.mu.Unlock()
	return v.log.members
}

func (v *view) Position() object.Version {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.position
}

func (v *view) Lookup(version object.Version) (object.Record, bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.lookup(version)
}

func (v *view) Scan(after object.Version, limit int) (records []object.Record) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for at := after + 1; at <= v.position && len(records) < limit; at++ {
		if rec, ok := v.lookup(at); ok {
			records = append(records, rec)
		}
	}
	return records
}

func (v *view) Await(ctx context.Context, version object.Version) error {
	for v.Position() < version {
		if !sleep.For(ctx, followInterval) {
			return ctx.Err()
		}
	}
	return nil
}

func (v *view) CatchUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpDelay+followInterval)
	defer cancel()
	v.log.mu.Lock()
	committed := object.Version(len(v.log.changes))
	v.log.mu.Unlock()
	return v.Await(ctx, committed)
}

func (v *view) Watch(watch func(ledger.Change)) { v.watchers = append(v.watchers, watch) }

func (v *view) Age(object.Record) time.Duration { return 0 }

func (v *view) AwaitFresh(context.Context) bool { return true }

func (v *view) Ticket(lifetime time.Duration) ledger.Ticket {
	here := v.Here()
	return ledger.Ticket{Since: here.Position, HistoryID: here.HistoryID, Until: ledgerTime() + uint64(lifetime.Seconds())}
}

func (v *view) Commit(_ context.Context, draft object.Record, c object.Condition, t ledger.Ticket) (object.Record, error) {
	v.log.mu.Lock()
	refuse := v.log.refuse
	v.log.mu.Unlock()
	commit := true
	err := error(nil)
	if refuse != nil {
		commit, err = refuse()
	}
	v.log.mu.Lock()
	defer v.log.mu.Unlock()
	earlier := slices.IndexFunc(v.log.changes, func(c ledger.Change) bool { return c.Record.Version != 0 && c.Record.Upload == draft.Upload })
	switch {
	case ledgerTime() > t.Until:
		return object.Record{}, object.Refuse(object.NotNow, "the ticket has ended")
	case earlier >= 0:
		return v.log.changes[earlier].Record, err
	case !c.Holds(object.Record{}):
		return object.Record{}, cmp.Or(err, object.Refuse(object.ConditionFailed, "every name is new here"))
	case commit && v.log.keepsReserve.Load() && (catalog.Summary{Format: catalog.Format5, Bytes: v.log.catalogLocked().bytes}).TakesRoomForRepair(draft, v.log.members):
		return object.Record{}, object.ErrRoomForRepair(draft.Size)
	case commit:
		draft.PublishedUnixMs = time.Now().UnixMilli()
		draft.Version = object.Version(len(v.log.changes) + 1)
		draft.Previous = v.log.newest[draft.Name]
		v.log.newest[draft.Name] = draft.Version
		v.log.changes = append(v.log.changes, ledger.Change{Record: draft})
		draft, _ = v.log.presentLocked(draft.Version)
	}
	return draft, err
}

func (v *view) Delete(context.Context, object.Name, object.Condition) (object.Record, error) {
	return object.Record{}, object.Refuse(object.NotNow, "a deletion has no bytes, so custody's tests need none")
}

func (v *view) Erase(_ context.Context, _ object.Name, version object.Version) (object.Record, error) {
	v.log.mu.Lock()
	defer v.log.mu.Unlock()
	v.log.changes = append(v.log.changes, ledger.Change{Record: v.log.changes[version-1].Record, Erased: true})
	return object.Record{}, nil
}

func (v *view) Usage(string) (usedBytes, quotaBytes int64) { return 0, 0 }

func (v *view) Newest(name object.Name) (object.Record, bool) {
	v.log.mu.Lock()
	defer v.log.mu.Unlock()
	return v.log.presentLocked(v.log.newest[name])
}
