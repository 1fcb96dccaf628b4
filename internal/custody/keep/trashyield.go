package keep

import (
	"context"
	"slices"

	"harborline.example/tidewater/internal/custody/trash"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

// yieldToLedger frees room for a ledger that has none, since the box refuses reads meanwhile. The
// shortage may pass, so only versions that another box shows are deleted for it.
func (k *TrustedHolder) yieldToLedger(ctx context.Context) {
	hasYielded := false
	for sleep.Tick(ctx, recountInterval) {
		isOutOfRoom := k.cfg.Ledger.IsOutOfRoom()
		if hasYielded && !isOutOfRoom {
			hasYielded = false
			k.shelf.losses.add(0) // so the others sweep, and offer them again
		}
		if k.shelf.trash.Count() == 0 || !isOutOfRoom {
			continue
		}
		hasYielded = true
		lacking := k.cfg.Ledger.Headroom()
		for _, v := range k.oldestShownElsewhere(ctx) {
			if lacking > 0 && k.shelf.trash.Drop(v.Files...) == nil {
				lacking -= k.shelf.trash.SpaceWithNotes(v.Files...).Bytes
			}
		}
		sleep.For(ctx, evictionRest) // for the ledger to catch up
	}
}

// oldestShownElsewhere gives those of the oldest versions whose every file another box has sound.
// Of two boxes that do so at once, neither shows its own, so neither has a witness.
func (k *TrustedHolder) oldestShownElsewhere(ctx context.Context) (spare []trash.Version) {
	var oldest []trash.Version
	var files []trash.File
	for v := range k.shelf.trash.Versions {
		if len(files) >= sweepPage || v.IsOutOfTurn {
			break
		}
		oldest = append(oldest, v)
		files = append(files, v.Files...)
	}
	isAnother := func(m roster.Member) bool { return m.Box != k.self.Box && !m.Draining }
	isOnlyHere := func(w whereabouts) bool { return !slices.ContainsFunc(w.trash, isAnother) }
	found := k.surveyTrash(ctx, files)
	for _, v := range oldest {
		if !slices.ContainsFunc(found[:len(v.Files)], isOnlyHere) && k.cfg.Ledger.IsOutOfRoom() {
			spare = append(spare, v)
		}
		found = found[len(v.Files):]
	}
	return spare
}
