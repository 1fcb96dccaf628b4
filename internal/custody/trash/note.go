package trash

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
)

const (
	// NoteBytes is the most that a note has, and what it is charged.
	NoteBytes = store.BlockBytes
	// clearedLine ends the note of a file whose erasure its holder missed, if the ledger shows that much.
	clearedLine = "erased: not by a publisher\n"
	// maxNoteSyncs is how many notes are synced at once.
	maxNoteSyncs = 32
	// maxUnwritten bounds the notes that wait for a full disk, to a few megabytes. The bytes are
	// worth keeping without them.
	maxUnwritten = 1 << 14
)

var errUnwritten = errors.New("the disk has not taken it")

// A Condition is how good a file is. A trusted holder that has a Sound one replaces the others.
// A Cleared one counts as one of the two only while there is no Sound one, and the rest never do.
// The index has these numbers.
type Condition uint8

// These are in order, from the worst.
const (
	Absent      Condition = iota
	Damaged               // it can't be read, or lacks the root that its note gives
	Unexplained           // no note says that a rule erased it
	Cleared               // nor that, but its note says that no publisher did
	Sound
)

// A Note tells an operator what a file was, in lines of "field: value". It may be empty.
type Note []byte

// NoteOf has whatever is known of a file, and is empty if its name is not. version is the record
// that it was read by, which for a part is not its own. The date is there only if a rule is known
// to have erased it.
func NoteOf(file, version object.Record, isByRule bool) Note {
	if file.Name == "" {
		return nil
	}
	note := fmt.Appendf(nil, "name: %s\n", file.Name.Printable())
	if version.Version != 0 {
		note = fmt.Appendf(note, "version: %d\n", version.Version)
	}
	if version.IsLarge() {
		note = fmt.Appendf(note, "length: %d\n", version.Size)
	}
	if isByRule {
		note = fmt.Appendf(note, "published: %s\n", time.UnixMilli(version.PublishedUnixMs).UTC().Format(time.RFC3339))
	}
	if file.Root != (object.Hash{}) {
		note = fmt.Appendf(note, "root: %x\n", file.Root[:])
	}
	return fmt.Appendf(note, "content-type: %s\n", version.ContentType)
}

// AsCleared adds that no publisher erased the file.
func (n Note) AsCleared() Note { return Note(cmp.Or(string(n), "name: \n") + clearedLine) }

// Condition is that of an undamaged file with this note.
func (n Note) Condition() Condition {
	switch {
	case bytes.Contains(n, []byte("\npublished: ")):
		return Sound
	case bytes.HasSuffix(n, []byte("\n"+clearedLine)):
		return Cleared
	}
	return Unexplained
}

// CompareRoot reports whether the note gives a root, as an earlier release's doesn't, and whether
// that is this one.
func (n Note) CompareRoot(root object.Hash) (isGiven, isSame bool) {
	return bytes.Contains(n, []byte("\nroot: ")), bytes.Contains(n, fmt.Appendf(nil, "\nroot: %x\n", root[:]))
}

var partNote = regexp.MustCompile(`^name: (.*)\.part-\d{5,}-\d{11,}\n(version: \d+\nlength: )?`)

// A wholeID is the same for the parts of one version. If their notes don't say which version that
// was, it is the same for all the parts of a name.
type wholeID uint64

const (
	unread wholeID = iota
	// alone is that of a file which is no part.
	alone
)

func (n Note) whole() wholeID {
	found := partNote.FindSubmatch(n)
	if found == nil {
		return alone
	}
	sum := sha256.Sum256(slices.Concat(found[1], []byte("\n"), found[2]))
	return wholeID(binary.BigEndian.Uint64(sum[:]))
}

