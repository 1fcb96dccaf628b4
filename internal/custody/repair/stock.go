package repair

import (
	"context"
	"slices"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

// refreshInterval is how often a box reads the rows of its copysets again, for their sizes, and to forget those that have emptied.
const refreshInterval = 10 * time.Second

// observe follows the ledger. It must not block.
func (rp *Repairer) observe(c ledger.Change) {
	switch {
	case c.Reset:
		rp.catalogues.Add(1)
		wake(rp.stockWake)
		wake(rp.planWake)
	case c.Roster:
		wake(rp.planWake)
	case len(c.Reassigned) > 0:
		for _, id := range c.Reassigned {
			rp.reviewSoon(id)
		}
	case c.Renamed.Version != 0:
		rp.observeRecord(c.Renamed, true)
	case c.Record.Version == 0 || c.Record.Deleted || c.Record.IsLarge(): // there are no bytes to keep
	case c.Erased:
		rp.observeErasure(c.Record)
	default:
		rp.observeRecord(c.Record, false)
	}
}

// observeRecord does next to nothing for a publish that has left its copy here, in a copyset that the box holds.
func (rp *Repairer) observeRecord(rec object.Record, hasNewNames bool) {
	if len(rec.Holders) < custody.FloorBoxes || hasNewNames {
		wake(rp.planWake)
	}
	isNamed := slices.Contains(rec.Holders, rp.self.Box)
	hasPart := isNamed || rp.hasFile(rec.Upload)
	if !hasPart && !hasNewNames {
		return
	}
	if !hasNewNames && rec.Name.Bucket() == object.LostFound {
		rp.noteAdoption(rec)
	}
	isAsNamed := isNamed && !hasNewNames && rp.cfg.Floor.Has(rec)
	rp.mu.Lock()
	delete(rp.unbound, rec.Upload)
	h := rp.holdings[rec.Copyset]
	isAtRest := isAsNamed && h != nil && rp.isHolderOf(h.set)
	rp.mu.Unlock()
	if !isAtRest && (hasPart || h != nil) {
		rp.searchSoon(rec.Copyset)
	}
}

// reviewSoon has a copyset looked at, if the box turns out to have a part in it.
func (rp *Repairer) reviewSoon(id object.CopysetID) { rp.queueReview(id, false) }

// searchSoon has it looked at in any case, since some of its files may be here.
func (rp *Repairer) searchSoon(id object.CopysetID) { rp.queueReview(id, true) }

func (rp *Repairer) queueReview(id object.CopysetID, mayHaveFiles bool) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	rp.toReview[id] = rp.toReview[id] || mayHaveFiles || rp.holdings[id] != nil
	wake(rp.stockWake)
}

// HasTakenStock reports whether the box knows which of its copies it lacks. Until then its Status may be too good.
func (rp *Repairer) HasTakenStock() bool { return rp.stockTaken.Load() == rp.catalogues.Load() }

// keepStock keeps the holdings in step with the catalogue. It asks no other box, so no silent one holds it up.
func (rp *Repairer) keepStock(ctx context.Context) {
	refreshed := time.Now()
	for more := true; more; more = sleep.OrWake(ctx, refreshInterval, rp.stockWake) {
		catalogue := rp.catalogues.Load()
		if rp.stockTaken.Load() != catalogue {
			rp.takeStock()
			rp.stockTaken.Store(catalogue)
		}
		if time.Since(refreshed) >= refreshInterval {
			refreshed = time.Now()
			rp.refreshHoldings()
		}
		rp.isReviewing.Store(true)
		rp.mu.Lock()
		queued := rp.toReview
		rp.toReview = map[object.CopysetID]bool{}
		rp.mu.Unlock()
		for id, mayHaveFiles := range queued {
			set := rp.copyset(id)
			if mayHaveFiles || rp.isNamedIn(set) {
				rp.review(set, rp.contents(id))
			}
		}
		rp.isReviewing.Store(false)
	}
}

// takeStock goes over a whole new catalogue, as at a start. A file that none of the box's copysets accounts for is left unbound.
func (rp *Repairer) takeStock() {
	for _, id := range rp.heldCopysets() {
		rp.reviewSoon(id)
	}
	accounted := make(map[object.UploadID]struct{}, rp.cfg.Floor.Count())
	for _, set := range append(rp.cfg.Ledger.Copysets(), rp.copyset(0)) {
		if !rp.isNamedIn(set) {
			continue
		}
		files := rp.contents(set.ID)
		for _, f := range files {
			accounted[f.Upload] = struct{}{}
		}
		rp.review(set, files)
	}
	for label := range rp.cfg.Floor.All() {
		_, isAccounted := accounted[label.Upload]
		if !isAccounted {
			rp.noteUnbound(label, 0)
		}
	}
	wake(rp.resolveWake)
}

// review compares a copyset with the floor, and has a pass made if they differ.
func (rp *Repairer) review(set object.Copyset, files []object.FloorFile) {
	isHolder := rp.isHolderOf(set)
	lacks := 0
	hasFiles := false
	for _, f := range files {
		if rp.cfg.Floor.Has(brief(f)) {
			hasFiles = true
			continue
		}
		rp.cfg.Floor.Weigh(brief(f))
		hasFiles = hasFiles || rp.hasFile(f.Upload)
		if isHolder {
			lacks++
			rp.losses.note(brief(f))
		}
	}
	rp.mu.Lock()
	defer rp.mu.Unlock()
	h := rp.holdLocked(set)
	h.lacks = lacks
	rp.noteStrayLocked(h, hasFiles)
	switch {
	case !hasFiles && !rp.isNamedIn(set) && !h.standingIn.isAsked():
		rp.dropLocked(set.ID)
	case lacks > 0 || !isHolder || len(set.Former) > 0:
		rp.enqueueLocked(h, 0)
	}
}

func (rp *Repairer) refreshHoldings() {
	for _, id := range rp.heldCopysets() {
		set := rp.copyset(id)
		rp.mu.Lock()
		h := rp.holdings[id]
		wasOnlyAsked := h != nil && !rp.isNamedIn(h.set) && h.strayedSince.IsZero() && !h.standingIn.isAsked()
		if set.Versions == 0 || wasOnlyAsked {
			rp.dropLocked(id)
		} else if h != nil {
			h.set.Versions = set.Versions
			h.set.Bytes = set.Bytes
		}
		rp.mu.Unlock()
		if set.Versions == 0 && rp.copyset(id).Versions > 0 { // a publish came in between, and counted on the holding
			rp.searchSoon(id)
		}
	}
}
