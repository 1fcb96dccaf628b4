package keep

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer"
)

// firstCopiesTime is how long one request may go on beginning first copies. The versions that are left count as withheld.
const firstCopiesTime = 10 * time.Second

// Withheld implements api.Keepers.
func (k *Keeper) Withheld(ctx context.Context, versions []object.Version) map[object.Version]bool {
	if !k.isNeeded() {
		return nil
	}
	bare := k.findBare(ctx, versions)
	began := time.Now()
	withheld := map[object.Version]bool{}
	var mu sync.Mutex
	var copies errgroup.Group
	copies.SetLimit(maxWorking)
	for _, rec := range bare {
		copies.Go(func() error {
			isWithheld := time.Since(began) > firstCopiesTime || k.isWithheld(ctx, rec, nil)
			mu.Lock()
			defer mu.Unlock()
			withheld[rec.Version] = isWithheld
			return nil
		})
	}
	_ = copies.Wait() // none fails
	return withheld
}

// findBare lists those of some versions that need a keeper, and that none in reach has.
func (k *Keeper) findBare(ctx context.Context, versions []object.Version) (bare []object.Record) {
	var elsewhere []object.Record
	for _, v := range slices.Compact(slices.Sorted(slices.Values(versions))) {
		rec, found := k.cfg.Ledger.Lookup(v)
		if found && custody.IsExposed(rec, k.cfg.Ledger.Roster()) && !k.shelf.Has(rec) && !k.cfg.Floor.Has(rec) {
			elsewhere = append(elsewhere, rec)
		}
	}
	for page := range slices.Chunk(elsewhere, sweepPage) {
		for i, found := range k.surveyAll(ctx, page) {
			if len(found.floor)+len(found.kept) == 0 {
				bare = append(bare, page[i])
			}
		}
	}
	return bare
}

// isWithheld has a keeper make a version's first copy, and fetch the bytes unless they are given.
// It is true if one may have room, and did not get them.
func (k *Keeper) isWithheld(ctx context.Context, rec object.Record, bytes []byte) bool {
	for _, m := range peer.SlowLast(k.cfg.Net, custody.RankKeepers(k.inReach(), rec.Version)) {
		if m.Draining || m.Box != k.self.Box && k.cfg.Net.Link(m.Box).Suspect {
			continue
		}
		if result := k.order(ctx, m.Box, order{Record: rec, Urgent: true, Bytes: bytes}); result != declined {
			return result == unfetched
		}
	}
	return ctx.Err() != nil
}
