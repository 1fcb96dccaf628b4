package scent

import (
	"math"
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

const (
	// keptHolders for each piece: the nearest, and a few to fall back on.
	keptHolders = 4
	// maxTrailPieces bounds the trail at under 2 MB.
	maxTrailPieces = 56_000
	// indexBits is enough for any piece's index.
	indexBits = 11
)

// A holder takes four bytes and has no pointer, so the collector never reads a trail.
type holder struct {
	box   uint16 // in trail.boxes
	rttMs uint8
	held  object.ChunkSet // empty for an unused place
}

// A trail is who nearby holds each piece. It is only a hint:
// news is lost and reordered, and a box that is asked in vain is forgotten.
type trail struct {
	mu      sync.RWMutex
	pieces  map[uint64][keptHolders]holder // nearest first
	boxes   []roster.Box
	numbers map[roster.Box]uint16
}

func trailKey(p object.Piece) uint64 { return uint64(p.Version)<<indexBits | uint64(p.Index) }

// note takes what one box now holds of some pieces.
func (t *trail) note(box roster.Box, rtt time.Duration, items ...item) {
	t.mu.Lock()
	defer t.mu.Unlock()
	number, known := t.numbers[box]
	if !known {
		if t.numbers == nil || len(t.boxes) > math.MaxUint16 {
			t.pieces, t.boxes, t.numbers = map[uint64][keptHolders]holder{}, nil, map[roster.Box]uint16{}
		}
		number = uint16(len(t.boxes))
		t.boxes, t.numbers[box] = append(t.boxes, box), number
	}
	for _, it := range items {
		t.noteLocked(trailKey(it.piece), holder{number, uint8(min(rtt.Milliseconds(), math.MaxUint8)), it.held})
	}
}

func (t *trail) noteLocked(key uint64, fresh holder) {
	old, known := t.pieces[key]
	var all [keptHolders + 1]holder
	n := 0
	for _, h := range old {
		if h.held != 0 && h.box != fresh.box {
			all[n], n = h, n+1
		}
	}
	if fresh.held != 0 {
		for ; n > 0 && all[n-1].rttMs > fresh.rttMs; n-- {
			all[n] = all[n-1]
		}
		all[n] = fresh
	}
	if all[0].held == 0 {
		delete(t.pieces, key)
		return
	}
	if !known && len(t.pieces) >= maxTrailPieces {
		for other := range t.pieces { // at random
			delete(t.pieces, other)
			break
		}
	}
	t.pieces[key] = [keptHolders]holder(all[:])
}

// holders lists those that have a chunk, nearest first, and reports whether any has some of its piece.
func (t *trail) holders(rec object.Record, chunk int) (boxes []roster.Box, known bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	holders, known := t.pieces[trailKey(rec.PieceOf(chunk))]
	for _, h := range holders {
		if h.held.Has(chunk) {
			if boxes == nil {
				boxes = make([]roster.Box, 0, keptHolders)
			}
			boxes = append(boxes, t.boxes[h.box])
		}
	}
	return boxes, known
}

// Holders lists the nearest boxes in other sites that are said to have a demand copy of a chunk.
func (s *Scent) Holders(rec object.Record, chunk int) []roster.Box {
	boxes, known := s.led.holders(rec, chunk)
	if !known {
		boxes, _ = s.overheard.holders(rec, chunk)
	}
	return boxes
}

// SiteLacks reports whether this box would have heard if its site had a demand copy of a chunk, and hasn't.
func (s *Scent) SiteLacks(rec object.Record, chunk int) bool {
	boxes, _ := s.inSite.holders(rec, chunk)
	return s.closeKnit(s.catalog.Roster()) && len(boxes) == 0
}

// Forget notes that a box turned out not to have a piece.
func (s *Scent) Forget(p object.Piece, box roster.Box) {
	s.led.note(box, 0, item{piece: p})
	s.overheard.note(box, 0, item{piece: p})
}
