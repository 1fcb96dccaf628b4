package replica

import (
	"context"
	"errors"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/durable"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// A box whose sync has taken lateAfter says that its disk is sick. It answers as any box that is behind, since its lease
	// is not renewed meanwhile. Time in which the box could not run doesn't count. After hungAfter it answers only what a trusted box vouches for.
	lateAfter = 2 * time.Second
	hungAfter = 20 * time.Second
	// tendEvery is how often a box looks whether its disk has hung, or has recovered.
	tendEvery = time.Second
	// hungLooks is how many of those a read of the catalogue may last. They are counted, so that a pause of the process is not taken for one.
	hungLooks = 4
	// missLife is how long a miss stands that can't be tried again here. A box that is in touch meets the same error sooner.
	missLife = 10 * time.Second
)

var (
	errLate      = errors.New("the disk has taken over 2 s to sync the ledger's newest entries")
	errOnReserve = errors.New("the disk is full, but for the room that was set aside for erasures")
	errHung      = errors.New("the disk does not answer a read of the catalogue")
)

// A miss is a position that is known to be committed, and the error that kept it from the disk.
type miss struct {
	position object.Version
	err      error
	at       time.Time
	// run leads there, unless a snapshot did.
	run chain.Run
}

// Missed notes that the disk would not take what leads to a committed position. It returns err, which may be nil.
func (r *Replica) Missed(position object.Version, err error) error {
	if err != nil {
		r.missed.Store(&miss{position: position, err: err, at: time.Now()})
	}
	return err
}

func (r *Replica) openMiss() *miss {
	if m := r.missed.Load(); m != nil && r.Position() < m.position {
		return m
	}
	return nil
}

// Unrecorded is the disk's error, for as long as the replica lacks something that it heard, and could not record or is late in syncing.
// It also gives warning that the log is about to run out of room.
func (r *Replica) Unrecorded() error {
	err := r.diskError(lateAfter)
	if err == nil && r.log.IsOnReserve() {
		return errOnReserve
	}
	return err
}

// Unfit is Unrecorded, but nil for that warning, and for a sync that is only slow.
func (r *Replica) Unfit() error { return r.diskError(hungAfter) }

// OnlySyncHangs reports whether the replica is Unfit for no other reason than a write that has yet to end.
func (r *Replica) OnlySyncHangs() bool {
	return errors.Is(r.Unfit(), errLate) && r.openMiss() == nil && !r.IsHung()
}

func (r *Replica) diskError(syncTime time.Duration) error {
	if since := r.writingSince.Load(); since != nil && time.Since(*since) > syncTime && r.Listened(*since) > lateAfter {
		return errLate
	}
	if m := r.openMiss(); m != nil {
		return m.err
	}
	if r.IsHung() {
		return errHung
	}
	return nil
}

// Syncing is the position that the write under way leads to, or zero.
func (r *Replica) Syncing() object.Version { return object.Version(r.writingUpTo.Load()) }

// IsHung reports whether the catalogue waits for a disk that does not answer. Whoever reads it may wait as long.
func (r *Replica) IsHung() bool { return r.isHung.Load() }

func (r *Replica) watchReads(ctx context.Context) {
	for looks := 0; sleep.Tick(ctx, tendEvery); {
		looks++
		if r.Catalog.Store().HaveEarlierReadsEnded() {
			looks = 0
		}
		r.isHung.Store(looks >= hungLooks)
	}
}

// retryMissed ends a miss once the disk has recovered, with no help from another box.
func (r *Replica) retryMissed() {
	switch m := r.openMiss(); {
	case m == nil && r.log.IsOnReserve():
		r.log.Reserve()
	case m == nil:
	case len(m.run.Entries) > 0:
		_ = r.Extend(m.run) // a failure is a miss again
	case time.Since(m.at) > missLife && durable.Probe(r.dir) == nil:
		r.missed.CompareAndSwap(m, nil)
	}
}

// ReserveRoom is for a voter, which must be able to record the erasures that would free its disk.
func (r *Replica) ReserveRoom() { r.log.Reserve() }

// AnnounceErasure tells the watchers of an erasure that the leader vouches for, ahead of its entry, and reports whether it has.
// Unless the leader has written it off, it may have been a rule's.
func (r *Replica) AnnounceErasure(v object.Version, isWrittenOff bool) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	rec, isKept := r.Catalog.Lookup(v)
	if !isKept || !r.IsAgreed() {
		return false
	}
	r.announce(catalog.Change{Record: rec, Erased: true, ByRule: !isWrittenOff, IsCauseUnknown: !isWrittenOff})
	return true
}
