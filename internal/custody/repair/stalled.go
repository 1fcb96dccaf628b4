package repair

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A holder may pass every probe, and still never come to have its copies. If it is honest it gives the copyset up itself.
// Otherwise whoever finds that out tells the planner, which sees for itself.

const (
	// A holder gives up once it has lacked copies for stalledFor, if in that time all its transfers brought less than slowestBytesPerS.
	stalledFor       = time.Minute
	slowestBytesPerS = 16_000
	// While a copyset is short of copies and its holder lacks most of it, that is shortStalledFor and shortSlowestBytesPerS.
	// So the floor waits for no thin link, and a successor fetches at most twice what was left. That needs a finding, within
	// stalledFor, that the thin link is this box's own. Only a copyset's first shortStalledFormers holders are in such a hurry.
	shortStalledFor       = 15 * time.Second
	shortSlowestBytesPerS = spareBytesPerS
	shortStalledFormers   = 2
	// A new holder that hears none of a copyset's other boxes, though the ledger has them as answering, gives up after
	// cutOffStalledFor in which nothing has come. A successor then still has time to meet the repair's deadline.
	cutOffStalledFor = 5 * time.Second
	// leastProgressBytes is what even the smallest copy counts for.
	leastProgressBytes = 4000
	// maxStalledFormers ends that. When so many have had a copyset, the thin link is probably the source's.
	maxStalledFormers = 6
	// spotChecked is how many of a copyset's versions its holders are asked for at a time.
	spotChecked = 16
)

// A progress is how many bytes this box's transfers had brought, at one time.
type progress struct {
	at    time.Time
	bytes int64
}

// isBelow reports whether transfers have brought less than a rate for a whole window in which a holding was waiting.
// It begins a new window when they have brought enough, or the holding has changed or is not waiting.
func (p *progress) isBelow(bytesPerS int64, window time.Duration, now progress, isWaiting bool, changed time.Time) bool {
	hasMoved := now.bytes-p.bytes >= bytesPerS*int64(window/time.Second)
	if !isWaiting || hasMoved || p.at.Before(changed) {
		*p = now
	}
	return now.at.Sub(p.at) >= window
}

// hasStalledLocked reports whether another box would probably be quicker. It wouldn't, if what is lacking can't be found at all.
func (rp *Repairer) hasStalledLocked(h *holding, recordedSilent []roster.Box) bool {
	now := progress{at: time.Now(), bytes: rp.arrived.bytes.Load()}
	isOnlyCutOffFromHere := func(box roster.Box) bool { return rp.coHolders[box].silent() && !slices.Contains(recordedSilent, box) }
	isWaiting := h.lacks > 0 && (h.isBusy || slices.ContainsFunc(h.set.Names(), isOnlyCutOffFromHere))
	isStuck := h.progress.isBelow(slowestBytesPerS, stalledFor, now, isWaiting, h.changed)
	isHeldUp := h.isSlow && time.Since(rp.foundThin) < stalledFor
	isCutOff := h.cutOffProgress.isBelow(slowestBytesPerS, cutOffStalledFor, now, rp.hearsNoSourceLocked(h, recordedSilent), h.changed)
	return (isStuck || isCutOff) && len(h.set.Former) < maxStalledFormers || isHeldUp && len(h.set.Former) < shortStalledFormers
}

// hearsNoSourceLocked reports whether a copyset has changed hands, and this box is fetching it from boxes that only it finds silent.
func (rp *Repairer) hearsNoSourceLocked(h *holding, recordedSilent []roster.Box) bool {
	if len(h.set.Former) == 0 || h.lacks == 0 {
		return false
	}
	isSource := func(box roster.Box) bool {
		return box != rp.self.Box && !rp.isGone(box) && !slices.Contains(recordedSilent, box)
	}
	// A steward hears of a box by second opinions too, and those bring no copies.
	isCutOff := func(box roster.Box) bool {
		return isSource(box) && (rp.isOutOfReach(box) || rp.coHolders[box].silent())
	}
	isOfUse := func(box roster.Box) bool {
		return isSource(box) && !isCutOff(box) && rp.coHolders[box].said.Lacks[h.set.ID] == 0
	}
	return slices.ContainsFunc(h.set.Names(), isCutOff) && !slices.ContainsFunc(h.set.Names(), isOfUse)
}

// noteSlowLocked finds the holdings that are short and slow, and has this box's link tried if there are any.
func (rp *Repairer) noteSlowLocked() {
	now := progress{at: time.Now(), bytes: rp.arrived.bytes.Load()}
	var refill slowRefill
	for _, h := range rp.unsettled {
		h.isSlow = h.shortProgress.isBelow(shortSlowestBytesPerS, shortStalledFor, now, h.bytesToHalf > 0, h.changed)
		if !h.isSlow {
			continue
		}
		refill.bytesPerS = max(refill.bytesPerS, (now.bytes-h.shortProgress.bytes)/int64(now.at.Sub(h.shortProgress.at)/time.Second))
		for _, m := range rp.answeringLocked(h.set.Names()) {
			if m.Box != rp.self.Box && !slices.Contains(refill.sources, m.Site) {
				refill.sources = append(refill.sources, m.Site)
			}
		}
	}
	rp.slowRefill = refill
	if len(refill.sources) > 0 {
		wake(rp.trialWake)
	}
}

