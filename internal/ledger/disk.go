package ledger

import (
	"harborline.example/tidewater/internal/ledger/replica"
)

// CatalogFile is in the folder of every ledger that is open.
const CatalogFile = replica.CatalogFile

const (
	// workingBytes is what the ledger may write before anything is trimmed: a log of 16 MB, a seat of 8 and a flush of 8.
	workingBytes = 32 << 20
	// A voter has the file system set all of its headroom aside but looseBytes, which the box's other small files share.
	looseBytes = 8 << 20
)

// Unrecorded is the disk's error, while this box lacks entries that it has heard, and could not record or is slow to, or will soon have no room for more.
func (l *Ledger) Unrecorded() error { return l.replica.Unrecorded() }

// Unfit is Unrecorded, but nil for a disk that still takes entries. Such a box is not cut off, so it owes its
// clients the newest version, and knows that it may not have it. It must not serve.
func (l *Ledger) Unfit() error { return l.replica.Unfit() }

// IsHung reports whether the catalogue waits for a disk that does not answer. Whoever reads it may wait as long.
func (l *Ledger) IsHung() bool { return l.replica.IsHung() }

// Headroom is how much of the file system must be kept free for the ledger, beside what it has had set aside.
func (l *Ledger) Headroom() int64 { return l.neededRoom() - l.replica.Spare().Bytes() }

// neededRoom is the ledger's working room, and that of a snapshot or a merge beside the catalogue.
func (l *Ledger) neededRoom() int64 { return workingBytes + l.catalog.Store().DiskBytes() }

// keepSpare has a voter's headroom set aside, so that no other program can keep it from recording the erasures that would free its disk.
func (l *Ledger) keepSpare(isVoter bool) {
	var wanted int64
	if isVoter {
		wanted = l.neededRoom() - looseBytes
	}
	l.replica.Spare().Want(wanted)
	if !l.config.Cramped() {
		l.replica.Spare().Take(wanted)
	}
}
