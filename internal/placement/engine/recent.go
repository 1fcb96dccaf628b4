package engine

import (
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/buffer"
)

// A small object that is given no demand copy stays in the cache's memory for a while. It is then not fetched again,
// so whatever would have fetched it applies the clone rule to those bytes. The disk so has the same copies as without them.

// rememberLocked has memory keep a chunk that the disk won't, if it is all of its version.
func (e *Engine) rememberLocked(rec *object.Record, data buffer.Bytes) {
	// The table has forgotten a version that was erased while its bytes were on their way.
	if rec.Chunks() == 1 && e.table.Knows(rec.PieceOf(0)) {
		e.Cache.Remember(*rec, data.Data)
	}
}

// reconsiderLocked applies the clone rule to a version that only memory has.
func (e *Engine) reconsiderLocked(rec *object.Record) {
	piece := rec.PieceOf(0)
	if rec.Chunks() != 1 || e.table.Holds(piece) {
		return
	}
	data := e.Cache.Recall(*rec)
	defer data.Release()
	if data.Data == nil || e.Cache.OnFloor(*rec) {
		return
	}
	worth, ok := e.table.StillWants(piece)
	if !ok || !e.putLocked(*rec, 0, data, nil, worth) {
		e.table.Missed(piece, object.Only(0))
		return
	}
	e.noteCloneLocked(rec, 0)
}
