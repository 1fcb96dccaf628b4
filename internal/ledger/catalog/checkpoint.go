package catalog

import (
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// The entries alone decide where checkpoints are cut, so every box cuts the same ones, and has the same pages.
// A row that comes and goes between two cuts is never written, so they are as rare as these bounds allow.
const (
	// cutEntries bounds what a start replays, and cutEntryBytes the log that must be kept.
	cutEntries    = 100_000
	cutEntryBytes = 10 << 20
	// cutBytes bounds the changes in memory. It has room for what 1,000 expiring publishes a second keep alive, and for deleting as much.
	cutBytes = 40 << 20
	// A quiet ledger is cut every two minutes if leastCutBytes or a tenth of it have changed, and hourly in any case.
	cutTicks      = 12
	leastCutBytes = 1 << 20
	mostCutTicks  = 30 * cutTicks
	// recordBytes is about what a record's rows take.
	recordBytes = 250
)

// A Checkpoint says which catalogue a manifest is of. Its form is the same in every format.
type Checkpoint struct {
	Mark   chain.Mark `cbor:"1,keyasint"`
	Format Format     `cbor:"2,keyasint,omitempty"`
	Origin uint64     `cbor:"3,keyasint,omitempty"`
	// BeforeOrigins says that it has no Origin since it began before there were any. A box that replayed its founding may have one.
	BeforeOrigins bool `cbor:"4,keyasint,omitempty"`
}

// MayBeOf reports whether the checkpoint may be of the ledger that has an origin, which is zero if it is not known.
func (c Checkpoint) MayBeOf(origin uint64) bool {
	return origin == 0 || c.Origin == origin || c.BeforeOrigins
}

// CheckpointOf reads a manifest's note. It is zero if there is none.
func CheckpointOf(m tables.Manifest) Checkpoint {
	c, err := wire.DecodeOwn[Checkpoint](m.Note)
	if err != nil {
		return Checkpoint{}
	}
	return c
}

func (s *Summary) checkpoint() Checkpoint {
	return Checkpoint{Mark: s.Mark, Format: s.Format, Origin: s.Origin, BeforeOrigins: s.Format >= Format5 && s.Upgraded && s.Origin == 0}
}

// A cutter has what has happened since the last cut.
type cutter struct {
	last           Checkpoint
	tick           uint64
	entries, bytes int
	// hasBegun is set once the summary of the last cut has been deleted.
	hasBegun bool
}

func cutterAt(s *Summary) cutter { return cutter{last: s.checkpoint(), tick: s.Tick} }

// begin starts an edit. The first after a cut deletes that cut's summary, which it outdates.
// The deletion counts among the changes that make the next cut due, on every box and in every release.
func (c *cutter) begin(edit *tables.Edit) {
	if !c.hasBegun {
		c.hasBegun = true
		edit.Delete(summary, "")
	}
}

// follow cuts a checkpoint after an entry, if one is due. Boxes may have been migrated, restored or recovered at
// different positions, so at a new format, epoch or origin they all write their pages afresh.
func (c *cutter) follow(e chain.Entry, edit *tables.Edit, s *Summary) {
	c.entries++
	c.bytes += len(e.Command)
	afresh := s.Format != c.last.Format || s.Origin != c.last.Origin || object.Epoch(e.Position) != object.Epoch(c.last.Mark.Position)
	if afresh {
		c.cut(edit, s, edit.CutAfresh)
	} else if c.isDue(edit.Uncut(), s) {
		c.cut(edit, s, edit.Cut)
	}
}

func (c *cutter) isDue(changedBytes int, s *Summary) bool {
	ticks := s.Tick - c.tick
	isWorthIt := int64(changedBytes) >= min(leastCutBytes, s.Records*recordBytes/10)
	isFull := c.entries >= cutEntries || c.bytes >= cutEntryBytes || changedBytes >= cutBytes
	return isFull || ticks >= cutTicks && isWorthIt || ticks >= mostCutTicks
}

func (c *cutter) cut(edit *tables.Edit, s *Summary, cut func(note []byte)) {
	edit.Put(summary, "", encodeRow(*s))
	cut(encodeRow(s.checkpoint()))
	*c = cutterAt(s)
}

// Store has the catalogue's checkpoints and their pages. Its rows are this package's alone.
func (c *Catalog) Store() *tables.Store { return c.store }

// Flush makes the whole catalogue durable. That takes a cut which other boxes don't make, so it is for a catalogue that follows none.
func (c *Catalog) Flush() error {
	c.cutNow()
	return c.store.Flush()
}

func (c *Catalog) cutNow() {
	c.store.Update(func(edit *tables.Edit) { c.cutter.cut(edit, &mirrorOf(&edit.View).summary, edit.Cut) })
}

// Branch gives the catalogue of a verified checkpoint, whose pages are all in the Store. Entries may be applied to it before it is adopted.
func (c *Catalog) Branch(m tables.Manifest) (*Catalog, error) {
	store, err := c.store.Branch(m)
	if err != nil {
		return nil, err
	}
	branch := &Catalog{store: store, newest: newNewestCache()}
	branch.reload()
	return branch, nil
}

// Adopt replaces the catalogue with a branch of it, durably as far as the branch's checkpoint.
func (c *Catalog) Adopt(branch *Catalog) error {
	c.caching.Lock()
	defer c.caching.Unlock()
	return c.store.Adopt(branch.store, func(v *tables.View) {
		c.load(v, mirrorOf(v).summary)
		c.cutter = branch.cutter
	})
}
