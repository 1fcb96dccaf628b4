package keep

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

// What a rule erased should be in the trash in two sites. A trusted holder makes sure of that soon after it trashes a file, and of all its files after each sweep.

// trashRepairInterval gives the other trusted holders time to hear of an erasure.
const trashRepairInterval = 15 * time.Second

func (k *TrustedHolder) spreadTrashToTwoSites(ctx context.Context) {
	var recent []trashFile
	for sleep.For(ctx, trashRepairInterval) {
		if !k.isActive() || k.isUnsure() || k.isLeaving() {
			continue
		}
		due := recent
		recent = k.shelf.takeNewlyTrashed()
		isSweep := k.needsReholding.Swap(false) || len(due) == maxSoon
		if isSweep {
			due = k.shelf.listTrash()
		}
		for page := range slices.Chunk(due, sweepPage) {
			k.repairTrash(ctx, page)
			if isSweep {
				sleep.For(ctx, longestPage)
			}
		}
	}
}

// repairTrash offers those of some files that only one site has to the trusted holders of others, and any to a trusted holder whose own is not sound.
func (k *TrustedHolder) repairTrash(ctx context.Context, files []trashFile) {
	records := make([]object.Record, len(files))
	for i, h := range files {
		records[i].Upload = h.upload
	}
	var failed atomic.Int64
	var offers errgroup.Group
	offers.SetLimit(maxFetching)
	for i, found := range k.surveyAll(ctx, records) {
		counted := custody.Counted(slices.Concat(found.trash, found.floor, found.kept))
		own := k.shelf.conditionOf(files[i].upload)
		isWanted := len(counted) < custody.KeptSites || own == sound && len(found.unsound) > 0
		isBestToBeHad := own == sound || own == unexplained && len(counted) == 0
		if !isWanted || !isBestToBeHad || ctx.Err() != nil || failed.Load() >= maxFetching {
			continue
		}
		if own == unexplained { // whoever takes it knows why it was erased, and will say
			counted = []roster.Member{k.self}
		}
		offers.Go(func() error {
			if k.isUnsure() || !k.offerTrash(ctx, files[i], counted, found.unsound) {
				failed.Add(1)
				k.needsReholding.Store(true)
			}
			return nil
		})
	}
	_ = offers.Wait() // none fails
}

func (s *Shelf) listTrash() []trashFile {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.trash)
}

func (s *Shelf) takeNewlyTrashed() []trashFile {
	s.mu.Lock()
	defer s.mu.Unlock()
	files := s.newlyTrashed
	s.newlyTrashed = nil
	return files
}
