package repair

import (
	"context"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// A box's orphans are all the files on its disk, less those that the catalogue accounts for: by a record, by proof that
// they may go, or by an upload that is still under way. `status` shows that number, and `revoke` and `drain` wait until it is zero.

// countOrphans gives those that have been found so far, and touches only memory.
func (rp *Repairer) countOrphans() int {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	return len(rp.orphans) + int(rp.undecided.Load())
}

// Orphans counts them afresh. The count is not known until the box has been through its disk and its catalogue.
func (rp *Repairer) Orphans() (files int, isKnown bool) {
	// Files pass from the shelf to the unbound, and from those to the orphans. So none is missed in this order.
	kept, areKeptKnown := rp.cfg.TrustedHolders.Orphans(true)
	isKnown = areKeptKnown && rp.HasTakenStock()
	undecided := rp.countUndecided()
	rp.mu.Lock()
	defer rp.mu.Unlock()
	return kept + undecided + len(rp.orphans), isKnown
}

// countUndecided counts the floor files that the catalogue doesn't account for, and that have yet to be found orphans.
func (rp *Repairer) countUndecided() (files int) {
	var uploads []ledger.Provenance
	for _, label := range rp.unboundFiles() {
		uploads = append(uploads, provenanceOf(label))
	}
	if len(uploads) == 0 {
		return 0
	}
	historyID := rp.cfg.Ledger.Here().HistoryID
	for i, fate := range rp.cfg.Ledger.Outcomes(uploads) {
		isUnderWay := fate.Outcome == ledger.Pending && uploads[i].Ticket.HistoryID == historyID
		if fate.Outcome != ledger.Committed && fate.Outcome != ledger.Never && !isUnderWay {
			files++
		}
	}
	return files
}

// orphansOf has a box count its own. A silent one has as many as it last told this box of, if it ever did.
func (rp *Repairer) orphansOf(ctx context.Context, box roster.Box) (count int, isSilent bool, _ error) {
	question := rp.health()
	question.WantsRecount = true
	said, err := call[health](ctx, rp, box, peer.KindCustodyProbe, question, askTimeout)
	if refused(err) {
		return 0, false, object.Refuse(object.NotNow, "%s can't yet say which last copies it has (%v); try again, or give them up with --force", box, err)
	}
	if said.MayHaveMoreOrphans && said.Orphans == 0 {
		return 0, false, object.Refuse(object.NotNow, "%s has yet to go through its disk since its start; try again, or give up any last copies with --force", box)
	}
	if err != nil {
		return rp.orphansLastToldBy(box), true, nil
	}
	if said.Place.Position > rp.cfg.Ledger.Position() { // it may have left out files whose records have yet to come here
		err = rp.cfg.Ledger.CatchUp(ctx)
	}
	return int(said.Orphans), false, err
}

func (rp *Repairer) orphansLastToldBy(box roster.Box) int {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	if co := rp.coHolders[box]; co != nil {
		return int(co.said.Orphans)
	}
	return 0
}
