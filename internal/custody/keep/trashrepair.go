package keep

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/custody/trash"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

// What a rule erased should be in the trash in two sites. A trusted holder makes sure of that soon
// after it trashes a file, and of all its files after each sweep.

// trashRepairInterval gives the other trusted holders time to hear of an erasure.
const trashRepairInterval = 15 * time.Second

func (k *TrustedHolder) spreadTrashToTwoSites(ctx context.Context) {
	var recent []trash.File
	for sleep.For(ctx, trashRepairInterval) {
		if !k.isActive() || k.isUnsure() || k.isLeaving() {
			continue
		}
		due := recent
		recent = k.shelf.trash.TakeNew()
		if !k.needsReholding.Swap(false) && len(due) < trash.MaxNew {
			for page := range slices.Chunk(due, sweepPage) {
				k.repairTrash(ctx, page)
			}
			continue
		}
		err := k.eachTrashPage(ctx, func(page []trash.File) {
			k.repairTrash(ctx, page)
			sleep.For(ctx, longestPage)
		})
		if err != nil {
			k.needsReholding.Store(true)
		}
	}
}

// repairTrash offers those of some files that only one site has to the trusted holders of others,
// and any to a trusted holder whose own is not sound.
func (k *TrustedHolder) repairTrash(ctx context.Context, files []trash.File) {
	var failed atomic.Int64
	var offers errgroup.Group
	offers.SetLimit(maxFetching)
	for i, found := range k.surveyTrash(ctx, files) {
		counted := custody.Counted(slices.Concat(found.trash, found.floor, found.kept))
		findings, err := k.shelf.trash.Find(files[i].Upload)
		if err != nil {
			k.needsReholding.Store(true)
		}
		own := findings.Best()
		isWanted := len(counted) < custody.KeptSites || own == trash.Sound && len(found.unsound) > 0
		isBestToBeHad := own == trash.Sound || own > trash.Damaged && len(counted) == 0
		if !isWanted || !isBestToBeHad || ctx.Err() != nil || failed.Load() >= maxFetching {
			continue
		}
		if own == trash.Unexplained { // whoever takes it knows why it was erased, and will say
			counted = []roster.Member{k.self}
		} else if own == trash.Cleared {
			counted = custody.Counted(found.cleared)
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
