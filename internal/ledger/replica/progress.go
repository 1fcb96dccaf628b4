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

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/blocking"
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
// one sector. A birthRecord, a changeRecord and a loanRecord follow it.
type progressRecord struct {
	Origin uint64
	// Written is how far the replica's log had been written during Boot, and Synced how far it is durable.
	// They differ only as earlier builds left them.
	Written, Synced object.Version
	Boot            [8]byte
}

func (r *progressRecord) reach(position object.Version) {
	r.Written = max(r.Written, position)
	r.Synced = max(r.Synced, position)
}

type progressFile struct {
	mu     sync.Mutex
	file   *os.File // nil if there is none
	record progressRecord
	birth  birth
	loan   loanRecord // never changed
	// mayCarry is set while the record on the disk, or the slot that is not next, covers all that has been shown.
	mayCarry bool
	nextSlot int

	// recordedAtStart is the position that the record had, which carriedAtStart may go beyond.
	recordedAtStart object.Version
	carriedAtStart  chain.Run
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
	f.loan, _, _ = cutChecked[loanRecord](rest[min(loanOffset, len(rest)):])
	if !p.isThisBoot(f.record) {
		f.record.Boot = p.bootMark()
		f.record.Written = f.record.Synced
	}
	f.recordedAtStart = f.record.Written
	f.carriedAtStart = furthestCarried(data, f.record.Origin)
	f.record.reach(f.carriedAtStart.Head.Position)
	file, unwritable := os.OpenFile(p.Path, os.O_WRONLY|os.O_CREATE, 0o600)
	f.file = file
	f.birth.open(file, data, rest)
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
	f.mu.Lock()
	defer f.mu.Unlock()
	err := f.writeRecordLocked(origin, position)
	if err == nil && f.file != nil {
		err = blocking.SyncData(f.file)
	}
	f.mayCarry = err == nil && f.file != nil
	return err
}

// writeRecordLocked is advance without the sync.
func (f *progressFile) writeRecordLocked(origin uint64, position object.Version) error {
	f.record.Origin = origin
	f.record.reach(position)
	if f.file == nil {
		return nil
	}
	beforeLoan := make([]byte, loanOffset)
	copy(beforeLoan, appendChecked(nil, f.birth.record()))
	data := append(appendChecked(nil, f.record), beforeLoan...)
	copy(data[changeOffset:], f.birth.encodedChange())
	return f.writeAt(appendChecked(data, f.loan), 0)
}

func (f *progressFile) close() error {
	if f.file == nil {
		return nil
	}
	return f.file.Close()
}

// recordProgressLocked comes before anyone can be told of a position. A box that can't record it goes on without.
func (r *Replica) recordProgressLocked(position object.Version) {
	r.noteProgressLocked(position)
	err := r.progress.advance(r.Origin(), position)
	if err != nil && !r.isProgressFailing {
		r.slog.Warn("can't record how far the ledger has got", "err", err)
	}
	r.isProgressFailing = err != nil
}

func (r *Replica) noteProgressLocked(position object.Version) {
	if position >= r.Noted() {
		r.note.write(r.Origin(), position)
	}
}
