package keep

import (
	"errors"
	"slices"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A file goes between floor/ and kept/ by being renamed. So that needs no room, and the box is never without the bytes.

// Keeps implements repair.Keepers.
func (k *Keeper) Keeps(rec object.Record) bool { return k.shelf.Has(rec) }

// Promote implements repair.Keepers.
func (k *Keeper) Promote(rec object.Record, as store.Label, intent []byte) error {
	if !k.shelf.Has(rec) {
		return errAbsent
	}
	err := k.cfg.Floor.TakeIn(keptPath(rec.Upload, rec.Size), as, rec, intent)
	if err != nil {
		return errors.Join(err, k.shelf.verify(rec)) // which condemns the copy if it is at fault
	}
	k.shelf.remove(rec.Upload)
	k.lookSoon(rec.Version, changed)
	return nil
}

// Retire implements repair.Keepers. The floor copy may have counted as one of the two, and so becomes a kept copy.
func (k *Keeper) Retire(rec object.Record) error {
	present, found := k.cfg.Ledger.Lookup(rec.Version)
	if !found {
		return object.Refuse(object.NotFound, "version %d has left the catalogue", rec.Version) // so its file goes by Discard, if at all
	}
	// A named box gives way only to names. So if there are just three others, each has this moment read its copy again.
	others := slices.DeleteFunc(slices.Clone(present.Holders), func(box roster.Box) bool { return box == k.self.Box })
	haveVouched := len(others) == custody.FloorBoxes && len(others) < len(present.Holders) && slices.Equal(present.Holders, rec.Holders)
	isWanted := k.isNeeded() && custody.IsExposed(present, k.cfg.Ledger.Roster()) && !(haveVouched && k.namesSuffice(others))
	if !isWanted {
		return k.cfg.Floor.Remove(rec.Upload)
	}
	defer k.lookSoon(rec.Version, changed)
	if k.cfg.Floor.Stalled() {
		return store.ErrStalled
	}
	if !k.cfg.Floor.Has(rec) {
		k.shelf.losses.add(rec.Version)
		return k.cfg.Floor.Remove(rec.Upload)
	}
	k.shelf.renew(rec.Upload)
	if k.shelf.Has(rec) && k.shelf.verify(rec) == nil {
		return k.cfg.Floor.Remove(rec.Upload)
	}
	_, err := k.shelf.enter(rec, 0, func(to string) error { return k.cfg.Floor.MoveOut(rec.Upload, to) })
	return err
}

// Discard implements repair.Keepers. A trusted box holds the file, unless it saw that no rule released it.
func (k *Keeper) Discard(was object.Record, wasSeen bool) (err error) {
	k.releases.mu.Lock()
	byRule, isByRule := k.releases.onFloor[was.Upload]
	k.releases.mu.Unlock()
	switch {
	case isByRule:
		err = k.shelf.holdFloorCopy(k.cfg.Floor, byRule, k.ledgerMs())
	case !wasSeen && k.isWorthHolding(was):
		err = k.shelf.holdFloorCopy(k.cfg.Floor, was, k.ledgerMs())
	default:
		err = k.cfg.Floor.Remove(was.Upload)
	}
	if err == nil {
		k.releases.mu.Lock()
		defer k.releases.mu.Unlock()
		delete(k.releases.onFloor, was.Upload)
	}
	return err
}
