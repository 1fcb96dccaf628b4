package keep

import (
	"errors"
	"io/fs"
	"slices"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A file goes between floor/ and kept/ by being renamed. So that needs no room, and the box is
// never without the bytes.

// Candidates implements repair.Keepers. Kept copies may outlast the last ordinary box, so it lists
// none only where trusted boxes are too many to ask.
func (k *TrustedHolder) Candidates() []roster.Box {
	const mostAsked = 32
	trustedHolders := k.membership().trustedHolders
	if len(trustedHolders) > mostAsked && !k.membership().hasOrdinary() {
		return nil
	}
	return custody.Boxes(trustedHolders)
}

// KeptState implements repair.Keepers.
func (k *TrustedHolder) KeptState(rec object.Record) custody.CopyState {
	c, found := k.shelf.look(rec.Upload)
	switch {
	case !found:
		return custody.Lacks
	case c.bad:
		return custody.Rotten
	}
	return custody.Holds
}

// UnverifiedChunk implements repair.Keepers.
func (k *TrustedHolder) UnverifiedChunk(rec object.Record, index int) ([]byte, error) {
	if k.KeptState(rec) == custody.Lacks || index < 0 || index >= rec.Chunks() {
		return nil, errAbsent
	}
	return k.shelf.readChunk(k.shelf.pathOf(rec.Upload), rec, index)
}

// Promote implements repair.Keepers.
func (k *TrustedHolder) Promote(rec object.Record, as store.Label, intent []byte) error {
	if !k.shelf.Has(rec) {
		return errAbsent
	}
	err := k.shelf.moveToFloor(k.cfg.Floor, rec, as, intent)
	if err != nil {
		return errors.Join(err, k.shelf.verify(rec)) // which condemns the copy if it is at fault
	}
	k.lookSoon(rec.Version, changed)
	return nil
}

// moveToFloor leaves the files unlocked while the floor hashes and syncs this one, so that many
// can share a sync. Both are charged for it meanwhile.
func (s *Shelf) moveToFloor(floor *store.Floor, rec object.Record, as store.Label, intent []byte) error {
	defer s.beginMove(rec.Upload)()
	err := floor.TakeIn(s.pathOf(rec.Upload), as, rec, intent)
	if err == nil {
		s.remove(rec.Upload)
	}
	return err
}

// Retire implements repair.Keepers. The floor copy may have counted as one of the two, and so
// becomes a kept copy.
func (k *TrustedHolder) Retire(rec object.Record) error {
	present, found := k.cfg.Ledger.Lookup(rec.Version)
	if !found {
		return object.Refuse(object.NotFound, "version %d has left the catalogue", rec.Version) // so its file goes by Discard, if at all
	}
	// A named box gives way only to names. So if there are just three others, each has this moment
	// read its copy again.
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
	if k.cfg.Floor.Touched(rec) {
		_ = k.cfg.Floor.Verify(rec) // which picks the good file if there are several
	}
	k.shelf.renew(rec.Upload)
	isKeptHere := k.KeptState(rec) != custody.Lacks
	moveOut := func(to string) error { return k.cfg.Floor.MoveOut(rec.Upload, to) }
	switch {
	case isKeptHere && k.shelf.verify(rec) == nil && k.shelf.Has(rec):
		return k.cfg.Floor.Remove(rec.Upload)
	case isMissing(k.cfg.Floor, rec.Upload):
		k.shelf.losses.add(rec.Version)
		return k.cfg.Floor.Remove(rec.Upload)
	case isKeptHere && k.cfg.Floor.Verify(rec) != nil: // either file may prove to be the good one
		return object.Refuse(object.NotNow, "neither of this box's copies of version %d can be read", rec.Version)
	case !k.cfg.Floor.Has(rec): // it counts once it has hashed right, and until then may have chunks that no other has
		k.shelf.losses.add(rec.Version)
		_, err := k.shelf.moveIn(rec, k.placeOf(rec), 0, moveOut)
		return err
	}
	return k.shelf.enter(rec, k.placeOf(rec), 0, moveOut)
}

func isMissing(floor *store.Floor, upload object.UploadID) bool {
	_, err := floor.Size(upload)
	return errors.Is(err, store.ErrAbsent) || errors.Is(err, fs.ErrNotExist)
}
