package custodytest

import (
	"cmp"
	"slices"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// SetLeader says whether the voters have a leader, without which no name is recorded.
func (l *Log) SetLeader(has bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.leaderless = !has
}

// Names lists the holders that the voters name for a version now, in alphabetical order.
func (l *Log) Names(rec object.Record) []roster.Box {
	l.mu.Lock()
	defer l.mu.Unlock()
	present, _ := l.presentLocked(rec.Version)
	return slices.Sorted(slices.Values(present.Holders))
}

// Announcers lists the boxes that announce an unrecorded copy of a version, in alphabetical order.
func (l *Log) Announcers(rec object.Record) (boxes []roster.Box) {
	l.mu.Lock()
	defer l.mu.Unlock()
	present, _ := l.presentLocked(rec.Version)
	for box, copysets := range l.announced {
		if slices.Contains(copysets, cmp.Or(present.Copyset, rec.Copyset)) {
			boxes = append(boxes, box)
		}
	}
	slices.Sort(boxes)
	return boxes
}

func (l *Log) presentLocked(v object.Version) (object.Record, bool) {
	return l.catalogLocked().lookup(v)
}

func (v *view) FloorHolders(rec object.Record) []roster.Box {
	present, found := v.Lookup(rec.Version)
	if !found {
		present = rec
	}
	self := v.net.Self().Box
	set, _ := v.Copyset(present.Copyset)
	v.mu.Lock()
	heard := v.heardOf[present.Copyset]
	v.mu.Unlock()
	// As in the real ledger, only holders are told of every announcement.
	isUnknown := func(box roster.Box) bool {
		return box != self && !slices.Contains(set.Holders, self) && !slices.Contains(heard, box)
	}
	return slices.Concat(present.Holders, slices.DeleteFunc(v.log.Announcers(rec), isUnknown))
}

func (v *view) HearOfCopies(id object.CopysetID, boxes []roster.Box) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.heardOf == nil {
		v.heardOf = map[object.CopysetID][]roster.Box{}
	}
	v.heardOf[id] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(v.heardOf[id], boxes))))
}

func (v *view) Stewards() []roster.Box { return v.network.stewardsOf(v.log) }

func (v *view) HasLeader() bool {
	v.log.mu.Lock()
	leaderless := v.log.leaderless
	v.log.mu.Unlock()
	return !leaderless && v.net.Context().Err() == nil && v.network.hearsVoters(v.net.Self().Box)
}

func (v *view) AnnounceCopies(copysets []object.CopysetID) {
	v.log.mu.Lock()
	defer v.log.mu.Unlock()
	v.log.announced[v.net.Self().Box] = copysets
}

// FloorHolders lists the boxes to which this one would point a reader.
func (b *Box) FloorHolders(rec object.Record) []roster.Box { return b.view.FloorHolders(rec) }
