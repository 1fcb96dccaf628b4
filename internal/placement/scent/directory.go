package scent

import (
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
)

const (
	// keptHolders for each piece: the nearest, and a few to fall back on.
	keptHolders = 4
	// maxPieces bounds the directory at about 8 MB.
	maxPieces = 220_000
	// maxSites is how many a holder can tell apart. The directory starts again if it ever hears of more.
	maxSites = 1 << (16 - object.PieceChunks)
)

// A holder is a site's number, above the chunks that it has. It is zero for an unused place.
type holder uint16

func (h holder) site() int             { return int(h >> object.PieceChunks) }
func (h holder) held() object.ChunkSet { return object.ChunkSet(h & flagHeld) }

// A directory is which neighbouring sites hold the pieces that this box leads. It has no pointers for the collector to follow.
type directory struct {
	mu      sync.RWMutex
	pieces  map[uint64][keptHolders]holder // nearest first
	sites   []roster.Site
	rtts    []time.Duration
	numbers map[roster.Site]int
}

// note takes what one site now holds of some pieces.
func (d *directory) note(site roster.Site, rtt time.Duration, items []item) {
	d.mu.Lock()
	defer d.mu.Unlock()
	number, known := d.numbers[site]
	if !known {
		if d.numbers == nil || len(d.sites) == maxSites {
			d.pieces = map[uint64][keptHolders]holder{}
			d.sites = nil
			d.rtts = nil
			d.numbers = map[roster.Site]int{}
		}
		number = len(d.sites)
		d.sites = append(d.sites, site)
		d.rtts = append(d.rtts, 0)
		d.numbers[site] = number
	}
	d.rtts[number] = rtt
	for _, it := range items {
		if it.holds {
			d.noteLocked(it.piece.Key(), holder(number<<object.PieceChunks)|holder(it.held))
		}
	}
}

func (d *directory) noteLocked(key uint64, fresh holder) {
	old, known := d.pieces[key]
	var all [keptHolders + 1]holder
	n := 0
	for _, h := range old {
		if h != 0 && h.site() != fresh.site() {
			all[n] = h
			n++
		}
	}
	if fresh.held() != 0 {
		for ; n > 0 && d.rtts[all[n-1].site()] > d.rtts[fresh.site()]; n-- {
			all[n] = all[n-1]
		}
		all[n] = fresh
	}
	if all[0] == 0 {
		delete(d.pieces, key)
		return
	}
	if !known && len(d.pieces) >= maxPieces {
		for other := range d.pieces { // at random
			delete(d.pieces, other)
			break
		}
	}
	d.pieces[key] = [keptHolders]holder(all[:])
}

// Nearby lists the leads of the nearest sites that are said to have a demand copy of a chunk's piece.
func (s *Scent) Nearby(rec object.Record, chunk int) (boxes []roster.Box) {
	d := &s.directory
	piece := rec.PieceOf(chunk)
	members := s.roster()
	d.mu.RLock()
	defer d.mu.RUnlock()
	for _, h := range d.pieces[piece.Key()] {
		if !h.held().Has(chunk) {
			continue
		}
		if lead, ok := s.lead(placement.Contenders{Members: members.In(d.sites[h.site()])}, rec.Name.LeadKey(piece.Index)); ok {
			boxes = append(boxes, lead.Box)
		}
	}
	return boxes
}

// Nearest is the round trip to the nearest other site that is said to have some of a piece.
func (s *Scent) Nearest(p object.Piece) (time.Duration, bool) {
	d := &s.directory
	d.mu.RLock()
	defer d.mu.RUnlock()
	if holders, ok := d.pieces[p.Key()]; ok {
		return d.rtts[holders[0].site()], true
	}
	return 0, false
}

// Forget notes that a box turned out not to have a piece.
func (s *Scent) Forget(p object.Piece, box roster.Box) {
	m, _ := s.roster().Lookup(box)
	d := &s.directory
	d.mu.Lock()
	defer d.mu.Unlock()
	if number, ok := d.numbers[m.Site]; ok {
		d.noteLocked(p.Key(), holder(number<<object.PieceChunks))
	}
}
