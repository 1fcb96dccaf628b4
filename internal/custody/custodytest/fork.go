package custodytest

import (
	"context"
	"maps"
	"slices"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// Fork makes a second ledger that has the network's history so far. Each then gets an entry of its own, under the same number.
func (n *Network) Fork() *Log {
	l := n.Log
	l.mu.Lock()
	l.changes = append(l.changes, ledger.Change{Roster: true})
	fork := &Log{
		changes:      slices.Clone(l.changes),
		forked:       object.Version(len(l.changes)),
		members:      l.members,
		newest:       maps.Clone(l.newest),
		announced:    map[roster.Box][]object.CopysetID{},
		custody:      maps.Clone(l.custody),
		smallestDisk: l.smallestDisk,
	}
	l.mu.Unlock()
	time.Sleep(2 * followInterval)
	return fork
}

// Salvage commits another log's version here, under a new number, as a forced recovery may.
func (l *Log) Salvage(rec object.Record) object.Record {
	l.mu.Lock()
	defer l.mu.Unlock()
	rec.Version = object.Version(len(l.changes) + 1)
	l.changes = append(l.changes, ledger.Change{Record: rec})
	return rec
}

// Follow starts boxes again with their files, and an empty catalogue that they fill from a log.
func (n *Network) Follow(log *Log, names ...roster.Box) {
	for _, name := range names {
		n.Restore(name, Backup{disk: n.Box(name).Disk, log: log})
	}
}

// Elect begins a new history span. A log may have one election.
func (l *Log) Elect() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.changes = append(l.changes, ledger.Change{Roster: true})
	l.elected.Store(uint64(len(l.changes)))
}

// The network's own log is one history span, and a fork or an election adds another.
const (
	firstHistoryID = iota + 1
	forksHistoryID
	electedHistoryID
)

func (v *view) PlaceOf(position object.Version) ledger.Place {
	if elected := v.log.elected.Load(); elected != 0 && uint64(position) >= elected {
		return ledger.Place{Position: position, HistoryID: electedHistoryID}
	}
	if v.log.forked != 0 && position >= v.log.forked {
		return ledger.Place{Position: position, HistoryID: forksHistoryID}
	}
	return ledger.Place{Position: position, HistoryID: firstHistoryID}
}

func (v *view) Here() ledger.Place { return v.PlaceOf(v.Position()) }

// Shares doesn't wait, since a view knows its log's history spans from the start.
func (v *view) Shares(_ context.Context, theirs ledger.Place) bool {
	return theirs.HistoryID == 0 || v.PlaceOf(theirs.Position) == theirs
}

func (v *view) MayHaveGivenUp(object.UploadID) bool { return v.log.forked != 0 }

// ConfirmRecovery ends the freeze with which a fork begins.
func (l *Log) ConfirmRecovery() { l.isConfirmed.Store(true) }

func (v *view) ErasuresFrozen() bool { return v.log.forked != 0 && !v.log.isConfirmed.Load() }
