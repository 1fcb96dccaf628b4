package engine

import (
	"errors"
	"math"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/sys/buffer"
)

const (
	// maxEvictions for one chunk. Tiny copies are worth so much a byte that it rarely takes many.
	maxEvictions = 64
	// For every readsPerReminder reads, neighbours are told again of one copy. Copies last for days, and
	// news is lost when a box restarts, so without this their directories would only ever get worse.
	readsPerReminder = 8
	// A disk has room to spare while over one part in roomyOneIn of it is free.
	roomyOneIn = 4
)

// Offer applies the clone rule to a chunk that has just passed through. It implements fetch.Placement.
func (e *Engine) Offer(rec object.Record, chunk int, data buffer.Bytes, hashes object.ChunkHashes, uplink bool) {
	if e.Cache.InCopy(rec, chunk) {
		return
	}
	piece := rec.PieceOf(chunk)
	e.mu.Lock()
	defer e.mu.Unlock()
	worth, isWanted := e.table.Wants(piece, object.Only(chunk), uplink)
	if !e.cloneLocked(&rec, chunk, data, hashes, worth, isWanted) {
		e.rememberLocked(&rec, data)
	}
}

// isRewritten reports whether a version's name has had another. The record of a variant, a part or a release's file doesn't say.
func (e *Engine) isRewritten(rec *object.Record) bool {
	if rec.Previous != 0 {
		return true
	}
	newest, _ := e.Catalog.Before(rec.Name.Whole(), math.MaxUint64) // not Newest, which may wait for the ledger
	return newest.Previous != 0
}

// cloneLocked stores a chunk that the clone rule wants. One of a rewritten name is stored anyway if there is free room:
// a box that had served it, and kept no copy, could go back to an older version in a cut.
func (e *Engine) cloneLocked(rec *object.Record, chunk int, data buffer.Bytes, hashes object.ChunkHashes, worth placement.Worth, isWanted bool) (isKept bool) {
	piece := rec.PieceOf(chunk)
	if isWanted {
		isKept = e.putLocked(*rec, chunk, data, hashes, worth)
	} else if e.table.Knows(piece) && e.isRewritten(rec) {
		isKept = e.Cache.Put(*rec, chunk, data, hashes) == nil
	}
	if !isKept {
		e.table.Missed(piece, object.Only(chunk))
		return false
	}
	c := e.syncLocked(piece)
	switch first := c.Held == object.Only(chunk); {
	case first && c.Prefetched:
		e.decide(placement.Ahead, rec.Version, rec.Name, "the wait that it is likely to save is worth the bytes that it may waste")
	case first && piece.Index == 0 && c.ForSite:
		e.stats.Clones++
		e.decide(placement.Clone, rec.Version, rec.Name, "a read brought it from another site, and it is worth its room")
	case first && piece.Index == 0 && isWanted:
		e.stats.Clones++
		e.decide(placement.Clone, rec.Version, rec.Name, "a read brought it from a site-mate, and it is read here often enough for a second copy")
	case first && piece.Index == 0:
		e.stats.Clones++
		e.decide(placement.Clone, rec.Version, rec.Name, "a read brought it from a site-mate, and the box must not go back to an older version")
	}
	return true
}

// putLocked stores a chunk, pushing out poorer copies if need be.
func (e *Engine) putLocked(rec object.Record, chunk int, data buffer.Bytes, hashes object.ChunkHashes, worth placement.Worth) bool {
	for range maxEvictions {
		if err := e.Cache.Put(rec, chunk, data, hashes); !errors.Is(err, store.ErrBudgetFull) {
			return err == nil
		}
		poorest, ok := e.table.Outbid(worth)
		if !ok || poorest == rec.PieceOf(chunk) {
			return false
		}
		e.dissolveLocked(poorest, "it was the poorest copy on a full disk")
	}
	return false
}

// syncLocked brings the table and the neighbours up to date with the cache, which alone knows what is held.
func (e *Engine) syncLocked(piece object.Piece) placement.Copy {
	c := e.table.Hold(piece, e.Cache.Held(piece))
	if c.ForSite {
		e.Scent.Holds(piece, c.LeadKey, c.Held)
	}
	return c
}

// dissolveLocked drops a piece, and returns the room that this frees.
func (e *Engine) dissolveLocked(piece object.Piece, why string) int64 {
	room := e.Cache.Drop(piece)
	if room == 0 {
		e.table.Hold(piece, 0)
		return 0
	}
	e.syncLocked(piece)
	if piece.Index == 0 {
		e.stats.Dissolves++
		e.decide(placement.Dissolve, piece.Version, "", why)
	}
	return room
}

// makeWay frees room for a floor copy or the ledger, whatever the demand copies are worth.
func (e *Engine) makeWay(need int64) {
	e.mu.Lock()
	for lacking := need - e.Cache.Freed(); lacking > 0; {
		poorest, ok := e.table.Poorest()
		if !ok {
			break
		}
		lacking -= e.dissolveLocked(poorest, "a floor copy needed its room")
	}
	e.mu.Unlock()
	e.Cache.GiveBack(need)
}

// review has the table look over its entries, after so many reads. It reports whether the box has gone quiet.
func (e *Engine) review(reads int) (quiet bool) {
	speed, _ := e.fetcher.Uplink()
	rtt, _ := e.Net.RTT(e.self.Site)
	isRoomy := e.Budget.Free() > e.Budget.Usage().Limit/roomyOneIn
	var reminders []placement.Copy
	e.mu.Lock()
	e.table.IsRoomy = isRoomy
	e.table.Links = placement.Links{Site: rtt, UplinkBytesPerSecond: speed}
	for _, piece := range e.table.Review(e.now()) {
		e.dissolveLocked(piece, "nobody has read it for the idle time")
		e.table.Forget(piece)
	}
	for range (min(reads, maxChanges) + readsPerReminder - 1) / readsPerReminder {
		if c, ok := e.table.AnyCopy(); ok {
			reminders = append(reminders, c)
		}
	}
	e.quiet = e.quiet || reads == 0 && !(e.table.Pending() && e.mayGuess())
	if reads > 0 {
		e.Scent.Account(e.table.Account(), reads)
	}
	quiet = e.quiet
	e.mu.Unlock()

	for _, c := range reminders {
		isAhead := c.Piece.Version > e.Catalog.Position() // so the catalogue lacks it, but not for having erased it
		rec, ok := e.Catalog.Lookup(c.Piece.Version)
		e.mu.Lock()
		if !ok && !isAhead || e.Cache.OnFloor(rec) {
			e.dissolveLocked(c.Piece, "it is no longer needed")
		} else {
			e.syncLocked(c.Piece)
		}
		e.mu.Unlock()
	}
	return quiet
}

// Demote keeps, as a demand copy, the pieces of a departing floor copy that have been read here.
func (e *Engine) Demote(rec object.Record, read func(index int) ([]byte, error)) {
	hashes, ok := e.Cache.ChunkHashes(rec)
	for chunk := 0; ok && chunk < rec.Chunks(); chunk++ {
		piece := rec.PieceOf(chunk)
		lead := e.Scent.IsLead(rec.Name, piece.Index)
		e.mu.Lock()
		worth, wanted := e.table.Wants(piece, 0, lead)
		e.mu.Unlock()
		if !wanted {
			continue
		}
		data, err := read(chunk)
		e.mu.Lock()
		ok = err == nil && e.table.Knows(piece) && e.putLocked(rec, chunk, buffer.Bytes{Data: data}, hashes, worth)
		if ok {
			e.syncLocked(piece)
		}
		e.mu.Unlock()
	}
}
