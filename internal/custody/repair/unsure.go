package repair

import (
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A box may answer, and yet be unable to say whether it has a copy: its ledger is behind, or its disk has stalled. Such a copy is
// no better than a silent box's, and uses up the same grace. It is timed by version, since the box may be sure of its older ones.

// digestLocked stands for the shared versions that this box can account for. If the disk has stalled there are none.
func (rp *Repairer) digestLocked(co *coHolder) custody.Digest {
	if rp.cfg.Floor.Stalled() {
		return 0
	}
	return co.digest
}

// noteUnsureLocked starts the grace of a co-holder's copy, unless it is running.
func (rp *Repairer) noteUnsureLocked(h *holding, box roster.Box) {
	if !h.isSharedWith(box) {
		return
	}
	co := rp.coHolders[box]
	if _, timed := co.unsure[h.version]; timed {
		return
	}
	if co.unsure == nil {
		co.unsure = map[object.Version]time.Time{}
	}
	co.unsure[h.version] = time.Now()
	rp.enqueueLocked(h, custody.ShortestGrace)
}

// noteSureLocked ends it, because the co-holder has accounted for its copy.
func (rp *Repairer) noteSureLocked(h *holding, co *coHolder) {
	_, unsure := co.unsureFor(h.version)
	if !unsure {
		return
	}
	delete(co.unsure, h.version)
	rp.enqueueLocked(h, settleDelay) // there may be a surplus now
}

// noteAgreementLocked takes equal digests as a co-holder's account of every copy that the two share.
func (rp *Repairer) noteAgreementLocked(co *coHolder) {
	for v := range co.unsure {
		rp.noteSureLocked(rp.copies[v], co)
	}
	co.unsure = nil
}

// unsureFor is how long the box has been unable to account for its copy of a version, if it is.
func (co *coHolder) unsureFor(v object.Version) (lasted time.Duration, unsure bool) {
	since, unsure := co.unsure[v]
	if !unsure {
		return 0, false
	}
	return time.Since(since), true
}

// accountsFor reports whether the box's copy of a version is to be shown as there. A moment behind the ledger is no news.
func (co *coHolder) accountsFor(v object.Version) bool {
	lasted, _ := co.unsureFor(v)
	return !co.silent() && lasted < custody.ShortestGrace
}
