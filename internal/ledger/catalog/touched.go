package catalog

import (
	"sync/atomic"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// A touched says, for each object.NameSlot, when a name in it last gained or lost a version. So a
// trusted box can tell a late one which names have not, though an erasure leaves no row to scan.
// It is only in memory, and a new one begins with each start and each snapshot.
type touched struct {
	// since is the position after which it has every change.
	since object.Version
	// at is set before a change is visible, so it may be ahead of a view, and is never behind one.
	at [object.NameSlots]atomic.Uint64
}

// TrackChanges has the catalogue keep a touched from its next entry on. That takes 2 MB.
func (c *Catalog) TrackChanges() { c.tracksChanges.Store(true) }

// KnowsChangesAfter reports whether an excerpt could list the names that have changed since a position.
func (c *Catalog) KnowsChangesAfter(position object.Version) bool {
	return c.mirror().knownChanges().covers(position)
}

// knownChanges is nil while a switch has changed names whose rows it has yet to write.
func (m *mirror) knownChanges() *touched {
	if len(m.summary.Switches) > 0 {
		return nil
	}
	return m.touched
}

// touchedAfter gives the touched for the entries that follow a mirror, or nil if none is kept.
func (c *Catalog) touchedAfter(m *mirror) *touched {
	if m.touched == nil && c.tracksChanges.Load() {
		return &touched{since: m.summary.Mark.Position}
	}
	return m.touched
}

func (t *touched) covers(position object.Version) bool { return t != nil && t.since <= position }

// after gives the slots that have changed since a position, or nil if they are unknown or too many.
func (t *touched) after(position object.Version) object.SlotList {
	if !t.covers(position) {
		return nil
	}
	return object.ListSlots(func(slot int) bool { return t.at[slot].Load() > uint64(position) })
}

// Put is the Edit's. Every change of a row passes here, so no kind of entry can change a name unnoticed.
func (s *step) Put(table tables.Table, key string, value []byte) {
	if table == names {
		name, _ := splitNameKey(key)
		s.noteRowChange(name)
	}
	s.Edit.Put(table, key, value)
}

func (s *step) noteRowChange(name object.Name) {
	if s.touched != nil {
		s.touched.at[object.NameSlot(name)].Store(uint64(s.Mark.Position))
	}
	if s.folders.covers(name) {
		s.indexed = append(s.indexed, name)
	}
}

// Delete is the Edit's, by way of Put.
func (s *step) Delete(table tables.Table, key string) { s.Put(table, key, nil) }
