package keep

import (
	"context"
	"errors"
	"io/fs"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/trash"
	"harborline.example/tidewater/internal/sys/durable"
	"harborline.example/tidewater/internal/sys/sleep"
)

// scrubTrash finds rot in the trash files while another trusted holder still has a good one. It
// deletes those that have been written off since they were trashed.
func (k *TrustedHolder) scrubTrash(ctx context.Context) {
	bin := k.shelf.trash
	for sleep.Tick(ctx, scrubRest) { // and whatever fails is tried again
		_ = bin.DropStrayNotes(ctx)
		_ = bin.Walk(func(f trash.File) bool {
			if k.isWrittenOff(f.Upload) && bin.Note(f).Condition() != trash.Sound {
				_ = bin.Drop(f)
				return true
			}
			_ = k.verifyTrash(f)
			return sleep.For(ctx, scrubTime(f.Size))
		})
	}
}

// verifyTrash reads a file and its note again, and lets the other trusted holders know if it no
// longer counts. It fails if the disk leaves that unknown. A file that has gone is not damaged.
func (k *TrustedHolder) verifyTrash(f trash.File) error {
	note := k.shelf.trash.Note(f)
	store.Uncache(k.shelf.disk, f.Path())
	hashes, err := hashFile(k.shelf.disk, f.Path(), f.Size)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil && (!durable.FileAtFault(err) || errors.Is(err, store.ErrStalled)) {
		return err
	}
	found := note.Condition()
	isGiven, isSame := note.CompareRoot(hashes.Root())
	if err != nil || isGiven && !isSame {
		found = trash.Damaged
	}
	if !k.shelf.trash.SetCondition(f, found) {
		return nil
	}
	k.shelf.losses.add(0) // so they sweep
	if found == trash.Damaged {
		k.cfg.Log.Warn("a trash file is corrupt or unreadable, and will be replaced if another trusted holder has it", "file", f.Path(), "err", err)
	}
	return nil
}
