package repair

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// catchUpTimeout is how long a box tries to hear of a version that it is asked about.
const catchUpTimeout = time.Second

// answer says what this box has of one version.
func (rp *Repairer) answer(ctx context.Context, _ roster.Box, asked copyReport) (copyReport, error) {
	if !rp.agrees(ctx, asked.Version, asked.Subject) {
		return rp.answerRival(asked), nil
	}
	rec, found := rp.await(ctx, asked.Version)
	if !found {
		return copyReport{Version: asked.Version, CopyState: custody.Unsure}, nil
	}
	reply := copyReport{Version: rec.Version, Unnamed: !rp.shouldHold(rec)}
	if asked.Verify {
		leave, err := acquireSlot(ctx, rp.verifying)
		if err != nil {
			return copyReport{}, fmt.Errorf("wait to verify version %d: %w", rec.Version, err)
		}
		reply.Verify = rp.cfg.Floor.Verify(rec) == nil
		leave()
	}
	reply.CopyState = rp.copyState(rec)
	return reply, nil
}

// await finds the record of a version that another box has named, catching up with the ledger if need be.
func (rp *Repairer) await(ctx context.Context, v object.Version) (object.Record, bool) {
	rec, found, erased := rp.lookup(v)
	if !found && !erased {
		ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
		defer cancel()
		if rp.cfg.Ledger.Await(ctx, v) == nil {
			rec, found, _ = rp.lookup(v)
		}
	}
	return rec, found
}

// whereabouts are what some boxes said of a version, the quickest first. Those that are sure that they lack it are left out.
type whereabouts struct {
	have, unsure, silent []roster.Box
	// isKept says that one of the unsure has a kept copy.
	isKept bool
}

// findCopies asks each box that is listed for any of up to maxListed versions one question, except perhaps one.
func (rp *Repairer) findCopies(ctx context.Context, records []object.Record, except roster.Box) map[object.Version]whereabouts {
	return rp.survey(ctx, records, rp.listedBut(func(box roster.Box) bool { return box == except || rp.isGone(box) }), askTimeout)
}

// findSources is findCopies for a box that needs only one copy of each, and so waits for no box that is slow or silent.
func (rp *Repairer) findSources(ctx context.Context, records []object.Record) map[object.Version]whereabouts {
	return rp.survey(ctx, records, rp.listedBut(func(box roster.Box) bool { return box == rp.self.Box || rp.isOutOfReach(box) }), sourceWait)
}

func (rp *Repairer) listedBut(isLeftOut func(roster.Box) bool) func(object.Record) []roster.Box {
	return func(rec object.Record) []roster.Box {
		return slices.DeleteFunc(slices.Clone(rp.cfg.Ledger.FloorHolders(rec)), isLeftOut)
	}
}

// survey asks some boxes about each version. Once every version has been found, it waits only so long for the rest of them.
func (rp *Repairer) survey(ctx context.Context, records []object.Record, whom func(object.Record) []roster.Box, linger time.Duration) map[object.Version]whereabouts {
	lists := map[roster.Box][]object.Version{}
	for _, rec := range records {
		for _, box := range whom(rec) {
			lists[box] = append(lists[box], rec.Version)
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	enough := time.AfterFunc(idleWait, cancel)
	defer enough.Stop()
	found := map[object.Version]whereabouts{}
	unfound := len(records)
	var mu sync.Mutex
	var asks errgroup.Group
	asks.SetLimit(maxChecking)
	for box, versions := range lists {
		asks.Go(func() error {
			reply, err := call[inventoryReply](ctx, rp, box, peer.KindInventory, versions, askTimeout)
			slices.Sort(reply.Lacks)
			slices.Sort(reply.Unsure)
			slices.Sort(reply.Kept)
			mu.Lock()
			defer mu.Unlock()
			for _, v := range versions {
				where := found[v].with(box, v, reply, err)
				if len(found[v].have) == 0 && len(where.have) > 0 {
					unfound--
				}
				found[v] = where
			}
			if unfound == 0 {
				enough.Reset(linger)
			}
			return nil
		})
	}
	_ = asks.Wait() // none fails
	return found
}

// with adds one box's reply, whose lists must be sorted.
func (w whereabouts) with(box roster.Box, v object.Version, reply inventoryReply, err error) whereabouts {
	_, lacks := slices.BinarySearch(reply.Lacks, v)
	_, unsure := slices.BinarySearch(reply.Unsure, v)
	_, isKept := slices.BinarySearch(reply.Kept, v)
	w.isKept = w.isKept || isKept
	switch {
	case err != nil:
		w.silent = append(w.silent, box)
	case unsure:
		w.unsure = append(w.unsure, box)
	case !lacks:
		w.have = append(w.have, box)
	}
	return w
}

// Holders says who holds a version's floor copies, as far as this box knows. It lists itself only if it does. It sends nothing.
func (rp *Repairer) Holders(v object.Version) []roster.Box {
	rec, found, _ := rp.lookup(v)
	if !found {
		return nil
	}
	holders := rp.listedBut(func(box roster.Box) bool { return box == rp.self.Box })(rec)
	if rp.copyState(rec).Has() {
		return append([]roster.Box{rp.self.Box}, holders...)
	}
	return holders
}
