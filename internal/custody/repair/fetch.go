package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// maxMending is how many corrupt copies are fetched ahead of their copysets' passes, and how many more may wait for that.
	maxMending = 16
	// sourceWait is how long a batch waits for more boxes to say what they have, once every version has a source.
	sourceWait = 200 * time.Millisecond
)

func (rp *Repairer) isOutOfReach(box roster.Box) bool {
	return rp.isGone(box) || rp.cfg.Net.Link(box).Suspect
}

// fetchCopyset fetches every version of a copyset that the floor lacks, the smallest first.
func (rp *Repairer) fetchCopyset(ctx context.Context, h *holding, set object.Copyset, termsOf termsFunc) (failure error) {
	isHere := func(f object.FloorFile) bool { return rp.cfg.Floor.Has(brief(f)) }
	lacking := slices.DeleteFunc(rp.contents(set.ID), isHere)
	slices.SortStableFunc(lacking, func(a, b object.FloorFile) int { return cmp.Compare(a.Size, b.Size) })
	defer func() { rp.noteLacking(h, len(slices.DeleteFunc(rp.contents(set.ID), isHere))) }()
	for batch := range slices.Chunk(lacking, batchVersions) {
		err := rp.checkUnchanged(ctx, set)
		if err != nil {
			return err
		}
		err = rp.fetchBatch(ctx, rp.recordsOf(batch), termsOf)
		if errors.Is(err, errUnwanted) {
			return err
		}
		if failure == nil || errors.Is(err, errNotStored) {
			failure = err
		}
	}
	return failure
}

// noteLacking also tells the co-holders at once when a holder has caught up.
func (rp *Repairer) noteLacking(h *holding, lacks int) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	if !rp.isHolderOf(h.set) {
		return
	}
	if lacks == 0 && h.lacks > 0 {
		rp.probeSoonLocked(h.set.Names())
	}
	h.lacks = lacks
}

// fetchBatch asks who has some versions, takes the small ones in bundles, and pulls the rest.
func (rp *Repairer) fetchBatch(ctx context.Context, records []object.Record, termsOf termsFunc) error {
	sources := rp.findSources(ctx, records)
	errs := make([]error, len(records))
	var copies errgroup.Group
	copies.SetLimit(sharedSlots)
	var parcels map[object.Version]parcel
	for i, rec := range records {
		from := sources[rec.Version].have
		t, isWanted := rp.awaitTerms(ctx, rec.Size, from, termsOf)
		if !isWanted {
			_ = copies.Wait() // none fails
			return errUnwanted
		}
		_, isCovered := parcels[rec.Version]
		if !isCovered && len(from) > 0 {
			parcels = rp.askForBundle(ctx, peer.SlowLast(rp.cfg.Net, from)[0], records[i:], t)
		}
		p := parcels[rec.Version]
		if len(from) > 0 {
			rp.doubt(rec, slices.Concat(from, sources[rec.Version].silent))
		}
		copies.Go(func() error {
			errs[i] = rp.fetchCopy(ctx, rec, source{from: from, pull: rp.unpack(rec, p), intent: p.Intent}, t)
			return nil
		})
	}
	_ = copies.Wait() // none fails
	errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil || errors.Is(err, errReleased) })
	if len(errs) == 0 {
		return nil
	}
	return errs[max(0, slices.IndexFunc(errs, func(err error) bool { return errors.Is(err, errNotStored) }))]
}

var (
	errNoSource = errors.New("no box in reach has a copy")
	errUnwanted = errors.New("the copyset is no longer wanted here")
)

// fetchCopy makes a copy, if by now it is still wanted.
func (rp *Repairer) fetchCopy(ctx context.Context, rec object.Record, s source, t terms) error {
	hasBytes := rp.cfg.Keepers.KeptState(rec) == custody.Holds || rp.hasFile(rec.Upload) // with a corrupt file, its good chunks may yet do
	if len(s.from) == 0 && rec.Size > 0 && !hasBytes {
		return errNoSource
	}
	present, _, _ := rp.lookup(rec.Version)
	if !rp.shouldHold(present) && !rp.standsInFor(rec.Copyset) {
		return nil
	}
	return rp.makeCopy(ctx, rec, s, t)
}

// noteRot hears from the store of a copy that is corrupt or unreadable.
func (rp *Repairer) noteRot(rec object.Record, why error) {
	rp.cfg.Log.Warn("a floor copy is corrupt, and will be replaced", "version", rec.Version, "err", why)
	rp.counts.rotted.Add(1)
	rp.rotFound.Store(true)
	rp.losses.note(rec)
	present, found, _ := rp.lookup(rec.Version)
	if !found { // it is noticed when its record comes
		return
	}
	rp.searchSoon(present.Copyset)
	select {
	case rp.rotten <- present:
	default:
	}
}

// mendRot replaces corrupt copies without waiting for a long pass over their copyset to end.
func (rp *Repairer) mendRot(ctx context.Context) {
	var mending errgroup.Group
	mending.SetLimit(maxMending)
	for {
		select {
		case rec := <-rp.rotten:
			mending.Go(func() error { return rp.fetchBatch(ctx, []object.Record{rec}, alwaysAtOnce) })
		case <-ctx.Done():
			_ = mending.Wait() // what failed is left to a pass
			return
		}
	}
}
