package custodytest

import (
	"cmp"
	"context"
	"maps"
	"reflect"
	"slices"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// tables stand in for a catalogue's. The Log has one, and so has each view.
type tables struct {
	position object.Version
	records  map[object.Version]object.Record
	copysets map[object.CopysetID]object.Copyset
	contents map[object.CopysetID][]object.FloorFile
	silent   map[roster.Box]bool
	bytes    int64
	lastID   object.CopysetID
}

func newTables() *tables {
	return &tables{
		records:  map[object.Version]object.Record{},
		copysets: map[object.CopysetID]object.Copyset{},
		contents: map[object.CopysetID][]object.FloorFile{},
		silent:   map[roster.Box]bool{},
	}
}

func (t *tables) lookup(v object.Version) (object.Record, bool) {
	rec, found := t.records[v]
	rec.Holders = t.copysets[rec.Copyset].Names()
	return rec, found
}

// catalogLocked gives the voters' own tables.
func (l *Log) catalogLocked() *tables {
	if l.tables == nil {
		l.tables = newTables()
	}
	for int(l.tables.position) < len(l.changes) {
		l.tables.applyNextLocked(l)
	}
	return l.tables
}

// applyNextLocked applies one more of a log's entries, and says what changed. The log is locked.
func (t *tables) applyNextLocked(l *Log) []ledger.Change {
	c := l.changes[t.position]
	t.position++
	change, isCustody := l.custody[t.position]
	switch {
	case isCustody:
		return t.changeCustody(change)
	case c.Erased:
		c.Record, _ = t.lookup(c.Record.Version)
		t.leave(c.Record)
	case c.Record.Version != 0:
		t.enter(c.Record, t.openCopyset(c.Record, l.smallestDisk))
		c.Record, _ = t.lookup(c.Record.Version)
	}
	return []ledger.Change{c}
}

func (t *tables) openCopyset(rec object.Record, diskBytes int64) object.Copyset {
	for id := t.lastID; id > 0; id-- {
		set := t.copysets[id]
		isOnSameBoxes := slices.Equal(slices.Sorted(slices.Values(set.Names())), slices.Sorted(slices.Values(rec.Holders)))
		if isOnSameBoxes && !set.Pinned && set.HasRoom(rec.Size, diskBytes) {
			return set
		}
	}
	return t.newCopyset(object.Copyset{Home: rec.Holders, Holders: rec.Holders, ChangedAt: t.position})
}

func (t *tables) newCopyset(like object.Copyset) object.Copyset {
	t.lastID++
	like.ID = t.lastID
	like.Versions = 0
	like.Bytes = 0
	return like
}

func (t *tables) enter(rec object.Record, set object.Copyset) {
	rec.Copyset = set.ID
	set.Versions++
	set.Bytes += rec.Size
	t.bytes += rec.Size
	t.records[rec.Version] = rec
	t.copysets[set.ID] = set
	t.contents[set.ID] = append(t.contents[set.ID], object.FloorFile{Version: rec.Version, Upload: rec.Upload, Size: rec.Size})
}

func (t *tables) leave(rec object.Record) {
	set, found := t.copysets[rec.Copyset]
	if !found {
		return
	}
	set.Versions--
	set.Bytes -= rec.Size
	t.bytes -= rec.Size
	delete(t.records, rec.Version)
	t.copysets[set.ID] = set
	t.contents[set.ID] = slices.DeleteFunc(t.contents[set.ID], func(f object.FloorFile) bool { return f.Version == rec.Version })
}

func (t *tables) changeCustody(change object.CustodyChange) (changes []ledger.Change) {
	for _, box := range change.Silent {
		t.silent[box] = true
	}
	for _, box := range change.Returned {
		delete(t.silent, box)
	}
	for _, a := range change.Assignments {
		set, found := t.copysets[a.Copyset]
		rec := t.records[a.Only]
		switch {
		case !found || set.ChangedAt != a.Seen:
		case a.Only == 0:
			t.copysets[set.ID] = set.After(a, t.position)
			changes = append(changes, ledger.Change{Reassigned: []object.CopysetID{set.ID}})
		case rec.Copyset == set.ID:
			set.Pinned = true
			t.leave(rec)
			t.enter(rec, t.newCopyset(set.After(a, t.position)))
			rec, _ = t.lookup(a.Only)
			changes = append(changes, ledger.Change{Renamed: rec})
		}
	}
	for _, id := range change.Dropped {
		if t.copysets[id].Versions == 0 {
			delete(t.copysets, id)
		}
	}
	return changes
}

// CustodyEntries counts the entries that have changed who holds what.
func (l *Log) CustodyEntries() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.custody)
}

// CrossedSilences counts those of them that only repeat the silences of the entry before, and came too soon to have known of it.
func (l *Log) CrossedSilences() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.crossedSilences
}

// ChangeCustody records a change, as a trusted box may.
func (l *Log) ChangeCustody(change object.CustodyChange) {
	l.mu.Lock()
	defer l.mu.Unlock()
	const crossingTime = 100 * time.Millisecond // less than a steward rests between two entries of its own
	repeat := object.CustodyChange{Silent: l.custody[object.Version(len(l.changes))].Silent}
	if time.Since(l.custodyChanged) < crossingTime && reflect.DeepEqual(change, repeat) {
		l.crossedSilences++
	}
	l.custodyChanged = time.Now()
	l.changes = append(l.changes, ledger.Change{})
	l.custody[object.Version(len(l.changes))] = change
}

func (v *view) ChangeCustody(ctx context.Context, change object.CustodyChange) error {
	if !v.HasLeader() {
		return object.Refuse(object.NotNow, "there is no leader")
	}
	v.log.ChangeCustody(change)
	return v.CatchUp(ctx)
}

func (v *view) HasCopysets() bool { return true }

func (v *view) Copyset(id object.CopysetID) (object.Copyset, bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	set, found := v.copysets[id]
	return set, found
}

func (v *view) Copysets() []object.Copyset {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.SortedFunc(maps.Values(v.copysets), func(a, b object.Copyset) int { return cmp.Compare(a.ID, b.ID) })
}

// CopysetOn finds none, so that each publish names its boxes.
func (v *view) CopysetOn([]roster.Box) object.CopysetID { return 0 }

func (v *view) Contents(id object.CopysetID) []object.FloorFile {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.Clone(v.contents[id])
}

func (v *view) SilentBoxes() []roster.Box {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.Sorted(maps.Keys(v.silent))
}

// Copyset is the one that a version is in now.
func (l *Log) Copyset(rec object.Record) object.Copyset {
	l.mu.Lock()
	defer l.mu.Unlock()
	present, _ := l.presentLocked(rec.Version)
	return l.tables.copysets[present.Copyset]
}
