package replica

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/durable"
)

// Progress says where a box records how far its replica has got. That is on another disk than the
// replica, so a replica that is found to be short of it has been lost, or put back from a copy.
type Progress struct {
	// Path is the file. With none, nothing is recorded.
	Path string
	// Boot names this run of the machine's kernel, if that can be known. What was written
	// without a sync outlives the process, but can't be counted on in another boot.
	Boot string
	// Note, if set, is a file in memory that has the position too. No image of a disk has that, and a reboot ends it.
	Note string
}

// A progressRecord is the file's content, before a checksum. It is overwritten in place, within
// one sector. A birthRecord follows it.
type progressRecord struct {
	Origin uint64
	// Written is how far the replica's log had been written during Boot, and Synced how far it is durable.
	// They differ only as earlier builds left them.
	Written, Synced object.Version
	Boot            [8]byte
}

type progressFile struct {
	mu     sync.Mutex
	file   *os.File // nil if there is none
	record progressRecord
	birth  birth
}

// openProgress reads the record for a replica of some origin, which is zero if the replica is empty.
// A record that is damaged, or another ledger's, says nothing. The result is usable even with an error.
func openProgress(p Progress, origin uint64) (*progressFile, error) {
	f := new(progressFile)
	if p.Path == "" {
		return f, nil
	}
	data, err := os.ReadFile(p.Path)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	found, rest, intact := cutChecked[progressRecord](data)
	if intact && (origin == 0 || origin == found.Origin) {
		f.record = found
	} else {
		rest = nil
	}
	if !p.isThisBoot(f.record) {
		f.record.Boot = p.bootMark()
		f.record.Written = f.record.Synced
	}
	file, unwritable := os.OpenFile(p.Path, os.O_WRONLY|os.O_CREATE, 0o600)
	f.file = file
	f.birth.open(p.Path, rest, p.Boot != "" && !p.isThisBoot(found))
	if !intact && unwritable == nil {
		unwritable = durable.SyncDir(filepath.Dir(p.Path))
	}
	return f, errors.Join(err, unwritable)
}

func (p Progress) bootMark() [8]byte {
	sum := sha256.Sum256([]byte(p.Boot))
	return [8]byte(sum[:])
}

// isThisBoot reports whether a record is sure to be of this run of the kernel, so that no write after it has been lost.
func (p Progress) isThisBoot(r progressRecord) bool { return p.Boot != "" && r.Boot == p.bootMark() }

// cutChecked reads what appendChecked wrote at the start of data. It gives a zero T unless the checksum is right.
func cutChecked[T any](data []byte) (_ T, rest []byte, intact bool) {
	var found, none T
	_, err := binary.Decode(data, binary.BigEndian, &found)
	rest, intact = bytes.CutPrefix(data, appendChecked(nil, found))
	if err != nil || !intact {
		return none, nil, false
	}
	return found, rest, true
}

// appendChecked appends a value of fixed size, and its checksum.
func appendChecked(to []byte, value any) []byte {
	data, _ := binary.Append(to, binary.BigEndian, value)
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data[len(to):]))
}

func (f *progressFile) read() progressRecord {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.record
}

// advance durably records a position. It never goes back, so a second start on an old disk knows what the first did.
func (f *progressFile) advance(origin uint64, position object.Version) error {
	return f.update(func() {
		f.record.Origin = origin
		f.record.Written = max(f.record.Written, position)
		f.record.Synced = max(f.record.Synced, position)
	})
}

func (f *progressFile) update(change func()) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
	if f.file == nil {
		return nil
	}
	data := appendChecked(appendChecked(nil, f.record), f.birth.record())
	if _, err := f.file.WriteAt(data, 0); err != nil {
		return err
	}
	return f.file.Sync()
}

func (f *progressFile) close() error {
	if f.file == nil {
		return nil
	}
	return f.file.Close()
}

// recordProgressLocked comes before anyone can be told of a position. A box that can't record it goes on without.
func (r *Replica) recordProgressLocked(position object.Version) {
	origin := r.Origin()
	if position >= r.Noted() {
		r.note.write(origin, position)
	}
	err := r.progress.advance(origin, position)
	if err != nil && !r.isProgressFailing {
		r.slog.Warn("can't record how far the ledger has got", "err", err)
	}
	r.isProgressFailing = err != nil
}
