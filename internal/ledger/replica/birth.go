package replica

import (
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// changeOffset is where the progress file has its changeRecord: after the birthRecord, in bytes that earlier builds zero.
	changeOffset = 60
	// changeSlack is how much later than its changeRecord a file may have been changed by its own
	// box. A power cut can keep the time of a write that followed a sync, and lose its bytes.
	changeSlack = 3 * time.Second
)

// A birth tells whether the progress file is a copy, by the times at which the file system made it
// and last changed it. No program can set those. A copy may come from an old backup, and without
// the note in memory nothing else on the machine shows that.
// An image of a whole file system keeps both times, and passes for the original.
type birth struct {
	// unixNs is zero where the file system keeps no such time.
	unixNs int64
	// isCopy is set until a leader confirms the replica, or that has all that the note says.
	isCopy atomic.Bool
	// changedUnixNs is what the file's changeRecord says.
	changedUnixNs atomic.Int64
	addingTail    sync.Once
}

// A birthRecord is a birth as the progress file stores it.
type birthRecord struct {
	// Tag tells it from what earlier builds kept in its place.
	Tag    [4]byte
	UnixNs int64
	// IsCopy keeps a copy in doubt through further restarts.
	IsCopy bool
}

// A changeRecord is when the box last wrote the progress file, by the file system's clock.
type changeRecord struct{ UnixNs int64 }

// A filePast is what the file system says of a file. Its times are zero where they are unknown.
type filePast struct {
	bornUnixNs, changedUnixNs, modifiedUnixNs int64
	// hasTail is set while the file has the room that addTail gave it. A program that copies over a file truncates it, which frees that.
	hasTail bool
}

// wasOverwrittenAfter tells another program's write from a change of owner or mode. `cp -a` puts the time
// of modification back, and then only the tail shows it.
func (p filePast) wasOverwrittenAfter(own changeRecord) bool {
	isLater := func(unixNs int64) bool { return own.UnixNs != 0 && time.Duration(unixNs-own.UnixNs) > changeSlack }
	return isLater(p.changedUnixNs) && (isLater(p.modifiedUnixNs) || !p.hasTail)
}

// open compares a file with the records in its data, of which afterProgress begins with the birthRecord.
func (b *birth) open(file *os.File, data, afterProgress []byte) {
	past := pastOf(file)
	b.unixNs = past.bornUnixNs
	was, _, _ := cutChecked[birthRecord](afterProgress)
	written, _, _ := cutChecked[changeRecord](data[min(changeOffset, len(data)):])
	isAnotherFile := was.UnixNs != 0 && b.unixNs != 0 && was.UnixNs != b.unixNs
	b.isCopy.Store(was.Tag == b.record().Tag && (was.IsCopy || isAnotherFile || past.wasOverwrittenAfter(written)))
	b.changedUnixNs.Store(written.UnixNs)
}

func (b *birth) record() birthRecord {
	return birthRecord{Tag: [4]byte([]byte("born")), UnixNs: b.unixNs, IsCopy: b.isCopy.Load()}
}

func (b *birth) encodedChange() []byte {
	return appendChecked(nil, changeRecord{UnixNs: b.changedUnixNs.Load()})
}

// writeAt is the only way to write the progress file, since it records that the change is the box's own.
func (f *progressFile) writeAt(data []byte, offset int64) error {
	if _, err := f.file.WriteAt(data, offset); err != nil {
		return err
	}
	f.birth.addingTail.Do(func() { addTail(f.file) })
	f.birth.changedUnixNs.Store(pastOf(f.file).changedUnixNs)
	_, err := f.file.WriteAt(f.birth.encodedChange(), changeOffset)
	return err
}
