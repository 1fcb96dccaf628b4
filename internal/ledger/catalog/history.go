package catalog

import (
	"encoding/binary"
	"math"
	"slices"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// A position alone doesn't say whose history it is in: a forced recovery gives positions up, and two recoveries, or voters that
// are put back from a backup, give them twice. So the log is divided into history spans, in each of which one leader wrote it.
// As with Raft's terms, two histories that have the same history span at a position are the same up to there. Unlike a term,
// a history span's ID comes from the hash of the history, and the leader puts a random number in that, so none is ever used twice.

// A Place is a position in one history.
type Place struct {
	Position object.Version `cbor:"1,keyasint,omitempty"`
	// HistorySpan is zero if it was not recorded, as before data format 3.
	HistoryID uint64 `cbor:"2,keyasint,omitempty"`
}

// A HistorySpan is a stretch of the log that lasts until the next begins.
type HistorySpan struct {
	ID   uint64         `cbor:"1,keyasint"`
	From object.Version `cbor:"2,keyasint"`
	// LastTick is the ledger's when it ended.
	LastTick uint64 `cbor:"3,keyasint,omitempty"`
}

// A Gap is the positions that a forced recovery gave up.
type Gap struct {
	// After is the last position that was kept, and Before the first of the new epoch.
	After  object.Version `cbor:"1,keyasint"`
	Before object.Version `cbor:"2,keyasint"`
	// Tick is the ledger's then. An earlier build left it zero.
	Tick uint64 `cbor:"3,keyasint,omitempty"`
}

// A Relation is how a Place stands to the catalogue's history.
type Relation uint8

const (
	Ahead   Relation = iota // the catalogue hasn't got that far, and can't tell
	Ours                    // the catalogue has applied that very entry
	Foreign                 // it has passed the position by another way
)

// recordHistory notes what the entry at hand begins. previous is the mark before it.
func (s *step) recordHistory(previous chain.Mark, op Op) {
	isRecovery := op == OpFound && previous.Position > 0
	if isRecovery {
		s.Gaps = append(slices.Clip(s.Gaps), Gap{After: previous.Position, Before: s.Mark.Position, Tick: s.Tick})
		s.RecoveredUnixMs = math.MaxInt64 // until dateRecovery
	}
	// Raft's own first entry of a term comes before the leader's, and must not pass for the last leader's.
	if op != OpFound && op != OpLead && s.Mark.Term == previous.Term {
		return
	}
	if s.HistorySpan.ID != 0 {
		s.HistorySpan.LastTick = s.Tick
		s.Put(historySpans, numberKey(previous.Position), encodeRow(s.HistorySpan))
	}
	s.HistorySpan = HistorySpan{ID: binary.BigEndian.Uint64(s.Mark.Hash[:]), From: s.Mark.Position}
	if s.Format >= Format4 {
		s.HistorySpanTick = s.Tick
	}
}

// dateRecovery takes the earliest date that any leader has given since the last recovery, so a clock that was fast then does harm only until it is mended.
// The recovery's own history span has only the entries that it salvaged, whose dates are from before it.
func (s *step) dateRecovery(unixMs int64) {
	if s.RecoveredUnixMs != 0 && unixMs != 0 && s.HistorySpan.From > s.Gaps[len(s.Gaps)-1].Before {
		s.RecoveredUnixMs = min(s.RecoveredUnixMs, unixMs)
	}
}

// Here is the place that the summary is of.
func (s Summary) Here() Place { return Place{Position: s.Mark.Position, HistoryID: s.HistorySpan.ID} }

// GivenUp reports whether a forced recovery gave a position up.
func (c *Catalog) GivenUp(position object.Version) bool {
	return c.mirror().summary.hasGivenUp(position)
}

func (s *Summary) hasGivenUp(position object.Version) bool {
	return slices.ContainsFunc(s.Gaps, func(g Gap) bool { return g.After < position && position < g.Before })
}

// RecoveredSince reports whether there has been a forced recovery since a position.
func (c *Catalog) RecoveredSince(position object.Version) bool {
	return c.mirror().summary.recoveredSince(position)
}

func (s *Summary) recoveredSince(position object.Version) bool {
	return slices.ContainsFunc(s.Gaps, func(g Gap) bool { return position < g.Before })
}

// Interrupted reports whether the history span that has a position ended no later than a tick. Histories part only
// where a history span ends: at a recovery, or at what looked like any election, if the voters had been put back from a backup.
func (c *Catalog) Interrupted(since object.Version, until uint64) (interrupted bool) {
	c.store.View(func(v *tables.View) {
		interrupted = since < mirrorOf(v).summary.HistorySpan.From && historyAt(v, since).LastTick <= until
	})
	return interrupted
}

// PlaceOf is the place of a position that the catalogue has reached.
func (c *Catalog) PlaceOf(position object.Version) (p Place) {
	c.store.View(func(v *tables.View) { p = Place{Position: position, HistoryID: historyAt(v, position).ID} })
	return p
}

func historyAt(v *tables.View, position object.Version) HistorySpan {
	t := mirrorOf(v).summary.HistorySpan
	if position < t.From {
		v.Ascend(historySpans, numberKey(position), func(_ string, value []byte) bool {
			t = decode[HistorySpan](value)
			return false
		})
	}
	if position < t.From {
		return HistorySpan{}
	}
	return t
}

// pastHistorySpans are all those before one, in order, and the last position of each.
type pastHistorySpans struct {
	before       uint64
	historySpans []HistorySpan
	lasts        []object.Version
}

// HistoryOf is the history span of a position that the catalogue has reached, or the zero one. It is cheap enough for every read.
func (c *Catalog) HistoryOf(position object.Version) HistorySpan {
	current := c.mirror().summary.HistorySpan
	if position >= current.From {
		return current
	}
	past := c.past.Load()
	if past == nil || past.before != current.ID {
		past = c.loadPast()
	}
	i, _ := slices.BinarySearch(past.lasts, position)
	if i == len(past.lasts) || position < past.historySpans[i].From {
		return HistorySpan{}
	}
	return past.historySpans[i]
}

func (c *Catalog) loadPast() *pastHistorySpans {
	past := new(pastHistorySpans)
	c.store.View(func(v *tables.View) {
		past.before = mirrorOf(v).summary.HistorySpan.ID
		v.Ascend(historySpans, "", func(key string, value []byte) bool {
			past.historySpans = append(past.historySpans, decode[HistorySpan](value))
			past.lasts = append(past.lasts, object.Version(binary.BigEndian.Uint64([]byte(key))))
			return true
		})
		c.remember(v, func() { c.past.Store(past) })
	})
	return past
}

// Relate says whether a place is in the catalogue's history.
func (c *Catalog) Relate(p Place) (r Relation) {
	c.store.View(func(v *tables.View) { r = relate(v, p) })
	return r
}

func relate(v *tables.View, p Place) Relation {
	s := &mirrorOf(v).summary
	position := s.Mark.Position
	if p.Position > position || position == 0 {
		return Ahead
	}
	own := historyAt(v, p.Position).ID
	same := own == p.HistoryID
	if own == 0 || p.HistoryID == 0 { // the epoch is all that there is to go by
		same = object.Epoch(p.Position) == object.Epoch(position)
	}
	if same && !s.hasGivenUp(p.Position) {
		return Ours
	}
	return Foreign
}
