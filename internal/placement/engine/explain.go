package engine

import (
	"fmt"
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
func (p *Placer) Note(d placement.Decision) {
	p.log.mu.Lock()
	defer p.log.mu.Unlock()
	if len(p.log.ring) < keptDecisions {
		p.log.ring = append(p.log.ring, d)
		return
	}
	p.log.ring[p.log.next] = d
	p.log.next = (p.log.next + 1) % keptDecisions
}

func (p *Placer) decide(rule placement.Rule, rec object.Record, reason string) {
	p.Note(placement.Decision{At: time.Now(), Rule: rule, Name: rec.Name, Version: rec.Version, Reason: reason})
}

// Decisions lists the latest decisions about a name, or about all if it is empty, oldest first.
func (p *Placer) Decisions(name object.Name) []placement.Decision {
	p.log.mu.Lock()
	all := slices.Concat(p.log.ring[p.log.next:], p.log.ring[:p.log.next])
	p.log.mu.Unlock()
	return slices.DeleteFunc(all, func(d placement.Decision) bool { return name != "" && d.Name != name })
}

// Explain gives the size of this box's demand copy of a version, and why it is still here.
func (p *Placer) Explain(v object.Version) (bytes int64, reason string) {
	pieces := p.Cache.Pieces(v)
	p.mu.Lock()
	defer p.mu.Unlock()
	var first *entry
	for _, piece := range pieces {
		_, held := p.Cache.Holding(piece)
		bytes += held
		if e := p.entries[piece]; e != nil && (first == nil || piece.Index < first.piece.Index) {
			first = e
		}
	}
	switch now := p.now(); {
	case first == nil:
		return bytes, ""
	case first.pull != nil:
		return bytes, "fetched ahead, because " + first.pull.Reason()
	default:
		return bytes, fmt.Sprintf("%.1f recent reads here, the last %s ago, each spared %d ms",
			first.demand.Starts.At(now, p.Scales), (now - first.demand.LastRead).Round(time.Second), first.trip.Delay.Milliseconds())
	}
}
