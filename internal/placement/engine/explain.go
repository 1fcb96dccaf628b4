package engine

import (
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
)

// keptDecisions is how far back an operator can ask why.
const keptDecisions = 1024

// A decisionLog is the latest decisions, in a ring.
type decisionLog struct {
	mu   sync.Mutex
	ring []placement.Decision
	next int
}

// Note adds a decision to the box's log. Services' decisions go there too.
func (e *Engine) Note(d placement.Decision) {
	e.log.mu.Lock()
	defer e.log.mu.Unlock()
	if len(e.log.ring) < keptDecisions {
		e.log.ring = append(e.log.ring, d)
		return
	}
	e.log.ring[e.log.next] = d
	e.log.next = (e.log.next + 1) % keptDecisions
}

// decide notes a decision. If the name isn't at hand, it is looked up only if someone asks.
func (e *Engine) decide(rule placement.Rule, v object.Version, name object.Name, reason string) {
	e.Note(placement.Decision{At: time.Now(), Rule: rule, Name: name, Version: v, Reason: reason})
}

// Decisions lists the latest decisions about a name, or about all if it is empty, oldest first.
func (e *Engine) Decisions(name object.Name) []placement.Decision {
	e.log.mu.Lock()
	all := slices.Concat(e.log.ring[e.log.next:], e.log.ring[:e.log.next])
	e.log.mu.Unlock()
	for i, d := range all {
		if d.Name == "" {
			rec, _ := e.Catalog.Lookup(d.Version)
			all[i].Name = rec.Name
		}
		all[i].Name = all[i].Name.Whole()
	}
	return slices.DeleteFunc(all, func(d placement.Decision) bool { return d.Name == "" || name != "" && d.Name != name })
}

// Explain gives the size of this box's demand copy of a version, and why it is still here.
func (e *Engine) Explain(rec object.Record) (bytes int64, reason string) {
	pieces := e.Cache.Pieces(rec.Version)
	for _, piece := range pieces {
		bytes += e.Cache.Held(piece).Bytes(rec.PieceSpan(piece.Index).Length)
	}
	if len(pieces) == 0 {
		return 0, ""
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.table.IsExpected(pieces[0]) {
		return bytes, reasonExpected
	}
	return bytes, e.table.Explain(pieces[0], e.now())
}
