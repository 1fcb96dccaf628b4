// Package trash is the folder in which a trusted box keeps what a rule has erased: a plain file
// for each upload, and a note of what it was. They are served to nobody.
//
// The folder is the truth, and its operator may delete from it. A Bin remembers only its totals and
// its oldest files, so its memory does not grow with them. It decides nothing.
package trash

import (
	"context"
	"errors"
	"io/fs"
	"sync"

	"harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/sys/turn"
)

// MaxNew bounds the files that TakeNew gives.
const MaxNew = 1 << 16

// A Bin is one box's trash.
type Bin struct {
	disk   store.Disk
	budget *store.Budget
	index  index

	// changing is held while the folder is changed or counted. It guards the next two.
	changing turn.Turn
	queue    queue
	// expected are the files whose notes the last call of Expect has written.
	expected map[File]bool

	mu sync.Mutex // never held across I/O
	// size is what the files and their notes take, and count how many files there are.
	size  rules.Space
	count int
	// unsynced have notes that are yet to be synced, and added are those for TakeNew.
	unsynced, added []File
	// unwritten has the notes that the disk has yet to take.
	unwritten map[File]Note
}

// Open finds the trash on a disk, and charges it to the budget. On a disk that fails, it finds none
// until the next Recount.
func Open(disk store.Disk, budget *store.Budget) *Bin {
	b := &Bin{disk: disk, budget: budget, changing: turn.New(), unwritten: map[File]Note{}}
	b.index.open(disk)
	if b.Recount() != nil {
		_, _ = store.ListAtStart(disk, Dir) // which sets a damaged folder aside
		b.index.isBroken = true             // what has gone with that was not taken by an operator
		_ = b.Recount()
	}
	b.index.isWhole = b.queue.isWhole && b.count == 0 && !b.index.isBroken
	return b
}

// Count is how many files there are, apart from their notes.
func (b *Bin) Count() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.count
}

// Size is what they and their notes take.
func (b *Bin) Size() rules.Space {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.size
}

var noteSpace = rules.Space{Bytes: NoteBytes, Inodes: 1}

func (b *Bin) spaceOf(f File) rules.Space {
	return rules.Space{Bytes: b.budget.Footprint(f.Size), Inodes: 1}
}

// SpaceWithNotes is the most that some files take.
func (b *Bin) SpaceWithNotes(files ...File) (sum rules.Space) {
	for _, f := range files {
		sum = sum.Plus(b.spaceOf(f)).Plus(noteSpace)
	}
	return sum
}

// charge changes the totals.
func (b *Bin) charge(space rules.Space, files int) {
	b.budget.AddTrash(space.Bytes)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.size = b.size.Plus(space)
	b.count += files
}

func (b *Bin) refund(space rules.Space, files int) { b.charge(rules.Space{}.Less(space), -files) }

// Add has rename move a file in. It syncs nothing, since a rule may erase a thousand versions a
// second: see Expect. atBest is what is known of the bytes.
func (b *Bin) Add(f File, note Note, atBest Condition, rename func(to string) error) error {
	defer b.changing.Take()()
	isTaken, err := b.has(f.Path())
	for isTaken { // a box may have had both a floor copy and a kept one, and either may be the good one
		f.SinceMs++
		isTaken, err = b.has(f.Path())
	}
	if err != nil {
		return err
	}
	err = rename(f.Path())
	if err != nil && b.disk.MakeDir(Dir) == nil {
		err = rename(f.Path())
	}
	if err != nil {
		return err
	}
	b.charge(b.spaceOf(f), 1)
	if len(note) > 0 && !b.expected[f] {
		b.writeNoteOrKeep(f, note)
	}
	b.index.put(Finding{File: f, Condition: min(atBest, note.Condition())})
	b.queue.add(queued{File: f, whole: note.whole()})
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.added) < MaxNew {
		b.added = append(b.added, f)
	}
	return nil
}

func (b *Bin) has(path string) (bool, error) {
	_, err := b.disk.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// TakeNew gives the files that have been added since it was last called.
func (b *Bin) TakeNew() []File {
	b.mu.Lock()
	defer b.mu.Unlock()
	files := b.added
	b.added = nil
	return files
}

// Drop deletes files and their notes, as far as the disk will.
func (b *Bin) Drop(files ...File) (err error) {
	if len(files) == 0 {
		return nil
	}
	defer b.changing.Take()()
	gone := map[File]bool{}
	for _, f := range files {
		failure := b.disk.Remove(f.Path())
		switch {
		case failure == nil:
			b.refund(b.spaceOf(f), 1)
			b.index.put(Finding{File: f, Condition: Absent})
		case errors.Is(failure, fs.ErrNotExist):
			b.queue.isStale = true
		default:
			err = failure
			continue
		}
		gone[f] = true
		b.dropNote(f)
	}
	b.queue.remove(gone)
	return err
}

func (b *Bin) dropNote(f File) {
	delete(b.expected, f)
	if b.disk.Remove(f.notePath()) == nil {
		b.refund(noteSpace, 0)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.unwritten, f)
}

// Walk visits the files, in no order, until visit returns false. It holds no lock meanwhile.
func (b *Bin) Walk(visit func(File) bool) error {
	return b.walkNames(func(f File, isNote bool) bool { return isNote || visit(f) })
}

func (b *Bin) walkNames(visit func(f File, isNote bool) bool) error {
	err := b.disk.Walk(Dir, func(name string) bool {
		f, isNote, ok := parseName(name)
		return !ok || visit(f, isNote)
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// DropStrayNotes deletes the notes whose files have gone.
func (b *Bin) DropStrayNotes(ctx context.Context) error {
	return b.walkNames(func(f File, isNote bool) bool {
		if isNote {
			b.dropNoteIfStray(f)
		}
		return ctx.Err() == nil
	})
}

func (b *Bin) dropNoteIfStray(f File) {
	defer b.changing.Take()()
	hasFile, err := b.has(f.Path())
	if !hasFile && err == nil {
		b.dropNote(f)
	}
}