// bytesToHalf is how much must be fetched before half of a copyset is here.
func bytesToHalf(all, lacking []object.FloorFile) (bytes int64) {
	for _, f := range lacking {
		bytes += f.Size
	}
	bytes *= 2
	for _, f := range all {
		bytes -= f.Size
	}
	return bytes / 2
}

// isRidOf reports whether this box has asked to be rid of a copyset, and is no longer its holder.
func (rp *Repairer) isRidOf(id object.CopysetID) bool {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	h := rp.holdings[id]
	return h != nil && h.hasResigned && !rp.isHolderOf(h.set) && !h.standingIn.isAsked()
}

// A complaint names a holder that says that it lacks nothing, or has had its time to fetch, and a version that it did not vouch for.
type complaint struct {
	_       struct{} `cbor:",toarray"`
	Box     roster.Box
	Version object.Version
}

// doubt makes a complaint of each such holder of a version, given those that have it.
func (rp *Repairer) doubt(rec object.Record, have []roster.Box) {
	rp.mu.Lock()
	h := rp.holdings[rec.Copyset]
	var was holding
	if h != nil {
		was = *h
	}
	rp.mu.Unlock()
	for _, box := range was.set.Holders {
		if box == rp.self.Box || slices.Contains(have, box) {
			continue
		}
		waited := time.Since(was.changed)
		isOverdue := waited >= stalledFor && rp.isDrainingFrom(was.set, rp.self.Box) || len(have) > 0 && rp.isOverdue(was.set, box, waited)
		rp.mu.Lock()
		co := rp.coHolders[box]
		if co != nil && !co.silent() && (co.said.Lacks[rec.Copyset] == 0 || isOverdue) {
			h.complaint = complaint{Box: box, Version: rec.Version}
		}
		rp.mu.Unlock()
	}
}

// checkComplaint has the planner replace a holder that does not vouch for a copy. To be still fetching is an excuse until its deadline.
func (rp *Repairer) checkComplaint(ctx context.Context, from roster.Box, c complaint) {
	rec, _, _ := rp.lookup(c.Version)
	set := rp.copyset(rec.Copyset)
	if !slices.Contains(set.Names(), from) || !slices.Contains(set.Holders, c.Box) || !rp.allowRequest(from) {
		return
	}
	accused := object.Copyset{Holders: []roster.Box{c.Box}}
	isOverdue := rp.hasHadTimeToFetch(set, rec.Version, c.Box, from) && rp.isHeldByAny(ctx, set.Names(), rec)
	for range 2 { // an honest holder may have finished fetching between the two questions
		if len(rp.count(ctx, accused, []object.Record{rec})[rec.Version]) > 0 {
			return
		}
		said, err := rp.askHealth(ctx, c.Box)
		isFetching := said.MayLackMore || said.Lacks[set.ID] > 0 || said.Place.Position < max(set.ChangedAt, rec.Version)
		if !isOverdue && (err != nil || said.IsUnfit || isFetching) || rp.hasLeftTheCatalogue(rec.Version) {
			return
		}
	}
	rp.cfg.Log.Warn("a holder should have a copy by now, and does not vouch for it", "holder", c.Box, "version", rec.Version)
	rp.noteOusted(set.ID, c.Box)
	rp.takeResignations(c.Box, map[object.CopysetID]object.Version{set.ID: set.ChangedAt}, holdersOf)
}

func (rp *Repairer) isHeldByAny(ctx context.Context, boxes []roster.Box, rec object.Record) bool {
	return len(rp.survey(ctx, []object.Record{rec}, func(object.Record) []roster.Box { return boxes }, 0)[rec.Version].have) > 0
}

func holdersOf(set object.Copyset) []roster.Box { return set.Holders }

// spotCheck asks the holders in reach for a few versions of a copyset that has changed hands. It fails until all of them have those,
// and none says that it lacks others.
func (rp *Repairer) spotCheck(ctx context.Context, set object.Copyset) error {
	if len(set.Former) == 0 {
		return nil
	}
	files := rp.contents(set.ID)
	if len(files) == 0 {
		return nil
	}
	first := rand.N(len(files)) / spotChecked * spotChecked
	records := rp.recordsOf(files[first:min(len(files), first+spotChecked)])
	inReach := slices.DeleteFunc(slices.Clone(set.Holders), rp.isOutOfReach)
	found := rp.survey(ctx, records, func(object.Record) []roster.Box { return inReach }, suspectTimeout)
	var failure error
	for _, rec := range slices.Backward(records) { // so that the complaint is of the oldest, which every holder has heard of
		if len(found[rec.Version].have) < len(inReach) {
			rp.doubt(rec, found[rec.Version].have)
			failure = errNotVouched
		}
	}
	rp.mu.Lock()
	defer rp.mu.Unlock()
	for _, box := range inReach {
		co := rp.coHolders[box]
		if co != nil && co.said.Lacks[set.ID] > 0 {
			return errNotVouched
		}
	}
	return failure
}
