package ledger

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/consult"
	"harborline.example/tidewater/internal/ledger/follow"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/object"
)

// awaitGrace is how long Await leaves an entry to arrive by itself before it asks around: more than the longest round trip.
const awaitGrace = 100 * time.Millisecond

// Freshness says how far behind the voters this box may be, and waits for it to catch up.
type Freshness struct {
	config   *Config
	catalog  *catalog.Catalog
	replica  *replica.Replica
	follower *follow.Follower
	view     *View
	excerpts *consult.Service
}

// Fresh reports whether this box had everything that was committed a few seconds ago. It
// returns at once, except just after a start, a pause or a snapshot, when it waits briefly to find out.
// It is false while a fork's alarm stands, or this box's catalogue differs from the voters', since the other may have newer versions.
// Nor is it true until the catalogue has overtaken the excerpts that the box has answered from.
func (f *Freshness) Fresh(ctx context.Context) bool {
	return f.replica.Lease.Fresh(ctx) && !f.replica.Differs() && f.catalog.Alarm() == "" && !f.excerpts.IsAhead()
}

// AwaitFresh is Fresh for a write, which is worth holding through an election, or for the moment after a heal.
func (f *Freshness) AwaitFresh(ctx context.Context) bool {
	if f.replica.Lease.Within(replica.LeaseTime) {
		return true
	}
	ctx, cancel := f.withPatience(ctx)
	defer cancel()
	f.follower.Hurry()
	return f.replica.Moved.Until(ctx, func() bool { return f.replica.Lease.Within(replica.LeaseTime) }) == nil
}

// Changed returns a channel that is closed when the position next moves, or freshness is next confirmed. Take it before
// looking at either. Unlike Await it asks no other box for anything, and all who wait share one channel.
func (f *Freshness) Changed() <-chan struct{} { return f.replica.Moved.Next() }

// LastPeerAhead is when another box last showed that it was fresh, or ahead of this one. Behind a cut, that stops.
func (f *Freshness) LastPeerAhead() time.Time { return f.follower.LastPeerAhead() }

// Rejoined is when this box first heard from such a box again, after a cut.
func (f *Freshness) Rejoined() time.Time { return f.follower.Rejoined() }

// Awake is how long this box has been running, since its start or its last pause.
func (f *Freshness) Awake() time.Duration { return f.replica.Lease.Awake() }

// Advertised is the furthest position that this box knows of, and may hope to fetch. It is zero in a cut.
func (f *Freshness) Advertised() object.Version {
	if standing := f.follower.Standing(); standing.InTouch {
		return max(standing.Lacks, f.replica.Syncing())
	}
	return f.replica.Syncing()
}

// Confirm returns once this box has everything that was committed before the call, or as soon as enough holds. That takes
// a round trip along the tree and one among the voters, which all callers share. With no leader in reach it ends only with ctx.
func (f *Freshness) Confirm(ctx context.Context, enough func() bool) error {
	defer f.follower.StopDeferring()()
	if err := f.follower.Confirm(ctx, enough); err != nil {
		return err
	}
	if f.replica.Differs() {
		return errUnagreed
	}
	return f.view.checkAlarm()
}

// Expedite has entries come as soon as they are committed, and not in batches, until done is called.
func (f *Freshness) Expedite() (done func()) { return f.follower.Expedite() }

// Await returns once Position has reached a version. It never waits for a batch.
func (f *Freshness) Await(ctx context.Context, v object.Version) error {
	f.follower.TakeUpTo(ctx, v)
	if f.view.Position() >= v {
		return nil
	}
	defer f.Expedite()()
	defer time.AfterFunc(awaitGrace, f.follower.Hurry).Stop()
	return f.replica.Await(ctx, v)
}
