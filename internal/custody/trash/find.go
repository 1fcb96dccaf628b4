package trash

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"harborline.example/tidewater/internal/object"
)

// ErrUnindexed means that the trash may have a file which can't be found just now.
var ErrUnindexed = errors.New("the index of the trash is being rebuilt")

// Findings are what a Bin knows of one upload.
type Findings struct {
	Files []Finding
	// IsTakenAway says that it has no file, since somebody else has deleted that.
	IsTakenAway bool
}

// Best is the condition of the best file.
func (f Findings) Best() (best Condition) {
	for _, file := range f.Files {
		best = max(best, file.Condition)
	}
	return best
}

// UpTo lists the files that are in a condition, or a worse one.
func (f Findings) UpTo(c Condition) (files []File) {
	for _, file := range f.Files {
		if file.Condition <= c {
			files = append(files, file.File)
		}
	}
	return files
}

// Find gives an upload's files. With an error, it gives those that it could find.
func (b *Bin) Find(upload object.UploadID) (found Findings, err error) {
	listed, isSure := b.index.find(upload)
	if !isSure {
		err = ErrUnindexed
	}
	for _, f := range listed {
		isThere, failure := b.has(f.Path())
		if failure != nil {
			f.Condition = Damaged
		}
		if isThere || failure != nil {
			found.Files = append(found.Files, f)
		}
	}
	found.IsTakenAway = len(listed) > 0 && len(found.Files) == 0
	return found, err
}

// SetCondition reports whether a file is still in the trash, and is worse than was thought.
func (b *Bin) SetCondition(f File, c Condition) (isWorse bool) {
	was, isListed := b.conditionOf(f)
	if isListed && was == c {
		return false
	}
	defer b.changing.Take()()
	isThere, err := b.has(f.Path())
	if !isThere && err == nil {
		return false
	}
	b.index.put(Finding{File: f, Condition: c})
	return c < was
}

func (b *Bin) conditionOf(f File) (_ Condition, isListed bool) {
	listed, _ := b.index.find(f.Upload)
	place := slices.IndexFunc(listed, func(other Finding) bool { return other.File == f })
	if place < 0 {
		return Absent, false
	}
	return listed[place].Condition, true
}

// MendIndex has the index list every file, unless it does. One that has failed is begun afresh.
func (b *Bin) MendIndex(ctx context.Context) error {
	x := &b.index
	isWhole, err := x.discardIfBroken()
	if isWhole || err != nil {
		return err
	}
	err = b.Walk(func(f File) bool {
		if _, isListed := b.conditionOf(f); !isListed {
			b.SetCondition(f, b.Note(f).Condition())
		}
		defer x.using.Take()()
		return ctx.Err() == nil && !x.isBroken
	})
	defer x.using.Take()()
	x.isWhole = err == nil && ctx.Err() == nil && !x.isBroken
	if !x.isWhole {
		return errors.Join(ErrUnindexed, err)
	}
	return nil
}

func (x *index) discardIfBroken() (isWhole bool, _ error) {
	defer x.using.Take()()
	if !x.isBroken {
		return x.isWhole, nil
	}
	err := x.disk.Remove(indexPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	x.pages = 0
	x.isBroken = false
	return false, nil
}
