package keep

import (
	"context"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
)

// overdraftPart of the limit is more than the notes of new trash files take a full box past it. A
// box that is further over has a limit that may be mistyped.
const overdraftPart = 64

// clearTrashFor makes way for a readable version's copy that doesn't fit beside the trash, and
// reports whether it has. The bytes can't be stored first, so rehearse must fetch and check them
// all, without storing them, before any file goes.
//
// If an upload is in the way too, which may yet fail, it makes way only for a version that is short
// of floor copies.
func (k *TrustedHolder) clearTrashFor(ctx context.Context, rec object.Record, isFloorCopy bool, rehearse func() error) bool {
	if !k.couldClearTrashFor(rec) {
		return false
	}
	_, isRecorded := k.cfg.Ledger.Lookup(rec.Version)
	isShort := isFloorCopy && isRecorded && k.cfg.Census.BelowFloor(ctx, []object.Version{rec.Version})[rec.Version]
	mayClear := func() bool { return isShort || k.hasOnlyReadableCopies() }
	if !mayClear() || rehearse() != nil || !mayClear() {
		return false
	}
	defer k.trimming.Take()()
	k.collectLocked()
	lacking := k.lackingFor(rec)
	if lacking == 0 || k.shelf.trash.Refresh() != nil {
		return lacking == 0 // another copy has made the room meanwhile
	}
	room := k.trashRoom()
	room.Readable = custody.Space{} // which leaves the share to the next trimming
	return k.applyTrashRule(room, lacking)
}

// couldClearTrashFor reports whether a copy is readable, and would fit but for the trash.
func (k *TrustedHolder) couldClearTrashFor(rec object.Record) bool {
	return k.lackingFor(rec) > 0 && (!rec.Staged || k.cfg.Ledger.IsReadable(rec.Version))
}

// lackingFor is the bytes by which a copy doesn't fit. It is zero if the trash has too few, or the
// box is well over its limit without it.
func (k *TrustedHolder) lackingFor(rec object.Record) int64 {
	shares := k.shelf.budget.Shares()
	bytes := k.shelf.budget.Footprint(rec.Size)
	lacking := shares.Floor + shares.Kept + bytes - shares.Limit
	if lacking > min(bytes+shares.Limit/overdraftPart, shares.Trash) {
		return 0
	}
	return max(0, lacking)
}

func (k *TrustedHolder) hasOnlyReadableCopies() bool {
	defer k.trimming.Take()()
	k.collectLocked()
	readable := k.addUpReadable()
	shares := k.shelf.budget.Shares()
	return readable.Bytes+shares.Trash >= shares.Floor+shares.Kept
}
