package trash

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"harborline.example/tidewater/internal/object"
)

const (
	// Dir is the trash's folder on a disk.
	Dir        = "released"
	noteSuffix = ".txt"
)

// A File has the bytes of one upload: a version, or a part of one. Its name has all of these fields.
type File struct {
	Upload object.UploadID
	Size   int64
	// SinceMs is the ledger's time at the erasure, which a version's parts share.
	SinceMs int64
}

func (f File) name() string { return fmt.Sprintf("%d-%x.%d", f.SinceMs, f.Upload, f.Size) }

// Path is where it lies on a disk.
func (f File) Path() string { return Dir + "/" + f.name() }

func (f File) notePath() string { return f.Path() + noteSuffix }

// parseName reads the name of a file, or of its note. ok is false for any other.
func parseName(name string) (f File, isNote, ok bool) {
	name, isNote = strings.CutSuffix(name, noteSuffix)
	since, rest, _ := strings.Cut(name, "-")
	id, size, _ := strings.Cut(rest, ".")
	decoded, _ := hex.DecodeString(id) // the comparison shows any fault
	copy(f.Upload[:], decoded)
	f.SinceMs, _ = strconv.ParseInt(since, 10, 64)
	f.Size, _ = strconv.ParseInt(size, 10, 64)
	return f, isNote, f.Size > 0 && f.Size <= object.MaxBytes && f.name() == name
}
