package engine

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

// restPerPiece follows a search for erased copies, for each piece that is held. It is about twenty
// times what that takes.
const restPerPiece = 100 * time.Microsecond

// MayHaveMissedErasures hears that versions may have gone untold, as with a snapshot. It doesn't block.
func (e *Engine) MayHaveMissedErasures() { signal(e.missedErasures) }

// dropErased drops the copies that have no record, at the start and whenever an erasure may have
// been missed. Anyone who has the disk could read them otherwise.
func (e *Engine) dropErased(ctx context.Context) {
	for {
		e.Cache.ForgetRecent()
		pieces := e.Cache.Pieces(0)
		for _, piece := range pieces {
			if ctx.Err() == nil && e.hasLeftTheCatalogue(piece.Version) {
				e.mu.Lock()
				e.eraseLocked(piece)
				e.mu.Unlock()
			}
		}
		sleep.For(ctx, time.Duration(len(pieces))*restPerPiece)
		select {
		case <-e.missedErasures:
		case <-ctx.Done():
			return
		}
	}
}

func (e *Engine) hasLeftTheCatalogue(v object.Version) bool {
	position := e.Catalog.Position() // first, or a record that arrives between the two would look passed
	_, found := e.Catalog.Lookup(v)
	// And again after, because a ledger that has been closed finds nothing, and is at zero.
	return !found && v <= min(position, e.Catalog.Position())
}

func (e *Engine) eraseLocked(piece object.Piece) {
	e.dissolveLocked(piece, "its version was erased")
	e.table.Forget(piece)
}
