package engine

import (
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/transport/budget"
)

// A change is a version that was published or erased.
type change struct {
	rec, previous object.Record
	erased        bool
}

func (e *Engine) tell(c change) {
	select {
	case e.changes <- &c:
	default:
		if c.erased {
			e.MayHaveMissedErasures()
		}
	}
}

// Published hears of a new version or a deletion, and of the version that it follows, if any. It
// doesn't block.
func (e *Engine) Published(rec, previous object.Record) { e.tell(change{rec: rec, previous: previous}) }

// Erased hears that a version is gone for good. It doesn't block.
func (e *Engine) Erased(rec object.Record) { e.tell(change{rec: rec, erased: true}) }

func (e *Engine) apply(c change) {
	var wanted []placement.Prefetch
	consider := func(p object.Piece) {
		// A new version may be read within moments, so it goes before a fill, and is paid for
		// after.
		if !e.mayGuess() || !e.Net.Budget().Allows(budget.Hint, budget.Cost{Messages: 1}) {
			return
		}
		if prefetch, ok := e.table.Prefetch(p); ok {
			wanted = append(wanted, prefetch)
		}
	}
	isOrdered := !c.erased && e.Orders.Covers(&c.rec)
	e.mu.Lock()
	now := e.now()
	inherited := false
	for piece := 0; c.erased && piece < c.rec.Pieces(); piece++ {
		e.eraseLocked(object.Piece{Version: c.rec.Version, Index: piece})
	}
	for piece := 0; !c.erased && piece < c.rec.Pieces(); piece++ {
		e.table.Reinstate(object.Piece{Version: c.rec.Version, Index: piece})
	}
	for piece := range c.previous.Pieces() {
		if old := (object.Piece{Version: c.previous.Version, Index: piece}); e.table.Supersede(old) && piece < c.rec.Pieces() {
			f := e.facts(c.rec, piece)
			e.table.Inherit(old, f, now)
			inherited = inherited || piece == 0
			consider(f.Piece)
		}
	}
	if !c.erased && !inherited && !isOrdered && c.rec.Size > 0 && e.table.Reads() > 0 && e.Scent.IsLead(c.rec.Name, 0) {
		if f := e.facts(c.rec, 0); f.Lead && e.table.EnterNewName(f, now) {
			consider(f.Piece)
		}
	}
	e.mu.Unlock()
	for _, p := range wanted {
		e.prefetch(c.rec, p, true)
	}
}
