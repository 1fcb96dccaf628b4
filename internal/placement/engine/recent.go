package engine

import (
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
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
	worth, isWanted := e.table.StillWants(piece, e.standsInForLead(rec.Name))
	e.cloneLocked(rec, 0, data, nil, worth, isWanted)
}

// standsInForLead reports whether no other box can be counted on for the site's copy of a name's start.
func (e *Engine) standsInForLead(name object.Name) bool {
	lead, ok := placement.Lead(e.Catalog.Roster().In(e.self.Site), name.LeadKey(0), nil)
	return !ok || lead.Box == e.self.Box || e.Net.Link(lead.Box).Suspect
}
