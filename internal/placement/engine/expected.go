package engine

import (
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
)

const reasonExpected = "this site is expected to want it; see: tidewater expect"

// Lease gives a piece the worth of declared demand, so that it is kept when it comes, and stays while surveys renew that.
func (e *Engine) Lease(rec object.Record, piece int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	facts := func() placement.Facts { return e.facts(rec, piece) }
	e.table.Lease(object.Piece{Version: rec.Version, Index: piece}, facts, e.now())
	e.reconsiderLocked(&rec)
}

// LeaseAllCopies keeps what is on the disk until the first survey has ended.
func (e *Engine) LeaseAllCopies() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.table.LeaseAllCopies()
}

// EndSurvey ends the leases that the survey has not renewed.
func (e *Engine) EndSurvey() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.table.EndSurvey()
}

// BeforeGuesses runs a fetch of what is expected. No guess is begun meanwhile, unless it is about to be read.
func (e *Engine) BeforeGuesses(fetch func()) {
	e.expecting.Add(1)
	defer e.expecting.Add(-1)
	fetch()
}
