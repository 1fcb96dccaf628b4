package engine

import (
	"context"
	"errors"
	"time"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
)

const (
	// What the table has learned is saved now and then, with no sync: losing it costs only a slower morning.
	savedFolder = "placement"
	savedPath   = "placement/table"
	savingPath  = "placement/table.new"
	// It is saved early, at the next saveTick, if more than one read in unsavedOneIn has come since the last save.
	saveTick     = time.Minute
	unsavedOneIn = 4
	// maxSavedBytes is several times the largest table.
	maxSavedBytes = 256 << 20
)

// restore loads the table, and tells it of the copies that are on the disk.
func (e *Engine) restore() {
	e.table.Restore(e.load(), e.now())
	for _, piece := range e.Cache.Pieces(0) {
		held := e.Cache.Held(piece)
		if !e.table.Knows(piece) { // it came after the last save
			f := placement.Facts{Piece: piece, Bytes: int32(held.Bytes(object.PieceBytes)), Floor: farthest}
			if rec, ok := e.Catalog.Lookup(piece.Version); ok && piece.Index < rec.Pieces() {
				f = e.facts(rec, piece.Index)
			}
			e.table.List(f, e.now())
		}
		e.table.Hold(piece, held)
	}
}

func (e *Engine) load() []byte {
	if e.Disk == nil {
		return nil
	}
	stamp, err := e.Disk.Stat(savedPath)
	if err != nil || stamp.Bytes > maxSavedBytes {
		return nil
	}
	saved := make([]byte, stamp.Bytes)
	_ = store.ReadFull(e.Disk, savedPath, saved, 0) // its hash will tell
	return saved
}

// keepSaved saves the table while it changes, and once more when ctx ends. A young table is saved more
// often, since a start must look up in the catalogue every copy that came after the last save.
func (e *Engine) keepSaved(ctx context.Context) {
	ticker := time.NewTicker(saveTick)
	defer ticker.Stop()
	var waited time.Duration
	for savedAt := e.reads(); e.Disk != nil && ctx.Err() == nil; {
		select {
		case <-ticker.C:
			waited += saveTick
		case <-ctx.Done():
		}
		reads := e.reads()
		isDue := waited >= e.Scales.Steady() || ctx.Err() != nil || (reads-savedAt)*unsavedOneIn > reads
		if isDue && reads != savedAt && e.save() == nil {
			savedAt = reads
			waited = 0
		}
	}
}

func (e *Engine) save() error {
	e.mu.Lock()
	saved := e.table.Save(e.now())
	e.mu.Unlock()
	if err := e.Disk.MakeDir(savedFolder); err != nil {
		return err
	}
	f, err := e.Disk.Create(savingPath)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(saved.Encode(), 0)
	err = errors.Join(err, f.Close())
	if err != nil {
		return errors.Join(err, e.Disk.Remove(savingPath))
	}
	return e.Disk.Rename(savingPath, savedPath)
}
