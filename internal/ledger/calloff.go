package ledger

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/ledger/voting"
	"harborline.example/tidewater/internal/sys/sleep"
)

// A write that this box has given up on may still be on its way to the leader, in a connection that has stalled, and be overtaken by
// its client's next. So the box calls it off, and proposes nothing that it could undo until that has been committed. Whichever of
// the write and its call-off is first in the log stands, and either is before the next write.

// callOffsAtOnce keeps them well within a batch of proposals.
const callOffsAtOnce = 256

// A callOff is one that has yet to be committed. done is closed once it has been, and all before it.
type callOff struct {
	command catalog.Command
	done    chan struct{}
}

// callOffs is a queue of them. No more writes are proposed while it has any, so it is bounded by those that were under way together.
type callOffs struct {
	added replica.Signal

	mu    sync.Mutex
	queue []callOff // oldest first
}

func (q *callOffs) add(c catalog.Command) {
	defer q.added.Raise()
	q.mu.Lock()
	defer q.mu.Unlock()
	q.queue = append(q.queue, callOff{command: c, done: make(chan struct{})})
}

func (q *callOffs) oldest() []callOff {
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.Clone(q.queue[:min(len(q.queue), callOffsAtOnce)])
}

func (q *callOffs) finishOldest(count int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, c := range q.queue[:count] {
		close(c.done)
	}
	q.queue = slices.Delete(q.queue, 0, count)
}

// lastDone is the newest one's done, or nil if there is none.
func (q *callOffs) lastDone() <-chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.queue) == 0 {
		return nil
	}
	return q.queue[len(q.queue)-1].done
}

// proposeInOrder is propose, after every write that this box has given up on, and behind its client's fence.
func (w *Writer) proposeInOrder(ctx context.Context, c catalog.Command) (voting.Receipt, error) {
	if !needsOrder(c) {
		c, err := w.withCaller(ctx, c)
		if err != nil {
			return voting.Receipt{}, err
		}
		return w.propose(ctx, c)
	}
	end, err := w.orders.awaitTurn(ctx, c)
	defer end()
	if err != nil {
		return voting.Receipt{}, err
	}
	defer w.tellSender(c)
	return w.proposeFenced(ctx, c)
}

// callOffOf gives an entry that has a request's identity, and no effect. An ordinary box may not publish, so it announces itself again.
func (w *Writer) callOffOf(request catalog.Command) catalog.Command {
	if w.config.Self.Trusted {
		return request.CalledOff()
	}
	return catalog.Command{Op: catalog.OpAnnounce, ID: request.ID, Until: request.Until, Member: w.self()}
}

// needsOrder reports whether a command could undo a client's later one. A staged version changes no name, a fetch has a condition,
// an abort changes nothing, and an announcement is what a voter needs to get its seat back.
func needsOrder(c catalog.Command) bool {
	isStaging := c.Op == catalog.OpStage || c.Op == catalog.OpOpenStaging || c.Op == catalog.OpAmend
	return !isStaging && !c.IsFetch() && !isAbort(c.Condition) && c.Op != catalog.OpAnnounce
}

// awaitCallOffs waits for those that there are now, as long as a write would for a leader.
func (w *Writer) awaitCallOffs(ctx context.Context) error {
	done := w.callOffs.lastDone()
	if done == nil {
		return nil
	}
	w.follower.Hurry()
	patience := w.freshness.newPatience(leaderlessTime)
	for !patience.hasRunOut() {
		select {
		case <-done:
			return nil
		case <-time.After(retryEvery):
		case <-ctx.Done():
			return errTimedOut
		}
	}
	return errNoLeader
}

// commitCallOffs empties the queue whenever there is a leader. It doesn't wait for a next write, which may go to another box.
func (w *Writer) commitCallOffs(ctx context.Context) {
	hasAny := func() bool { return w.callOffs.lastDone() != nil }
	for w.callOffs.added.Until(ctx, hasAny) == nil && w.replica.Moved.Until(ctx, w.freshness.HasLeader) == nil {
		batch := w.callOffs.oldest()
		var proposals errgroup.Group
		for _, c := range batch {
			proposals.Go(func() error { return w.commitCallOff(ctx, c.command) })
		}
		if proposals.Wait() == nil {
			w.callOffs.finishOldest(len(batch))
		} else if !sleep.For(ctx, retryEvery) {
			return
		}
	}
}

// commitCallOff proposes nothing if the write has had its entry, or can't have one: its ticket has
// ended, or a recovery has taken the ticks back so far that the leader admits neither.
func (w *Writer) commitCallOff(ctx context.Context, c catalog.Command) error {
	_, settled := w.catalog.Result(c.Until, c.Request())
	tick := w.catalog.Summary().Tick
	if settled || c.Until < tick || c.Until > tick+ticksAheadFor(w.config.Self) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, writeTime)
	defer cancel()
	_, err := w.propose(ctx, c)
	return err
}
