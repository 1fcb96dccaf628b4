package catalog

import (
	"encoding/binary"
	"slices"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// Records from before Format4 name their boxes. The entry that begins the format puts the first few in copysets, and sweeps
// do the rest, so no entry holds the ledger up for long. A copyset is sound from its first version on.

// HasCopysets reports whether every version with a file is in a copyset.
func (s Summary) HasCopysets() bool { return s.Format >= Format4 && s.Ungrouped == 0 }

func (s *step) beginCopysets() {
	if s.Records > 0 {
		s.Ungrouped = 1
		s.groupIntoCopysets()
	}
}

// groupIntoCopysets takes the next of those records, and reports whether there were any left.
// A record's three oldest names are the holders, and any others former ones.
func (s *step) groupIntoCopysets() bool {
	if s.Ungrouped == 0 {
		return false
	}
	var versions []object.Version
	s.Ascend(records, numberKey(s.Ungrouped), func(key string, _ []byte) bool {
		versions = append(versions, object.Version(binary.BigEndian.Uint64([]byte(key))))
		return len(versions) < sweepSteps
	})
	for _, v := range versions {
		r := s.recordRow(v)
		if r.HasFile() && r.Copyset == 0 {
			r.Holders = slices.DeleteFunc(r.Holders, func(box roster.Box) bool { return s.enrolmentOf(box).Removed })
			r.NamedAt = 0
			s.putRecordRow(s.joinCopyset(r))
		}
		s.Ungrouped = v + 1
	}
	s.forgetAllRecords() // links to them are cached under other names
	if len(versions) < sweepSteps {
		s.Ungrouped = 0
		s.changes = append(s.changes, Change{Reset: true})
	}
	return true
}
