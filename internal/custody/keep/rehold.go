package keep

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

// What a rule released should be held in two sites. A keeper makes sure of that soon after it holds a file, and of all its files after each sweep.

// reholdInterval gives the other keepers time to hear of a release.
const reholdInterval = 15 * time.Second

func (k *Keeper) holdInTwoSites(ctx context.Context) {
	var recent []heldFile
	for sleep.For(ctx, reholdInterval) {
		if !k.isActive() || k.isUnsure() || k.isLeaving() || k.cfg.Ledger.Format() < catalog.Format5 { // an earlier build doesn't say what it holds
			continue
		}
		due := recent
		recent = k.shelf.takeNewlyHeld()
		isSweep := k.needsReholding.Swap(false) || len(due) == maxSoon
		if isSweep {
			due = k.shelf.listHeld()
		}
		for page := range slices.Chunk(due, sweepPage) {
			k.rehold(ctx, page)
			if isSweep {
				sleep.For(ctx, longestPage)
			}
		}
	}
}

// rehold offers those of some files that only one site has to the keepers of others, and any to a keeper whose own is not sound.
func (k *Keeper) rehold(ctx context.Context, files []heldFile) {
	records := make([]object.Record, len(files))
	for i, h := range files {
		records[i].Upload = h.upload
	}
	var failed atomic.Int64
	var offers errgroup.Group
	offers.SetLimit(maxFetching)
	for i, found := range k.surveyAll(ctx, records) {
		counted := custody.Counted(slices.Concat(found.held, found.floor, found.kept))
		own := k.shelf.conditionOf(files[i].upload)
		isWanted := len(counted) < custody.KeptSites || own == sound && len(found.unsound) > 0
		isBestToBeHad := own == sound || own == unexplained && len(counted) == 0
		if !isWanted || !isBestToBeHad || ctx.Err() != nil || failed.Load() >= maxFetching {
			continue
		}
		if own == unexplained { // whoever takes it knows why it was released, and will say
			counted = []roster.Member{k.self}
		}
		offers.Go(func() error {
			if k.isUnsure() || !k.offerHeld(ctx, files[i], counted, found.unsound) {
				failed.Add(1)
				k.needsReholding.Store(true)
			}
			return nil
		})
	}
	_ = offers.Wait() // none fails
}

func (s *Shelf) listHeld() []heldFile {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.held)
}

func (s *Shelf) takeNewlyHeld() []heldFile {
	s.mu.Lock()
	defer s.mu.Unlock()
	files := s.newlyHeld
	s.newlyHeld = nil
	return files
}
