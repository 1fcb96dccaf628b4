package catalog

import (
	"cmp"
	"encoding/binary"
	"slices"

	"harborline.example/tidewater/internal/object"
)

// This file puts versions in copysets, and changes those as entries say. It chooses no box.

const (
	// floorBoxes is how many holders a copyset has.
	floorBoxes = 3
	// blockBytes is the unit in which a disk gives a file room.
	blockBytes = 4096
)

// joinCopyset puts a version in a copyset, and gives its record as its row has it. The record names that copyset, or else its boxes.
func (s *step) joinCopyset(r object.Record) object.Record {
	if s.Format < Format4 || !r.HasFile() {
		r.Copyset = 0
		return r
	}
	set, found := copysetAt(&s.View, r.Copyset)
	if !found && r.Copyset == 0 { // one that has just been dropped leaves no holders, and so is repaired
		holders := r.Holders[:min(len(r.Holders), floorBoxes)]
		set = object.Copyset{Home: holders, Holders: holders, Former: r.Holders[len(holders):]}
	}
	if !found || !s.hasRoom(set, r.Size) {
		set = s.openCopysetLike(set, r.Size)
	}
	return s.enterCopyset(r, set.ID)
}

func (s *step) hasRoom(set object.Copyset, bytes int64) bool {
	var smallest int64
	for _, box := range set.Holders {
		holder := s.enrolmentOf(box)
		if !holder.Removed && holder.Member.DiskBytes > 0 {
			smallest = min(cmp.Or(smallest, holder.Member.DiskBytes), holder.Member.DiskBytes)
		}
	}
	return set.HasRoom(bytes, smallest)
}

// openCopysetLike finds or makes a copyset on the same boxes that has room for a version.
func (s *step) openCopysetLike(like object.Copyset, bytes int64) object.Copyset {
	key := openKey(like.Holders, like.Former)
	set, found := copysetAt(&s.View, idOf(s.Get(openCopysets, key)))
	if !found || !s.hasRoom(set, bytes) {
		set = s.newCopysetLike(like)
		s.Put(openCopysets, key, []byte(idKey(set.ID)))
	}
	return set
}

func (s *step) newCopysetLike(set object.Copyset) object.Copyset {
	set.ID = idOf(s.Get(openCopysets, "")) + 1
	set.ChangedAt = s.Mark.Position
	set.Versions = 0
	set.Bytes = 0
	s.Put(openCopysets, "", []byte(idKey(set.ID)))
	s.Put(copysets, idKey(set.ID), encodeCopyset(set))
	return set
}

func (s *step) closeCopyset(set object.Copyset) {
	key := openKey(set.Holders, set.Former)
	if idOf(s.Get(openCopysets, key)) == set.ID {
		s.Delete(openCopysets, key)
	}
}

func (s *step) enterCopyset(r object.Record, id object.CopysetID) object.Record {
	r.Copyset = id
	r.Holders = nil
	s.Put(contents, idKey(id)+numberKey(r.Version), binary.AppendVarint(slices.Clone(r.Upload[:]), r.Size))
	s.countInCopyset(r, +1)
	return r
}

// leaveCopyset undoes joinCopyset, and gives the record with its holders.
func (s *step) leaveCopyset(r object.Record) object.Record {
	if r.Copyset != 0 {
		s.Delete(contents, idKey(r.Copyset)+numberKey(r.Version))
		s.countInCopyset(r, -1)
	}
	return withHolders(&s.View, r)
}

func (s *step) countInCopyset(r object.Record, sign int64) {
	rest := copysetRow(s.Get(copysets, idKey(r.Copyset)))
	versions := int64(rest.number()) + sign
	bytes := int64(rest.number()) + sign*((r.Size+blockBytes-1)/blockBytes*blockBytes)
	row := make([]byte, 0, 2*binary.MaxVarintLen64+len(rest))
	row = binary.AppendUvarint(binary.AppendUvarint(row, uint64(versions)), uint64(bytes))
	s.Put(copysets, idKey(r.Copyset), append(row, rest...))
}

// changeCustody carries out an OpChangeCustody.
func (s *step) changeCustody(change *object.CustodyChange) Result {
	if s.Format < Format4 || change == nil {
		return Result{Refused: object.Malformed}
	}
	for _, box := range change.Silent {
		s.Put(silentBoxes, string(box), []byte(present))
	}
	for _, box := range change.Returned {
		s.Delete(silentBoxes, string(box))
	}
	var reassigned []object.CopysetID
	for _, a := range change.Assignments {
		if s.assign(a) {
			reassigned = append(reassigned, a.Copyset)
		}
	}
	if len(reassigned) > 0 {
		s.forgetAllRecords()
		s.changes = append(s.changes, Change{Reassigned: reassigned})
	}
	for _, id := range change.Dropped {
		set, found := copysetAt(&s.View, id)
		if found && set.Versions == 0 {
			s.closeCopyset(set)
			s.Delete(copysets, idKey(id))
		}
	}
	return Result{}
}

// assign reports whether it has changed a whole copyset. Moves are frequent, so a version that has moved is told of by itself instead.
func (s *step) assign(a object.Assignment) bool {
	before, found := copysetAt(&s.View, a.Copyset)
	if !found || before.ChangedAt != a.Seen {
		return false
	}
	set := before.After(a, s.Mark.Position)
	if a.Only != 0 {
		r := s.recordRow(a.Only)
		if r.Copyset != set.ID {
			return false
		}
		set.Pinned = true
		if set.Versions > 1 {
			r = s.enterCopyset(s.leaveCopyset(r), s.newCopysetLike(set).ID)
			s.putRecordRow(r)
			s.noteRenamed(r)
			return false
		}
	}
	s.closeCopyset(before)
	s.Put(copysets, idKey(set.ID), encodeCopyset(set))
	if set.Pinned && set.Versions == 1 {
		s.noteRenamed(s.recordRow(s.firstVersionIn(set.ID)))
		return false
	}
	return true
}

func (s *step) firstVersionIn(id object.CopysetID) (v object.Version) {
	s.Ascend(contents, idKey(id), func(key string, _ []byte) bool {
		v = object.Version(binary.BigEndian.Uint64([]byte(key[idKeyBytes:])))
		return false
	})
	return v
}

func (s *step) noteRenamed(r object.Record) {
	s.newest.forget(r.Name)
	s.versions.forget(r.Version)
	s.changes = append(s.changes, Change{Renamed: withHolders(&s.View, r)})
}

func (s *step) forgetAllRecords() {
	s.newest.clear()
	s.versions.clear()
}

func (s *step) recordRow(v object.Version) object.Record {
	r, _ := get[object.Record](&s.View, records, numberKey(v))
	return r
}

func (s *step) putRecordRow(r object.Record) { s.Put(records, numberKey(r.Version), encodeRow(r)) }
