package replica

import "sync/atomic"

// A birth tells whether the progress file is a copy, by the time at which the file system made it.
// A copy may come from an old backup, and after a reboot nothing else on the machine shows that.
// An image of a whole file system keeps that time, and passes for the original.
type birth struct {
	// unixNs is zero where the file system keeps no such time.
	unixNs int64
	// isCopy is set until a leader confirms the replica.
	isCopy atomic.Bool
}

// A birthRecord is a birth as the progress file stores it.
type birthRecord struct {
	// Tag tells it from what earlier builds kept in its place.
	Tag    [4]byte
	UnixNs int64
	// IsCopy keeps a copy in doubt through further restarts.
	IsCopy bool
}

// open compares a file with the record that it had. Within one boot the note in memory is exact,
// so a file that was only moved then is not put in doubt.
func (b *birth) open(path string, stored []byte, hasRebooted bool) {
	b.unixNs = birthUnixNs(path)
	was, _, _ := cutChecked[birthRecord](stored)
	isAnotherFile := was.UnixNs != 0 && b.unixNs != 0 && was.UnixNs != b.unixNs
	b.isCopy.Store(was.Tag == b.record().Tag && (was.IsCopy || isAnotherFile && hasRebooted))
}

func (b *birth) record() birthRecord {
	return birthRecord{Tag: [4]byte([]byte("born")), UnixNs: b.unixNs, IsCopy: b.isCopy.Load()}
}
