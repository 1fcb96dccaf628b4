package follow

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A box asks for short batches so that few reads get a version that has been replaced. Each batch
// costs a signature check and two syncs, and most name nothing that is read before the next. So a
// box defers the pushes that it doesn't need yet, and takes several as one.
//
// A deferred run is like a message on its way: unverified, unsynced and shown to nobody. It waits
// no longer than the parent would have gathered it for a box with long batches, so no promise
// depends on its being taken sooner. A look-up of one of its names has it taken first.

const (
	// maxDeferredEntries keeps a look-up's search, and its wait, short.
	maxDeferredEntries = 128
	// quickWrite is the longest that the last run's sync may have taken, for the next run to be
	// deferred. A reader may have to wait for that one's.
	quickWrite = 5 * time.Millisecond
	// takeWait is how far into a sync a look-up waits, should the disk turn slow. It then goes by
	// what the box has.
	takeWait = 50 * time.Millisecond
)

// A deferredRun is pushes that have been joined, and the names that they publish or delete. It is never modified.
type deferredRun struct {
	run   chain.Run
	names []object.Name
	// taken is closed once the replica has taken the run, or refused it.
	taken chan struct{}
}

// A deferral is what a box defers, and what decides that.
type deferral struct {
	run atomic.Pointer[deferredRun]
	// wanted asks for what is deferred to be taken.
	wanted chan struct{}
	// stops counts the callers for whose sake nothing is deferred.
	stops atomic.Int32
	// isNeeded is nil at a box that defers nothing.
	isNeeded func(object.Name) bool
}

// DeferUnless lets an ordinary box defer pushes, but for those with a name for which it has work to do at once. Call it before Run.
func (f *Follower) DeferUnless(isNeeded func(object.Name) bool) {
	if !f.net.Self().Trusted {
		f.deferral.isNeeded = isNeeded
	}
}

// deferFor is how long pushes may now be deferred.
func (f *Follower) deferFor() time.Duration {
	if f.deferral.isNeeded == nil || f.deferral.stops.Load() > 0 || f.replica.WriteTime() > quickWrite {
		return 0
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.isBrisk || time.Since(f.followedAt) < childLife {
		return 0
	}
	return f.batchDelayLocked() - briskBatchTime
}

// noteFollowed ends deferring while another box waits here for entries, since only those that are verified are passed on.
func (f *Follower) noteFollowed() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.followedAt = time.Now()
	f.deferral.hurry()
}

// hurry has what is deferred taken. A caller that has just ruled deferring out misses no push,
// since takePushes calls deferFor again after storing one.
func (d *deferral) hurry() {
	if d.run.Load() != nil {
		nudge(d.wanted)
	}
}

// deferPush joins a push to what is deferred, and reports whether the box can do without it for now.
// It can't if the push does anything but publish, or has a feed that is ordered here, which readers are polling.
func (f *Follower) deferPush(body []byte) (canWait bool) {
	push, err := wire.Decode[chain.Run](body)
	if err != nil || len(push.Entries) == 0 {
		return false
	}
	next := deferredRun{run: push, taken: make(chan struct{})}
	if before := f.deferral.run.Load(); before != nil && follows(push, before.run) {
		next = *before
		next.run = join(before.run, push)
	} else {
		f.takeDeferred() // a push was lost, or this one is for a later poll
	}
	isOther := func(e chain.Entry) bool { return !chain.IsCompact(e.Command) }
	canWait = len(next.run.Entries) <= maxDeferredEntries && !slices.ContainsFunc(push.Entries, isOther) && f.deferFor() > 0
	if canWait {
		for draft := range catalog.Drafts(push.Entries) {
			next.names = append(next.names, draft.Name)
			series := draft.Series()
			canWait = canWait && !(series.Rewrites && f.wanted.has(series)) && !f.deferral.isNeeded(draft.Name)
		}
	}
	f.deferral.run.Store(&next)
	return canWait
}

func follows(second, first chain.Run) bool {
	return len(second.Entries) > 0 && second.Entries[0].Position == first.Head.Position+1
}

// join makes one run of two, of which the second follows the first.
func join(first, second chain.Run) chain.Run {
	return chain.Run{Entries: slices.Concat(first.Entries, second.Entries), Head: second.Head, Seal: second.Seal}
}

// takeDeferred extends the replica with what is deferred.
func (f *Follower) takeDeferred() {
	if deferred := f.deferral.run.Load(); deferred != nil {
		_ = f.replica.Extend(deferred.run) // the poll's answer shows what is still missing, and the pull of that shows why
		f.deferral.run.Store(nil)
		close(deferred.taken)
	}
}

// reachesPushed waits a moment for the pushes that came before an answer. If those are deferred, the answer's own run shares their sync.
func (f *Follower) reachesPushed(ctx context.Context, a *answer) bool {
	if deferred := f.deferral.run.Load(); deferred != nil && follows(a.Run.Run, deferred.run) {
		_ = f.replica.Extend(join(deferred.run, a.Run.Run)) // if that fails, each is tried by itself
	}
	defer f.StopDeferring()()
	return f.reaches(ctx, a.Pushed, graceTime)
}

// StopDeferring has what is deferred taken, and each push as it comes, until resume is called.
func (f *Follower) StopDeferring() (resume func()) {
	f.deferral.stops.Add(1)
	f.deferral.hurry()
	return func() { f.deferral.stops.Add(-1) }
}

// TakeName returns once the replica has whatever is deferred of a name. Like the two below, it is nearly free if nothing is.
func (f *Follower) TakeName(name object.Name) {
	if deferred := f.deferral.run.Load(); deferred != nil && slices.Contains(deferred.names, name) {
		f.awaitTaken(context.Background(), deferred)
	}
}

// TakePrefix is TakeName for all the names that begin with a prefix.
func (f *Follower) TakePrefix(prefix string) {
	isUnder := func(name object.Name) bool { return strings.HasPrefix(string(name), prefix) }
	if deferred := f.deferral.run.Load(); deferred != nil && slices.ContainsFunc(deferred.names, isUnder) {
		f.awaitTaken(context.Background(), deferred)
	}
}

// TakeUpTo is TakeName for an entry that the replica lacks.
func (f *Follower) TakeUpTo(ctx context.Context, position object.Version) {
	if deferred := f.deferral.run.Load(); deferred != nil && deferred.run.Head.Position >= position && f.replica.Position() < position {
		f.awaitTaken(ctx, deferred)
	}
}

func (f *Follower) awaitTaken(ctx context.Context, deferred *deferredRun) {
	if f.replica.Position() >= deferred.run.Head.Position { // as when the caller is a watcher, being told of that run
		return
	}
	f.deferral.hurry()
	ctx, cancel := context.WithTimeout(ctx, takeWait-f.replica.WriteTime())
	defer cancel()
	select {
	case <-deferred.taken:
	case <-ctx.Done():
	}
}
