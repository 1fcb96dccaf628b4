package keep

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

// New, moved and lost copies are seen to one by one. But nothing records what a trusted holder had, so when one comes, goes or restarts,
// the others sweep the catalogue. However often that happens, sweeping takes only a small share of their time.

const (
	// The catalogue is read sweepPage records at a time, with sweepRest between, so that it takes little from readers.
	sweepPage = 1024
	sweepRest = 10 * time.Millisecond
	// After a sweep comes a rest of restFactor times its length, and of shortestRest at least.
	restFactor   = 10
	shortestRest = 3 * time.Second
	// A page counts for longestPage at most. Beyond a few far round trips, the time went on a pause or a silent trusted holder, and not on work.
	longestPage = 500 * time.Millisecond
	// longestRest is for what no trusted holder notices, such as a floor copy that has rotted on one of them and been made again elsewhere.
	longestRest = 24 * time.Hour
)

func (k *TrustedHolder) sweepWhenNeeded(ctx context.Context) {
	var last time.Time
	for k.awaitActive(ctx) {
		if k.isUnsure() || !k.needsSweep.Swap(false) && time.Since(last) < longestRest {
			continue
		}
		last = time.Now()
		k.needsReholding.Store(true)
		pages, sawAll := k.sweep(ctx)
		if !sawAll {
			k.needsSweep.Store(true)
		}
		sleep.For(ctx, max(shortestRest, restFactor*min(time.Since(last), time.Duration(pages)*longestPage)))
	}
}

// sweep goes over the catalogue, a page at a time. The copies are made later, by workOn.
func (k *TrustedHolder) sweep(ctx context.Context) (pages int, sawAll bool) {
	began := time.Now()
	catalogue := k.catalogues.Load()
	position := k.cfg.Ledger.Position()
	var after object.Version
	var unsurveyed []object.Record
	for more := true; more; {
		page := k.cfg.Ledger.Scan(after, sweepPage)
		pages++
		more = len(page) == sweepPage
		for _, rec := range page {
			after = rec.Version
			k.shelf.meet(rec)
			k.auditIfDistrusted(rec)
		}
		// Each survey is a question to every trusted holder, and the more there are, the less of a page concerns each.
		unsurveyed = append(unsurveyed, k.concerns(page, nil)...)
		if len(unsurveyed) >= sweepPage || !more {
			k.surveyTasks(ctx, unsurveyed, nil)
			unsurveyed = nil
		}
		if !sleep.For(ctx, sweepRest) || !k.cfg.Ledger.HasLeader() {
			return pages, false
		}
	}
	if k.catalogues.Load() != catalogue || k.cfg.Ledger.Position() < position {
		return pages, false
	}
	return pages, k.settleUnrecorded(began, catalogue)
}

// followCopysets looks at the versions of each large copyset that has new holders, at a sweep's pace.
func (k *TrustedHolder) followCopysets(ctx context.Context) {
	for k.awaitActive(ctx) {
		var page []object.Record // of many copysets, since each page is a question to every trusted holder
		for rec := range k.takeReassigned {
			k.auditIfDistrusted(rec)
			page = append(page, rec)
			if len(page) < sweepPage {
				continue
			}
			k.examine(ctx, page, nil)
			page = nil
			if !sleep.For(ctx, sweepRest) {
				return
			}
		}
		k.examine(ctx, page, nil)
	}
}

func (k *TrustedHolder) takeReassigned(yield func(object.Record) bool) {
	for id := range k.reassigned.Range {
		k.reassigned.Delete(id)
		for _, file := range k.cfg.Ledger.Contents(id.(object.CopysetID)) {
			if rec, found := k.cfg.Ledger.Lookup(file.Version); found && !yield(rec) {
				return
			}
		}
	}
}
