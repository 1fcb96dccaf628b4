package keep

import (
	"context"
	"errors"
	"io/fs"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/trash"
	"harborline.example/tidewater/internal/object"
)

// A rule may erase what its operator meant to keep: after a restore from images of disks, nothing
// shows that the rule had been lifted. So those bytes move to the trash.

// moveCopyToTrash moves a kept copy there, if there is one.
func (s *Shelf) moveCopyToTrash(upload object.UploadID, note trash.Note, sinceMs int64) {
	c, found := s.look(upload)
	if !found {
		return
	}
	f := trash.File{Upload: upload, Size: c.size, SinceMs: sinceMs}
	err := s.trash.Add(f, note, trash.Sound, func(to string) error { return s.moveOut(upload, to) })
	if errors.Is(err, fs.ErrNotExist) && s.lacksFileOf(upload) {
		s.remove(upload)
	}
}

func (s *Shelf) lacksFileOf(upload object.UploadID) bool {
	_, err := s.disk.Stat(s.pathOf(upload))
	return errors.Is(err, fs.ErrNotExist)
}

// moveOut leaves a kept copy at another path, for which the caller answers from then on.
func (s *Shelf) moveOut(upload object.UploadID, to string) error {
	defer s.lockFiles()()
	defer s.beginMove(upload)()
	c, found := s.look(upload)
	if !found {
		return errAbsent
	}
	err := s.disk.Rename(c.path(upload), to)
	if err == nil {
		s.forget(upload)
		s.budget.AddKept(-s.budget.Footprint(c.size))
	}
	return err
}

// trashFloorCopy is moveCopyToTrash for a version of which the box has a floor copy. If that has
// several files, any may be the good one.
func (s *Shelf) trashFloorCopy(floor *store.Floor, e *erasure) error {
	for {
		_, hasFile := floor.Label(e.was.Upload)
		if !hasFile {
			return nil
		}
		err := s.trashFloorFile(floor, e)
		if err != nil {
			return err
		}
	}
}

// trashFloorFile trashes the file that is in use, or removes it if it has no bytes to be had.
func (s *Shelf) trashFloorFile(floor *store.Floor, e *erasure) error {
	upload := e.was.Upload
	size, err := floor.Size(upload)
	if floor.Corrupt(e.was) || err == nil && size == 0 || err != nil && isMissing(floor, upload) {
		return floor.RemoveOne(upload)
	}
	if err != nil && e.was.Size == 0 {
		return err
	}
	if err != nil {
		size = e.was.Size
	}
	f := trash.File{Upload: upload, Size: size, SinceMs: e.sinceMs}
	return s.trash.Add(f, e.note, trash.Sound, func(to string) error { return floor.MoveOut(upload, to) })
}

// eachTrashPage visits all the trash, a survey's worth at a time. It fails if it has missed any.
func (k *TrustedHolder) eachTrashPage(ctx context.Context, visit func([]trash.File)) error {
	var page []trash.File
	err := k.shelf.trash.Walk(func(f trash.File) bool {
		page = append(page, f)
		if len(page) == sweepPage {
			visit(page)
			page = nil
		}
		return ctx.Err() == nil
	})
	if len(page) > 0 {
		visit(page)
	}
	return errors.Join(err, ctx.Err())
}

func (k *TrustedHolder) surveyTrash(ctx context.Context, files []trash.File) []whereabouts {
	records := make([]object.Record, len(files))
	for i, f := range files {
		records[i].Upload = f.Upload
	}
	return k.surveyAll(ctx, records)
}

// shownTrash is the condition of the trash that other boxes may count on. A box that has no room
// for its ledger shows none, since it may be about to delete it on their word.
func (k *TrustedHolder) shownTrash(upload object.UploadID) trash.Condition {
	if k.shelf.trash.Count() == 0 || k.cfg.Ledger.IsOutOfRoom() {
		return trash.Absent
	}
	found, _ := k.shelf.trash.Find(upload)
	return found.Best()
}