// Note is empty if a file has none that can be read.
func (b *Bin) Note(f File) Note {
	b.mu.Lock()
	unwritten := b.unwritten[f]
	b.mu.Unlock()
	if unwritten != nil {
		return unwritten
	}
	stamp, err := b.disk.Stat(f.notePath())
	note := make(Note, min(stamp.Bytes, NoteBytes))
	if err != nil || store.ReadFull(b.disk, f.notePath(), note, 0) != nil {
		return nil
	}
	return note
}

// writeNote needs b.changing.
func (b *Bin) writeNote(f File, note Note) error {
	out, err := b.disk.Edit(f.notePath()) // as a try on a full disk leaves it
	if errors.Is(err, fs.ErrNotExist) {
		out, err = b.disk.Create(f.notePath())
		if err == nil {
			b.charge(noteSpace, 0)
		}
	}
	if err == nil {
		note = note[:min(len(note), NoteBytes)]
		_, err = out.WriteAt(note, 0)
		err = errors.Join(err, out.Truncate(int64(len(note))), out.Close())
	}
	return err
}

// writeNoteOrKeep leaves the rest to SyncNotes, and reports whether the disk has taken the note.
func (b *Bin) writeNoteOrKeep(f File, note Note) bool {
	err := b.writeNote(f, note)
	b.mu.Lock()
	defer b.mu.Unlock()
	if err == nil {
		delete(b.unwritten, f)
		b.unsynced = append(b.unsynced, f)
	} else if len(b.unwritten) < maxUnwritten {
		b.unwritten[f] = note
	}
	return err == nil
}

// Expect makes the notes of files that are about to be added durable, all together. Nothing else
// says what a file was once it has moved.
func (b *Bin) Expect(notes map[File]Note) {
	if len(notes) == 0 {
		return
	}
	defer b.changing.Take()()
	b.expected = map[File]bool{}
	if hasDir, _ := b.has(Dir); !hasDir {
		_ = b.disk.MakeDir(Dir) // or Add says why not
	}
	for f, note := range notes {
		if isTaken, err := b.has(f.Path()); !isTaken && err == nil && b.writeNote(f, note) == nil {
			b.expected[f] = true
		}
	}
	b.syncAll(slices.Collect(maps.Keys(b.expected))) // a new file's sync commits its name too
}

func (b *Bin) retryNotes() {
	defer b.changing.Take()()
	b.mu.Lock()
	unwritten := maps.Clone(b.unwritten)
	b.mu.Unlock()
	for f, note := range unwritten {
		if !b.writeNoteOrKeep(f, note) {
			return
		}
	}
}

// SyncNotes writes the notes that the disk had refused, and syncs the latest together, so that they
// share the file system's commits.
func (b *Bin) SyncNotes() {
	b.retryNotes()
	b.mu.Lock()
	files := b.unsynced
	b.unsynced = nil
	b.mu.Unlock()
	b.syncAll(files)
}

func (b *Bin) syncAll(files []File) {
	var syncs errgroup.Group
	syncs.SetLimit(maxNoteSyncs)
	for _, f := range files {
		syncs.Go(func() error { return b.syncNote(f) })
	}
	_ = syncs.Wait() // the scrub finds any that a power cut spoils
}

func (b *Bin) syncNote(f File) error {
	note, err := b.disk.Edit(f.notePath())
	if err != nil {
		return err
	}
	return errors.Join(note.Sync(), note.Close())
}

// Sync makes the names and notes of an upload's files durable, for a box that will count on them.
func (b *Bin) Sync(upload object.UploadID) error {
	found, err := b.Find(upload)
	for _, f := range found.Files {
		b.mu.Lock()
		isUnwritten := b.unwritten[f.File] != nil
		b.mu.Unlock()
		if failure := b.syncNote(f.File); isUnwritten || failure != nil && !errors.Is(failure, fs.ErrNotExist) {
			return fmt.Errorf("sync the note of %s: %w", f.Path(), cmp.Or(failure, errUnwritten))
		}
	}
	return errors.Join(err, b.disk.SyncDir(Dir))
}
