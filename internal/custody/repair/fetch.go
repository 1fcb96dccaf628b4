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

// A wantedCopy is a version that the floor lacks, and who has it.
type wantedCopy struct {
	object.Record
	whereabouts
}

// A fetching is the conditions on which some copies are fetched. Those of a pass have its holding, and if paced a time until which they may begin.
type fetching struct {
	termsOf    termsFunc
	holding    *holding
	pacedUntil time.Time
}

// fetchCopyset fetches the versions of a copyset that the floor lacks: all that are urgent, and then some that are paced. The smallest go first.
func (rp *Repairer) fetchCopyset(ctx context.Context, h *holding, set object.Copyset, termsOf termsFunc) (failure error) {
	isHere := func(f object.FloorFile) bool { return rp.cfg.Floor.Has(brief(f)) }
	all := rp.contents(set.ID)
	lacking := slices.DeleteFunc(slices.Clone(all), isHere)
	toHalf := bytesToHalf(all, lacking)
	slices.SortStableFunc(lacking, func(a, b object.FloorFile) int { return cmp.Compare(a.Size, b.Size) })
	defer func() { rp.noteLacking(h, len(slices.DeleteFunc(rp.contents(set.ID), isHere))) }()
	var paced []wantedCopy
	nowhere := 0
	for batch := range slices.Chunk(lacking, batchVersions) {
		err := rp.checkUnchanged(ctx, set)
		if err != nil {
			return err
		}
		var urgent []wantedCopy
		for _, c := range rp.locate(ctx, rp.recordsOf(batch)) {
			if rp.isNowhere(c) {
				nowhere++
			}
			t, _ := termsOf(c.have)
			if t.isUrgent() && len(c.have) > 0 && toHalf > 0 {
				rp.addToHalf(h, toHalf)
				toHalf = 0
			}
			if t.isUrgent() || len(c.have) == 0 {
				urgent = append(urgent, c)
			} else {
				paced = append(paced, c)
			}
		}
		failure = worse(failure, rp.fetchEach(ctx, urgent, fetching{termsOf: termsOf, holding: h}))
		if errors.Is(failure, errUnwanted) {
			return failure
		}
	}
	if nowhere == len(lacking) && errors.Is(failure, errNoSource) {
		return errInVain
	}
	return worse(failure, rp.fetchEach(ctx, paced, fetching{termsOf: termsOf, holding: h, pacedUntil: time.Now().Add(pacedTime)}))
}

// worse picks, of two errors of a pass, the one that has more say in what comes next.
func worse(a, b error) error {
	for _, kind := range []error{errUnwanted, errNotStored, errPaced} {
		if errors.Is(a, kind) {
			return a
		}
		if errors.Is(b, kind) {
			return b
		}
	}
	return cmp.Or(a, b)
}

func (rp *Repairer) locate(ctx context.Context, records []object.Record) (copies []wantedCopy) {
	sources := rp.findSources(ctx, records)
	for _, rec := range records {
		copies = append(copies, wantedCopy{Record: rec, whereabouts: sources[rec.Version]})
	}
	return copies
}

func (rp *Repairer) addToHalf(h *holding, bytes int64) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	h.bytesToHalf = max(0, h.bytesToHalf+bytes)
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

// fetchEach takes small versions in bundles, and pulls the rest.
func (rp *Repairer) fetchEach(ctx context.Context, wanted []wantedCopy, f fetching) (failure error) {
	errs := make([]error, len(wanted))
	var copies errgroup.Group
	copies.SetLimit(sharedSlots)
	var parcels map[object.Version]parcel
	for i, c := range wanted {
		var t terms
		t, failure = rp.awaitTerms(ctx, f, c)
		if failure != nil {
			break
		}
		_, isCovered := parcels[c.Version]
		if !isCovered && len(c.have) > 0 {
			parcels = rp.askForBundle(ctx, peer.SlowLast(rp.cfg.Net, c.have)[0], wanted[i:min(len(wanted), i+batchVersions)], t)
		}
		p := parcels[c.Version]
		if len(c.have) > 0 {
			rp.doubt(c.Record, slices.Concat(c.have, c.silent))
		}
		copies.Go(func() error {
			errs[i] = rp.fetchCopy(ctx, c.Record, source{from: c.have, pull: rp.unpack(c.Record, p), intent: p.Intent}, t)
			if errs[i] == nil && f.holding != nil {
				rp.addToHalf(f.holding, -c.Size)
			}
			tookTurn := !t.isUrgent() && len(c.have) > 0
			if tookTurn && errors.Is(errs[i], errNotStored) && object.AsRefusal(errs[i]).Reason == object.NoRoom {
				rp.returnTurn(t, c.Size)
			}
			return nil
		})
	}
	_ = copies.Wait() // none fails
	for _, err := range errs {
		if !errors.Is(err, errErased) {
			failure = worse(failure, err)
		}
	}
	return failure
}

var (
	errNoSource = errors.New("no box in reach has a copy")
	errUnwanted = errors.New("the copyset is no longer wanted here")
)

// fetchCopy makes a copy, if by now it is still wanted.
func (rp *Repairer) fetchCopy(ctx context.Context, rec object.Record, s source, t terms) error {
	hasBytes := rp.cfg.TrustedHolders.KeptState(rec) == custody.Holds || rp.hasFile(rec.Upload) // with a corrupt file, its good chunks may yet do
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
			mending.Go(func() error {
				return rp.fetchEach(ctx, rp.locate(ctx, []object.Record{rec}), fetching{termsOf: alwaysAtOnce})
			})
		case <-ctx.Done():
			_ = mending.Wait() // what failed is left to a pass
			return
		}
	}
}
