package catalog

import (
	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// A trusted holder that has missed entries finds files with no record, and must tell what a rule
// erased, which belongs in the trash, from the rest. Rules erase up to a thousand versions a second,
// and every box stores every row. So from Format6 the catalogue lists the rest: those are written off.

// OpWriteOff is a trusted box's word that Uploads ended with no commit, and so with no entry.
const OpWriteOff Op = 26

// writeOffs has two rings of writeOffRingRows, and an index of both.
const writeOffs tables.Table = 'W'

const (
	erasedRing     = "e" // slot → writeOff, for what publishers erased
	discardedRing  = "d" // slot → writeOff, for failed uploads, and staged files that nothing claimed
	writeOffPrefix = "u" // upload → present

	// writeOffRingRows keeps each ring and its index to about 4 MB.
	writeOffRingRows = 1 << 16
	// MaxWriteOffs is how many uploads one OpWriteOff may name.
	MaxWriteOffs = 256
)

type writeOff struct {
	_       struct{} `cbor:",toarray"`
	Upload  object.UploadID
	Version object.Version
}

// WriteOffCounts are the Summary's part of the write-offs.
type WriteOffCounts struct {
	// Erased and Discarded count all the rows that each ring has had.
	Erased    uint64 `cbor:"1,keyasint,omitempty"`
	Discarded uint64 `cbor:"2,keyasint,omitempty"`
	// Horizon is the position above which every version that a publisher erased is listed.
	// It is zero before Format6.
	Horizon object.Version `cbor:"3,keyasint,omitempty"`
	// LastByRule is the position at which a rule last erased anything, since Format6 began.
	LastByRule object.Version `cbor:"4,keyasint,omitempty"`
}

// An Ending is what the catalogue knows of why an upload has no record.
type Ending uint8

const (
	// EndedUnknown may have been a publisher's erasure.
	EndedUnknown Ending = iota
	// WrittenOff was no rule's doing, so the bytes may be deleted.
	WrittenOff
	// EndedByNoPublisher was a rule's doing, or else a failure that nobody has reported.
	EndedByNoPublisher
	// EndedByRule is known only to a box that has applied the entry.
	EndedByRule
)

// Ending is that of a Change that is Erased.
func (c *Change) Ending() Ending {
	switch {
	case c.IsCauseUnknown:
		return EndedUnknown
	case c.ByRule:
		return EndedByRule
	}
	return WrittenOff
}

// gatherParts gives each large version among an entry's erasures the parts that went with it.
func gatherParts(changes []Change) {
	wholes := map[object.Version]*Change{} // by their parts
	for i := range changes {
		c := &changes[i]
		if !c.Erased {
			continue
		}
		for _, part := range c.Record.Manifest.Parts() {
			wholes[part.Version] = c
		}
		if whole := wholes[c.Record.Version]; whole != nil {
			whole.Parts = append(whole.Parts, c.Record)
			c.IsAmongParts = true
		}
	}
}

// EndingOf is for an upload that has no record, and never will. Its version, if it had one, was above a position.
func (c *Catalog) EndingOf(upload object.UploadID, above object.Version) (ending Ending) {
	c.store.View(func(v *tables.View) {
		horizon := mirrorOf(v).summary.WriteOffs.Horizon
		if v.Get(writeOffs, writeOffKey(upload)) != nil {
			ending = WrittenOff
		} else if horizon != 0 && above >= horizon {
			ending = EndedByNoPublisher
		}
	})
	return ending
}

func writeOffKey(upload object.UploadID) string { return writeOffPrefix + string(upload[:]) }

// writeOffErased ends an entry, given its changes. What made way, which an origin can give again, is
// left out: a full cache evicts at each fetch.
func (s *step) writeOffErased(op Op, changes []Change) {
	gatherParts(changes)
	for i := range changes {
		r := &changes[i].Record
		if changes[i].ByRule && s.Format >= Format6 {
			s.WriteOffs.LastByRule = s.Mark.Position
		}
		switch {
		case !changes[i].Erased || changes[i].ByRule || !isWorthWritingOff(r):
		case op == OpErase:
			forgotten := s.writeOff(erasedRing, &s.WriteOffs.Erased, writeOff{Upload: r.Upload, Version: r.Version})
			s.WriteOffs.Horizon = max(s.WriteOffs.Horizon, forgotten)
		case r.Origin == nil:
			s.writeOffDiscarded(r.Upload)
		}
	}
}

// writeOffRefused follows the refusal of a request. An upload that was adopted lives on all the same.
func (s *step) writeOffRefused(c *Command) {
	if (c.Op == OpPublish || c.Op == OpStage) && isWorthWritingOff(&c.Record) && !s.isAdopted(*c) {
		s.writeOffDiscarded(c.Record.Upload)
	}
}

// isWorthWritingOff is false of what no holder would put in the trash.
func isWorthWritingOff(r *object.Record) bool {
	return r.FileBytes() > 0 && r.Upload != object.UploadID{} && !r.Upload.IsEncoded()
}

func (s *step) writeOffDiscarded(upload object.UploadID) {
	if s.Format >= Format6 && s.Get(writeOffs, writeOffKey(upload)) == nil {
		s.writeOff(discardedRing, &s.WriteOffs.Discarded, writeOff{Upload: upload})
	}
}

// writeOff puts a row in a ring's next slot, and gives the version of the one that it has replaced.
func (s *step) writeOff(ring string, count *uint64, row writeOff) (forgotten object.Version) {
	if s.Format < Format6 {
		return 0
	}
	slot := ring + numberKey(*count%writeOffRingRows)
	*count++
	oldest, isFull := get[writeOff](&s.View, writeOffs, slot)
	if isFull {
		s.Delete(writeOffs, writeOffKey(oldest.Upload))
	}
	s.Put(writeOffs, slot, encodeRow(row))
	s.Put(writeOffs, writeOffKey(row.Upload), []byte(present))
	return oldest.Version
}
