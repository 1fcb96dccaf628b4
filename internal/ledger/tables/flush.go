package tables

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"harborline.example/tidewater/internal/ledger/tables/packs"
	"harborline.example/tidewater/internal/ledger/tables/segment"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// growth is how many times as large as all newer ones together a segment must be, to be left out of a merge.
// More would mean fewer segments to search, and more rewriting.
const growth = 3

// deletedRowBytes is about what a deletion frees, when it is merged with the row that it hides.
const deletedRowBytes = 64

// A Hash names a page.
type Hash = packs.Hash

// A Manifest names all the rows of a checkpoint.
type Manifest struct {
	Note []byte `cbor:"1,keyasint,omitempty"`
	// Segments has the lists of each, the oldest first.
	Segments [][]Hash `cbor:"2,keyasint,omitempty"`
}

// Hash names the checkpoint.
func (m Manifest) Hash() Hash { return sha256.Sum256(wire.Encode(m)) }

// A checkpoint is the rows as they were at a cut.
type checkpoint struct {
	note     []byte
	segments []*segment.Segment
}

func (c checkpoint) manifest() Manifest {
	m := Manifest{Note: c.note}
	for _, s := range c.segments {
		m.Segments = append(m.Segments, s.Lists)
	}
	return m
}

func (c checkpoint) pages() (pages []Hash) {
	for _, s := range c.segments {
		pages = s.AppendHashes(pages)
	}
	return pages
}

// Saved gives the checkpoint that is on the disk and then, if its pages are still kept, the one before.
func (s *Store) Saved() (manifests []Manifest) {
	for _, c := range *s.saved.Load() {
		manifests = append(manifests, c.manifest())
	}
	return manifests
}

// Unsaved counts the checkpoints that wait for a Flush.
func (s *Store) Unsaved() int { return len(s.shown.Load().cut) }

// Flush makes every checkpoint that has been cut durable, in order.
func (s *Store) Flush() error {
	s.diskMu.Lock()
	defer s.diskMu.Unlock()
	for range s.Unsaved() {
		err := s.mendAfter(s.saveNext())
		if err != nil { // the room may be what it lacks
			s.saved.Store(new((*s.saved.Load())[:1]))
		}
		s.freePages()
		if err != nil {
			return fmt.Errorf("flush %s: %w", s.path, err)
		}
	}
	return nil
}

func (s *Store) saveNext() error {
	shown := s.shown.Load()
	last := checkpoint{note: (*s.saved.Load())[0].note, segments: shown.segments}
	changes := shown.cut[0]
	segments, err := s.merge(last.segments, changes)
	if err != nil {
		return err
	}
	next := checkpoint{note: changes.note, segments: segments}
	if err := s.commit(next); err != nil {
		return err
	}
	s.saved.Store(&[]checkpoint{next, last})
	s.Update(func(e *Edit) {
		e.segments = segments
		e.cut = append([]*buffer(nil), e.cut[1:]...) // in a new array, which does not hold on to the saved buffer
	})
	return nil
}

// merge gives the segments that follow from some changes.
func (s *Store) merge(segments []*segment.Segment, changes *buffer) (kept []*segment.Segment, err error) {
	var merged *segment.Segment
	if changes.rewrite {
		merged, err = s.disk.Rewrite(segments, changes.Seek(nil))
	} else {
		kept = slices.Clip(segments[:s.leftOut(segments, changes)])
		merged, err = s.disk.Merge(kept, segments[len(kept):], changes.Seek(nil))
	}
	if err == nil && merged.Bytes() > 0 {
		kept = append(kept, merged)
	}
	return kept, err
}

// leftOut counts the oldest segments, which are not worth merging with some changes. Even a large one is worth it if
// deletions would free a good part of the pages that are rewritten. Until then, each search has to step over those rows.
func (s *Store) leftOut(segments []*segment.Segment, changes *buffer) int {
	bytes := int64(changes.Bytes())
	deletions := changes.deletions()
	for i, older := range slices.Backward(segments) {
		if older.Bytes() > growth*bytes && !s.disk.RewritesAtMost(growth*deletions*deletedRowBytes, segments[i:], changes.Seek(nil)) {
			return i + 1
		}
		bytes += older.Bytes()
		deletions += older.Deletions()
	}
	return 0
}

// freePages lets go of those that are neither in a saved checkpoint, nor expected.
func (s *Store) freePages() {
	s.awaitEarlierReaders()
	wanted := packs.Set{}
	maps.Copy(wanted, s.expected)
	for _, c := range *s.saved.Load() {
		for _, page := range c.pages() {
			wanted[page] = true
		}
	}
	s.disk.Packs.Retain(wanted)
}
