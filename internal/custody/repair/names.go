package repair

import (
	"context"
	"io"
	"maps"
	"slices"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// The ledger names each version's holders, and readers ask nobody else. This file keeps the names and the copies in step.

const (
	// namingTime is how long a move waits for its destination's name. It covers a request that is lost once.
	namingTime = 8 * time.Second
	// maxSponsoring bounds the orphans that a trusted box looks into at once.
	maxSponsoring = 4
)

// Holders says who holds a version's floor copies, as far as this box knows. It lists itself only if it does. It sends nothing.
func (rp *Repairer) Holders(v object.Version) []roster.Box {
	rec, found, _ := rp.lookup(v)
	if !found {
		return nil
	}
	holders := slices.DeleteFunc(slices.Clone(rp.cfg.Ledger.FloorHolders(rec)), func(box roster.Box) bool { return box == rp.self.Box })
	rp.mu.Lock()
	defer rp.mu.Unlock()
	if rp.copyStateLocked(rp.copies[v]).Has() {
		return append([]roster.Box{rp.self.Box}, holders...)
	}
	return holders
}

// standing is whose word there is that a box, which may be this one, was given the copy.
func (h *holding) standing(box roster.Box) custody.Standing {
	switch {
	case slices.Contains(h.names, box):
		return custody.Named
	case slices.Contains(h.sponsored, box):
		return custody.Sponsored
	}
	return custody.Stray
}

// noteNewNames starts the time that some names have to spread, and forgets those that have had theirs.
func (h *holding) noteNewNames(boxes []roster.Box) {
	now := time.Now()
	maps.DeleteFunc(h.spreading, func(_ roster.Box, spread time.Time) bool { return !now.Before(spread) })
	if h.spreading == nil {
		h.spreading = map[roster.Box]time.Time{}
	}
	for _, box := range boxes {
		h.spreading[box] = now.Add(custody.SpreadTime)
	}
}

// newNames lists the names that some box may not have heard of yet.
func (h *holding) newNames() (boxes []roster.Box) {
	for box, spread := range h.spreading {
		if time.Now().Before(spread) {
			boxes = append(boxes, box)
		}
	}
	if len(boxes) == 0 {
		h.spreading = nil // most copies never have a new name again
	}
	return boxes
}

// sponsor notes that a named holder, whose word this box takes, has had a box make a copy.
func (h *holding) sponsor(box roster.Box) {
	if h.standing(box) == custody.Stray {
		h.sponsored = append(h.sponsored, box)
	}
}

// isOthersJunior reports whether a box is named on a word that a holder doesn't take.
func (h *holding) isOthersJunior(holder, box roster.Box) bool {
	return h.lineages.Branch(holder, box) != box
}

// countedLocked lists the other holders whose copies this box counts.
func (rp *Repairer) countedLocked(h *holding) []roster.Box {
	own := h.standing(rp.self.Box)
	return slices.DeleteFunc(slices.Clone(h.others), func(box roster.Box) bool { return !own.Counts(h.standing(box)) })
}

// refreshNames reads a holding's names from the catalogue, and has the version reconciled if they have changed.
func (rp *Repairer) refreshNames(h *holding) (rec object.Record, found bool) {
	rp.renaming.Lock() // or names that were read earlier could be written later
	defer rp.renaming.Unlock()
	rec, found, _ = rp.lookup(h.version)
	rp.mu.Lock()
	defer rp.mu.Unlock()
	unchanged := rec.NamedAt == h.namedAt && slices.Equal(rec.Holders, h.names) && slices.Equal(rec.Lineages, h.lineages)
	if !found || rp.copies[h.version] != h || unchanged {
		return rec, found
	}
	work := rp.enqueueLocked(h, settleDelay)
	for _, box := range rec.Holders {
		if !slices.Contains(h.names, box) {
			work.report(box)
		}
	}
	rp.setNamesLocked(h, rec)
	return rec, true
}

func (rp *Repairer) setNamesLocked(h *holding, rec object.Record) {
	if rec.NamedAt != h.namedAt {
		h.namedAt = rec.NamedAt
		h.noteNewNames(custody.MayBeNew(h.names, rec.Holders))
	}
	h.names = rec.Holders
	h.lineages = rec.Lineages
	// Another holder may have had this one's own recruit named first.
	h.seconded = slices.DeleteFunc(slices.Concat(h.seconded, h.sponsored), func(box roster.Box) bool { return !h.isOthersJunior(rp.self.Box, box) })
	h.sponsored = slices.DeleteFunc(h.sponsored, func(box roster.Box) bool { return slices.Contains(h.names, box) })
	if h.standing(rp.self.Box) == custody.Named {
		delete(rp.unnamed, h.version)
	} else if _, known := rp.unnamed[h.version]; !known {
		rp.unnamed[h.version] = time.Now()
		wake(rp.announceWake)
	}
	if h.renamed != nil {
		close(h.renamed)
		h.renamed = nil
	}
}

// namesAgree reports whether the ledger names just the boxes whose copies this one counts.
func (rp *Repairer) namesAgree(h *holding) bool {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	return rp.namesAgreeLocked(h)
}

func (rp *Repairer) namesAgreeLocked(h *holding) bool {
	if h.standing(rp.self.Box) != custody.Named {
		return false
	}
	unrecorded := func(box roster.Box) bool { return slices.Contains(h.others, box) && !rp.coHolders[box].silent() }
	return len(rp.emptyNamesLocked(h)) == 0 && !slices.ContainsFunc(slices.Concat(h.sponsored, h.seconded), unrecorded)
}

// emptyNamesLocked lists the other named boxes that are believed to have no copy.
func (rp *Repairer) emptyNamesLocked(h *holding) (empty []roster.Box) {
	for _, box := range h.names {
		if box != rp.self.Box && !slices.Contains(h.others, box) && !rp.isGone(box) {
			empty = append(empty, box)
		}
	}
	return empty
}

// mendNames asks for whatever changes to a version's names a poll has shown to be due.
func (rp *Repairer) mendNames(ctx context.Context, h *holding, s custody.Situation, plan custody.Plan) {
	if !rp.cfg.Ledger.HasLeader() {
		return
	}
	if s.IsOrphan() {
		rp.askTrustedSponsor(ctx, h)
	}
	for _, box := range s.ToName(plan) {
		_ = rp.sponsor(ctx, h.version, box, custody.WholeDiskPercent) // the names still disagree, so the version will be reconciled again
	}
	if s.NamesSuffice(plan) {
		rp.mu.Lock()
		empty := rp.emptyNamesLocked(h)
		rp.mu.Unlock()
		for _, box := range empty {
			rp.suggestResigning(h, box)
		}
	}
}

// sponsor gets a box's consent, and asks the ledger to name it. It does not wait for that.
func (rp *Repairer) sponsor(ctx context.Context, v object.Version, box roster.Box, fillPercent int) error {
	request := adoption{Version: v, FillPercent: fillPercent}
	defer rp.timeAnswer(box, time.Now(), 0)
	consent, err := call[ledger.Consent](ctx, rp, box, peer.KindConsent, request, askTimeout)
	if err != nil {
		return err
	}
	rp.cfg.Ledger.Sponsor(v, box, consent)
	return nil
}

// consent agrees to be named, if this box has the copy or would take it.
func (rp *Repairer) consent(ctx context.Context, sponsor roster.Box, request adoption) (ledger.Consent, error) {
	if !rp.agrees(ctx, request.Version, request.Subject) {
		return ledger.Consent{}, errRival()
	}
	rec, ok := rp.await(ctx, request.Version)
	if !ok {
		return ledger.Consent{}, object.Refuse(object.NotNow, "this box's ledger has no version %d", request.Version)
	}
	if !rp.copyState(rec).Has() {
		usage := rp.cfg.Floor.Usage()
		takesNothing := rp.draining.Load() > 0 || rp.cfg.Floor.Stalled()
		if takesNothing || usage.Floor+rec.Size > usage.Limit || rp.wouldOverfill(request.FillPercent, rec.Size) {
			return ledger.Consent{}, object.Refuse(object.NoRoom, "this box has no room to spare for version %d", rec.Version)
		}
		if err := rp.checkCredit(sponsor, rec); err != nil {
			return ledger.Consent{}, err
		}
	}
	return rp.cfg.Ledger.Consent(rec.Version, sponsor), nil
}

// keepsName reports whether this box is named for a version, and has not asked to be taken off.
func (rp *Repairer) keepsName(v object.Version) bool {
	resigning := rp.cfg.Ledger.Resigning(v) // first: if that has just been recorded, the record shows it
	rec, _, _ := rp.lookup(v)
	return !resigning && slices.Contains(rec.Holders, rp.self.Box)
}

// awaitName returns once this box's own catalogue names another box, on a word that this one takes. One that is
// another holder's junior must be seconded, or the rest would not count it, and would make again the copy that moved to it.
func (rp *Repairer) awaitName(ctx context.Context, h *holding, box roster.Box) error {
	ctx, cancel := context.WithTimeout(ctx, namingTime)
	defer cancel()
	for {
		rp.mu.Lock()
		named := h.standing(box) == custody.Named && !h.isOthersJunior(rp.self.Box, box)
		if h.renamed == nil {
			h.renamed = make(chan struct{})
		}
		renamed := h.renamed
		rp.mu.Unlock()
		if named {
			return nil
		}
		select {
		case <-renamed:
		case <-ctx.Done():
			return object.Refuse(object.NotNow, "the ledger did not name %s as a holder of version %d", box, h.version)
		}
	}
}

// suggestResigning tells a named box that the floor does not need it. Only the box itself can give its name up.
func (rp *Repairer) suggestResigning(h *holding, box roster.Box) {
	report := rp.copyReport(h)
	report.Unneeded = true
	rp.cfg.Net.Send(box, rp.message(peer.KindAsk, report))
}

// resignIfEmpty gives up this box's name, unless it has a file or is making one.
func (rp *Repairer) resignIfEmpty(rec object.Record) {
	rp.mu.Lock()
	empty := rp.copies[rec.Version] == nil && rp.claims[rec.Version] == nil
	rp.mu.Unlock()
	if empty && slices.Contains(rec.Holders, rp.self.Box) {
		rp.cfg.Ledger.Resign(rec.Version)
	}
}

// askTrustedSponsor asks a trusted box to have this one named, when no named holder is left to do that.
func (rp *Repairer) askTrustedSponsor(ctx context.Context, h *holding) {
	var trusted []roster.Member
	for _, m := range rp.cfg.Ledger.Roster().Members() {
		if m.Trusted && !rp.cfg.Net.Link(m.Box).Suspect {
			trusted = append(trusted, m)
		}
	}
	// Every orphan of a version asks the same one, which then sponsors only the first.
	for _, m := range roster.Pick(trusted, uint64(h.version), 1) {
		_, err := call[nothing](ctx, rp, m.Box, peer.KindSponsor, h.version, adoptionTime(h.size))
		if err != nil {
			rp.cfg.Log.Debug("a copy that the ledger doesn't name found no sponsor", "version", h.version, "err", err)
		}
	}
}

// sponsorOrphan has a box named, if this trusted box can find no named holder with a copy, and the bytes can be had and are right.
func (rp *Repairer) sponsorOrphan(ctx context.Context, orphan roster.Box, v object.Version) (nothing, error) {
	rec, ok := rp.await(ctx, v)
	if !ok || !rp.self.Trusted {
		return nothing{}, object.Refuse(object.NotNow, "this box can't sponsor a copy of version %d", v)
	}
	if !rp.beginSponsoring(orphan) {
		return nothing{}, object.Refuse(object.NotNow, "this box is busy with other copies that the ledger doesn't name")
	}
	defer rp.endSponsoring(orphan)
	for _, report := range rp.inquire(ctx, rec, rec.Holders) {
		if report.CopyState.Has() {
			return nothing{}, object.Refuse(object.NotNow, "%s is named for version %d, and has it", report.Box, v)
		}
	}
	ctx, discard, end := rp.beginTransfer(v, io.Discard)
	defer end()
	if rec.Size > 0 {
		err := rp.cfg.Pull(ctx, rec, []roster.Box{orphan}, true, discard)
		if err != nil {
			return nothing{}, err
		}
	}
	return nothing{}, rp.sponsor(ctx, v, orphan, custody.WholeDiskPercent)
}

// beginSponsoring admits a few boxes at once, and one request from each, so that a liar can't shut the rest out.
func (rp *Repairer) beginSponsoring(orphan roster.Box) bool {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	if rp.sponsoring[orphan] || len(rp.sponsoring) >= maxSponsoring {
		return false
	}
	rp.sponsoring[orphan] = true
	return true
}

func (rp *Repairer) endSponsoring(orphan roster.Box) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	delete(rp.sponsoring, orphan)
}
