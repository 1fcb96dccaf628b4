package model

import (
	"slices"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
)

// namesAfter lists the catalogue.
func (n *network) namesAfter(after object.Name, limit int) []object.Name {
	at, _ := slices.BinarySearch(n.names, after+"\x00")
	return n.names[at:min(at+limit, len(n.names))]
}

// readName does what the engine does with the name of an object that a client has begun.
func (b *box) readName(name object.Name) {
	if b.table.IsWorthListing() {
		b.list(name)
	}
	if b.NoSteps {
		return
	}
	b.justRead = append(b.justRead, name)
	if len(b.justRead) == 1 {
		b.after(placement.BurstTime, b.guess)
	}
}

func (b *box) list(read object.Name) {
	for _, name := range b.listing.Read(read) {
		if f := b.facts(b.newest[name], 0); f.Lead {
			b.table.List(f, b.now)
		}
	}
}

func (b *box) guess() {
	for _, guess := range b.steps.Read(b.justRead, b.now) {
		rec, ok := b.newest[guess.Name]
		if !ok {
			continue
		}
		lead := b.lead(b.site, rec, 0)
		if f := lead.facts(rec, 0); f.Lead {
			lead.table.Guessed(f, placement.NextName, object.ChunksIn(int64(f.Bytes)), float64(guess.Strength), b.now)
			b.after(b.site.rtt[b.site.index]/2, lead.fill)
		}
	}
	b.justRead = nil
}
