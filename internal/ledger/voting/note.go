package voting

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
)

// A seat that may vote notes how far its file has got, before each answer, in a folder that is in memory. No image of a disk has that
// note, and a reboot ends it. So a file that has all that the note says is the very one that the seat last answered by.

type seatNote struct {
	Edition uint64
	Bytes   int64
	// Next, unless zero, is the edition of a file that has all of this one, and is about to take its place.
	Next uint64
}

func notePath(dir string, seat uint64) string {
	return filepath.Join(dir, "seat-"+strconv.FormatUint(seat, 16))
}

func (d *seatDisk) note() error { return d.noteWith(0) }

// noteWith overwrites the note in one write, so that a process which is killed leaves the old one or the new.
// If it can't, the old one must go, since a copy of the disk might match it.
func (d *seatDisk) noteWith(next uint64) error {
	if d.noteDir == "" {
		return nil
	}
	file, err := os.OpenFile(notePath(d.noteDir, d.id), os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		err = errors.Join(binary.Write(file, binary.BigEndian, seatNote{Edition: d.edition, Bytes: d.file.Size(), Next: next}), file.Close())
	}
	if err != nil {
		return d.forgetNote(d.noteDir)
	}
	return nil
}

func (d *seatDisk) forgetNote(dir string) error {
	if dir == "" {
		return nil
	}
	if err := os.Remove(notePath(dir, d.id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("remove the note of seat %d: %w", d.id, err)
	}
	return nil
}

// matchesNote reports whether the file has everything that the seat had synced when it last answered, within this boot.
func (d *seatDisk) matchesNote(dir string) bool {
	if dir == "" {
		return false
	}
	data, _ := os.ReadFile(notePath(dir, d.id)) // one that can't be read says nothing
	var note seatNote
	data = append(data, make([]byte, binary.Size(note.Next))...) // the last release wrote none
	_, err := binary.Decode(data, binary.BigEndian, &note)
	return err == nil && (note.Edition == d.edition && note.Bytes <= d.file.Size() || note.Next != 0 && note.Next == d.edition)
}
