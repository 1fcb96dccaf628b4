package fetch

import (
	"slices"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/fetch/machine"
	"harborline.example/tidewater/internal/roster"
)

// A standing order may still be bringing a version when its first reader comes. To the machine, the box that is sending it
// is then one more source, a machine.Feeder. So it is timed, probed, hedged and given up like any other.

// withFeeder adds a version's Feeder, if it has one, to its holders. A site-mate that holds all of it comes first, unless this box does.
func (f *Fetcher) withFeeder(holders []machine.Source, rec *object.Record) []machine.Source {
	feeder := f.Orders.Feeder(rec)
	if feeder == "" {
		return holders
	}
	if feeder == f.self.Box {
		return slices.Insert(holders, 0, machine.Source{Box: feeder, Site: f.self.Site, Role: machine.Feeder})
	}
	return f.describe(holders, []roster.Box{feeder}, machine.Feeder)
}

// askFeeder carries out the machine's request of a Feeder. The chunk may be here already, and one that is not will be brought by Ordered.
func (f *Fetcher) askFeeder(ask machine.Ask) {
	rec, _ := f.Catalog.Lookup(ask.Version)
	hashes, data := f.Orders.Chunk(&rec, ask.Chunk)
	if ask.Chunk == machine.ChunkHashes {
		data = hashes
	}
	switch {
	case data != nil:
		f.Ordered(ask.To.Box, ask.Version, ask.Chunk, data, hashes)
	case ask.To.Mate:
		ask.To.Role = machine.Lead
		b := f.newBatch()
		b.asks.add(ask)
		b.send()
	case f.Orders.Feeder(&rec) == "":
		f.step(ask.Version, (*machine.Step).Unfed)
	}
}

// Ordered gives a chunk that an order has brought to whoever is waiting for it.
func (f *Fetcher) Ordered(from roster.Box, v object.Version, chunk int, data []byte, hashes object.ChunkHashes) {
	sender, _ := f.Catalog.Roster().Lookup(from)
	source := machine.Source{Box: from, Mate: sender.Site == f.self.Site}
	b := f.newBatch()
	b.on(v, func() {
		c := machine.Chunk{From: from, Chunk: chunk, Data: data}
		if f.stripeOf(v).transfers[v] != nil { // otherwise nobody is waiting
			c.Hash = object.Sum(data)
		}
		b.begin().Fed(source, c, hashes)
	})
	b.send()
}

// FetchUnsent gets a version that an order has failed to bring. It doesn't wait.
func (f *Fetcher) FetchUnsent(rec object.Record) {
	b := f.newBatch()
	b.on(rec.Version, func() { b.begin().Unfed() })
	for piece := range rec.Pieces() {
		b.prefetch(&machine.Want{Record: rec, Priority: machine.Soon}, piece, wholePiece, func(object.ChunkSet) {})
	}
	b.send()
}
