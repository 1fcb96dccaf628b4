package repair

import (
	"context"
	"errors"
	"slices"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A box takes nobody's word that a copy is needed. It asks the holders itself, and limits what it can't confirm.

const (
	// maxUnnamed bounds the boxes, besides the named, that an order can have this one ask.
	maxUnnamed = 6
	// secondOpinions is how many recruits must find a floor whole before its holder leaves it for now. One alone may be lying.
	secondOpinions = 2
)

// A debt is a copy that was made on one box's word. It lasts until the version has settled, or the copy has proved to be needed.
type debt struct {
	asker roster.Box
	bytes int64
}

// judgeOrder waits only briefly for the holders. One that is slow counts as gone, so at worst a needless copy is made.
func (rp *Repairer) judgeOrder(ctx context.Context, rec object.Record, asker roster.Box, request adoption) custody.Verdict {
	order := custody.Order{Asker: asker, Recruit: rp.self.Box, Names: rec.Holders, Lineages: rec.Lineages}
	known := append([]roster.Box{asker}, rec.Holders...)
	unnamed := slices.DeleteFunc(slices.Concat(request.From, request.Unheard), func(box roster.Box) bool { return slices.Contains(known, box) })
	boxes := slices.Concat(known, unnamed[:min(len(unnamed), maxUnnamed)])
	slices.Sort(boxes)
	inReach := slices.DeleteFunc(slices.Compact(boxes), func(box roster.Box) bool {
		return box == rp.self.Box || rp.isGone(box) || box != asker && rp.cfg.Net.Link(box).Suspect
	})
	if len(inReach) >= custody.FloorBoxes {
		ctx, cancel := context.WithTimeout(ctx, suspectTimeout)
		defer cancel()
		order.Reports = rp.inquire(ctx, rec, inReach)
	}
	return order.Verdict()
}

func errNeedless(v object.Version) error {
	return object.Refuse(object.ConditionFailed, "this box hears three others that have version %d", v)
}

func isNeedless(err error) bool {
	refusal, ok := errors.AsType[*object.Refusal](err)
	return ok && refusal.Reason == object.ConditionFailed
}

// lend charges a copy to the box that asked for it, unless that has had its share. The caller has the claim.
func (rp *Repairer) lend(asker roster.Box, rec object.Record) error {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	delete(rp.debts, rec.Version)
	err := rp.checkCreditLocked(asker, rec)
	if err == nil {
		rp.debts[rec.Version] = debt{asker: asker, bytes: rp.cfg.Floor.Footprint(rec.Size)}
	}
	return err
}

func (rp *Repairer) checkCredit(asker roster.Box, rec object.Record) error {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	return rp.checkCreditLocked(asker, rec)
}

func (rp *Repairer) checkCreditLocked(asker roster.Box, rec object.Record) error {
	var owed int64
	for v, d := range rp.debts {
		settled := rp.claims[v] == nil && (rp.work[v] == nil || rp.isNeededLocked(rp.copies[v], d.asker))
		if settled {
			delete(rp.debts, v)
		} else if d.asker == asker {
			owed += d.bytes
		}
	}
	if !custody.HasCredit(owed, rec.Size, rp.cfg.Floor.Usage().Limit) {
		return object.Refuse(object.NoRoom, "this box has %d bytes on the word of %s alone, and takes no more until they have settled", owed, asker)
	}
	return nil
}

// isNeededLocked reports whether this box is named, and hears too few others that are to make a floor without it. Such a version
// may never settle, as behind a broken link. The asker counts for as long as it is named, so it gains nothing by falling silent.
func (rp *Repairer) isNeededLocked(h *holding, asker roster.Box) bool {
	others := 0
	for _, box := range h.names {
		co := rp.coHolders[box]
		silent := co != nil && co.silent() && box != asker
		if box != rp.self.Box && !rp.isGone(box) && !silent {
			others++
		}
	}
	return h.standing(rp.self.Box) == custody.Named && others < custody.FloorBoxes
}

// unheard lists the boxes whose copies this one counts on, though they are silent and have no name.
func (rp *Repairer) unheard(h *holding) []roster.Box {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	return slices.DeleteFunc(rp.countedLocked(h), func(box roster.Box) bool {
		return h.standing(box) == custody.Named || !rp.coHolders[box].silent()
	})
}
