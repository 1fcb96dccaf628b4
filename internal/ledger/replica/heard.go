package replica

import (
	"context"
	"slices"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
)

// A box passes entries on to other boxes while it syncs them, so the syncs of a tree's levels
// overlap. The entries are committed and signed, and so are true whatever becomes of this disk.
// Clients, watchers and acknowledgements still go by Position, which is synced.
//
// Only routine entries are passed on early. Any other might revoke the box that asks for it.

// maxAwaitedEntries is the longest run that is passed on early. A longer one is a catch-up or a
// batch, and isn't worth decoding twice.
const maxAwaitedEntries = 256

// A heardRun is the run that is being synced, and the position that it follows.
type heardRun struct {
	after object.Version
	run   chain.Run
}

// Heard is the last entry that the replica can pass on. It is at least Position.
func (r *Replica) Heard() object.Version {
	if h := r.heard.Load(); h != nil {
		return max(h.run.Head.Position, r.Position())
	}
	return r.Position()
}

// OnHeard sets the function that is shown entries which may be passed on before they are synced.
// It must not block.
func (r *Replica) OnHeard(hook func([]chain.Entry)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.onHeard = hook
}

// passOnLocked lets a run be passed on, until the result is called.
func (r *Replica) passOnLocked(run chain.Run) (end func()) {
	r.heard.Store(&heardRun{after: r.Position(), run: run})
	if r.onHeard != nil {
		r.onHeard(run.Entries)
	}
	r.heardMore.Raise()
	return func() { r.heard.Store(nil) }
}

// HeardSince is Since, but goes as far as Heard.
func (r *Replica) HeardSince(position object.Version, maxBytes int) (chain.Run, error) {
	h := r.heard.Load()
	synced, err := r.log.Since(position, maxBytes)
	end := max(position, synced.Head.Position)
	if err != nil || h == nil || end < h.after || end >= h.run.Head.Position {
		return synced, err
	}
	if len(synced.Entries) > 0 && synced.PlainBytes()+h.run.PlainBytes() > maxBytes {
		return synced, nil
	}
	run := h.run
	first := slices.IndexFunc(run.Entries, func(e chain.Entry) bool { return e.Position > end })
	run.Entries = slices.Concat(synced.Entries, run.Entries[first:])
	return run, nil
}

// UntilHeard is Moved.Until, but also tests done whenever Heard moves on.
func (r *Replica) UntilHeard(ctx context.Context, done func() bool) error {
	for {
		moved := r.Moved.Next()
		heard := r.heardMore.Next()
		if done() {
			return nil
		}
		select {
		case <-moved:
		case <-heard:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
