package ledger

import (
	"cmp"
	"context"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/voting"
	"harborline.example/tidewater/internal/object"
)

// That the catalogue lacks a record shows nothing by itself. It shows a release, or a failed upload, only if the
// catalogue's history is the one in which the bytes were given to this box. This file tells the two apart.

// shareWait is how long a box that is behind another waits for the entries that show whether their histories are one.
const shareWait = time.Second

// usualDoubt leaves an operator who has restored the voters time to miss a version, and a holiday besides.
const usualDoubt = 30 * 24 * time.Hour

// A Place is a position in one history.
type Place = catalog.Place

// Here is the last place that this box has.
func (l *Ledger) Here() Place { return l.catalog.Summary().Here() }

// PlaceOf is the place of a version that this box has heard of.
func (l *Ledger) PlaceOf(v object.Version) Place { return l.catalog.PlaceOf(v) }

// GivenUp reports whether a forced recovery gave a position up. It is cheap enough for every read.
func (l *Ledger) GivenUp(position object.Version) bool { return l.catalog.GivenUp(position) }

// Recovered reports whether there has been a forced recovery. It is as cheap.
func (l *Ledger) Recovered() bool { return l.catalog.RecoveredSince(0) }

// CutShort reports whether the history may ever have lost entries, by a forced recovery or a restore from a backup.
func (l *Ledger) CutShort() bool { return l.catalog.CutShortSince(0) }

// Tenure gives the first position and the id of the tenure that has a position that this box has reached.
// The id is zero if the position was given up, or its tenure not recorded. It is as cheap.
func (l *Ledger) Tenure(position object.Version) (from object.Version, id uint64) {
	t := l.catalog.TenureOf(position)
	return t.From, t.ID
}

// Opening is the first position of another's epoch.
func (*Ledger) Opening(position object.Version) object.Version {
	return object.Opening(object.Epoch(position))
}

// Shares reports whether a box that is at some place follows this box's history. It waits only
// if there has been an election that this box has yet to hear of, or the other is a rival.
func (l *Ledger) Shares(ctx context.Context, theirs Place) bool {
	agrees := func() bool {
		own := l.Here()
		unrecorded := theirs.Tenure == 0 || own.Tenure == 0 && own.Position > 0 // as in the middle of an upgrade
		return unrecorded || own.Tenure == theirs.Tenure || l.catalog.Relate(theirs) == catalog.Ours
	}
	if agrees() {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, shareWait)
	defer cancel()
	_ = l.Await(ctx, theirs.Position) // part of the way may be enough
	return agrees()
}

// A Ticket is the stretch of one history in which a publish can commit. Whoever holds
// its staged bytes keeps the ticket with them, to find out later what became of it.
type Ticket struct {
	// Since is a position from before the publish was proposed, and Tenure makes a Place of it.
	Since  object.Version `cbor:"1,keyasint"`
	Tenure uint64         `cbor:"3,keyasint,omitempty"`
	// Until is its last tick. Ticks are entries, so no box's clock has a say in whether it has passed.
	Until uint64 `cbor:"2,keyasint"`
}

// Place is where the ticket was given.
func (t Ticket) Place() Place { return Place{Position: t.Since, Tenure: t.Tenure} }

// Ticket returns a ticket that lasts at least lifetime, if this box is up to date.
func (l *Ledger) Ticket(lifetime time.Duration) Ticket {
	s := l.catalog.Summary()
	return Ticket{Since: s.Mark.Position, Tenure: s.Tenure.ID, Until: s.Tick + uint64(lifetime/voting.LedgerTick) + 1}
}

// An UploadOutcome is what became of an upload.
type UploadOutcome uint8

const (
	Pending   UploadOutcome = iota // it may yet commit, or this box has yet to hear
	Committed                      // it is an unreleased version
	Never                          // its bytes will never be wanted: it can't commit any more, or it was released
	Foreign                        // this history has no record of it, but another may have acknowledged it
	InDoubt                        // it is Never, unless the voters were put back from a backup and left no sign, or a recovery or a restore brought back the rule that released it
)

// Outcome says what became of an upload that was given a ticket, however long ago.
// Once the ticket has ended it reads through the records since, at about 40 ms for 200,000.
func (l *Ledger) Outcome(upload object.UploadID, t Ticket) (object.Record, UploadOutcome) {
	if l.ifAbsent(t.Place()) == Foreign {
		return object.Record{}, Foreign
	}
	ended := l.catalog.Summary().Tick > t.Until // first: if it had ended by now, what follows sees all that it did
	if !ended {
		if result, ok := l.catalog.Result(t.Until, catalog.RequestID(upload)); ok {
			if r, ok := l.Lookup(result.Position); ok && result.Refused == 0 {
				return r, Committed
			}
		}
		return object.Record{}, Pending
	}
	if found := l.FindUploads([]object.UploadID{upload}, t.Since); len(found) > 0 {
		return found[0], Committed
	}
	if outcome, isKept := l.ifUnclaimed(upload, t.Place()); isKept {
		return object.Record{}, outcome
	}
	return object.Record{}, l.ifAbsentAfter(t)
}

// ifUnclaimed is what became of an upload, if it was released for want of a deploy that another history may have, and is still to be kept,
// or by a rule that another history may have lifted. given is where this box was given it.
func (l *Ledger) ifUnclaimed(upload object.UploadID, given Place) (outcome UploadOutcome, isKept bool) {
	if l.catalog.MayBeClaimed(upload) {
		return Foreign, true
	}
	if doubt, noted := l.catalog.DoubtOf(upload); noted {
		outcome = l.ifDoubted(doubt)
		if outcome != InDoubt || !l.doubtHasEnded(doubt.Tick) {
			return outcome, true
		}
	}
	if tick, spared := l.catalog.SparedAt(upload); spared {
		return l.ifSpared(tick, given), true
	}
	return Pending, false
}

// ifDoubted is what became of an upload while its doubt lasts.
func (l *Ledger) ifDoubted(doubt catalog.Doubt) UploadOutcome {
	if doubt.WasDeployed {
		return l.ifMaybeLost(doubt.Since, l.catalog.RestoredNear(doubt.Tick))
	}
	return l.ifAbsentInLaterTenure(doubt.Since)
}

// ifSpared is what became of an upload that a rule released at a tick soon after a cold start. Most such releases are right,
// and a stream's would fill the disks, so it is only InDoubt. This history committed it, so it is no matter that its ticket was cut short.
func (l *Ledger) ifSpared(tick uint64, given Place) UploadOutcome {
	doubtEnded := l.doubtHasEnded(tick)
	outcome := l.ifAbsent(given)
	if outcome == Never && !doubtEnded {
		return InDoubt
	}
	return outcome
}

// doubtHasEnded reports whether a file that came into doubt at a tick has been kept for long enough.
func (l *Ledger) doubtHasEnded(since uint64) bool {
	return l.catalog.Summary().Tick > since+uint64(cmp.Or(l.config.DoubtFor, usualDoubt)/voting.LedgerTick)
}

// Doubts reports whether an upload with an ended ticket and no record is InDoubt. It reads no records.
func (l *Ledger) Doubts(upload object.UploadID, t Ticket) bool {
	if outcome, isKept := l.ifUnclaimed(upload, t.Place()); isKept {
		return outcome == InDoubt
	}
	return l.ifAbsent(t.Place()) == Never && l.ifAbsentAfter(t) == InDoubt
}

// DoubtsWithNoSign reports whether an upload, given at a place, is InDoubt only because it was released soon
// after a cold start, and nothing shows that to have been more than a power cut.
func (l *Ledger) DoubtsWithNoSign(upload object.UploadID, given Place) bool {
	tick, isReleased := l.catalog.SparedAt(upload)
	if doubt, noted := l.catalog.DoubtOf(upload); noted {
		tick = doubt.Tick
		isReleased = doubt.WasDeployed
	}
	outcome, _ := l.ifUnclaimed(upload, given)
	return isReleased && outcome == InDoubt && !l.catalog.RestoredNear(tick) && !l.catalog.RecoveredNear(tick)
}

// ifAbsentAfter is what it means that the catalogue has no record of an upload whose ticket has ended.
func (l *Ledger) ifAbsentAfter(t Ticket) UploadOutcome {
	if l.hasStrayedFrom(t.Place()) {
		return Foreign
	}
	// A box that was upgraded after the last election knows no tenure. If only one of the ticket and the catalogue
	// has one, that may be all that there is to it, or the catalogue may have been written since by voters that were put back.
	mayBeWrittenOver := (t.Tenure == 0) != (l.PlaceOf(t.Since).Tenure == 0)
	if mayBeWrittenOver || l.catalog.Interrupted(t.Since, t.Until) {
		doubtEnded := l.doubtHasEnded(t.Until)
		if outcome := l.ifAbsentInLaterTenure(t.Since); outcome != InDoubt || !doubtEnded {
			return outcome
		}
	}
	return l.ifAbsent(t.Place()) // last, since the catalogue may have been replaced or closed meanwhile
}

// VersionOutcome says what became of an upload that is known to have become a version. known
// is a place in the history that made it one: the version's own, or its ticket's.
func (l *Ledger) VersionOutcome(upload object.UploadID, v object.Version, known Place) UploadOutcome {
	reached := l.Position() >= v // first, or a record that arrives meanwhile would look released
	rec, found := l.Lookup(v)
	unclaimed, isKept := l.ifUnclaimed(upload, known)
	outcome := l.ifAbsent(known)
	switch {
	case found && rec.Upload == upload:
		return Committed
	case found || l.GivenUp(v):
		return Foreign
	case isKept:
		return unclaimed
	case outcome == Never && !reached:
		return Pending
	case outcome == Never && l.hasStrayedFrom(known):
		return Foreign
	case outcome == Never && l.PlaceOf(v).Tenure != known.Tenure:
		// There may be no ticket to count from. Any restore that lost the version was over by the end of the tenure that has its position.
		tenure := l.catalog.TenureOf(v)
		doubtEnded := tenure.ID != 0 && tenure.ID != l.Here().Tenure && l.doubtHasEnded(tenure.LastTick)
		if later := l.ifAbsentInLaterTenure(known.Position); later != InDoubt || !doubtEnded {
			return later
		}
	}
	return outcome
}

// hasStrayedFrom reports whether a place has no tenure to judge it by, and this box may have gone over to another history since.
func (l *Ledger) hasStrayedFrom(p Place) bool {
	return p.Tenure == 0 && l.replica.RelateSince(p.Position) == catalog.Foreign
}

// ifAbsentInLaterTenure is what it means that the catalogue has no record of an upload whose ticket, given at a position,
// outlasted its tenure. The ticket is this history's, but the commit may have been another's that parted from it there.
// There need be no sign of that: voters that are put back from images of their disks are just as a power cut leaves them.
func (l *Ledger) ifAbsentInLaterTenure(since object.Version) UploadOutcome {
	return l.ifMaybeLost(since, l.catalog.CutShortSince(since))
}

// ifMaybeLost is what became of an upload that entries lost since a position may have needed. hasSign says that the ledger was told of a loss.
func (l *Ledger) ifMaybeLost(since object.Version, hasSign bool) UploadOutcome {
	relation := l.replica.RelateSince(since)
	switch {
	case relation == catalog.Foreign || hasSign:
		return Foreign
	case relation == catalog.Ahead:
		return Pending
	}
	return InDoubt
}

// ifAbsent is what it means that the catalogue has no record of something that was given to this box at a place.
func (l *Ledger) ifAbsent(p Place) UploadOutcome {
	upToDate := l.HasLeader() // first, so that the rest is read of a catalogue that is at least that new
	tenure := l.Here().Tenure
	switch l.catalog.Relate(p) {
	case catalog.Ours:
		return Never
	case catalog.Foreign:
		return Foreign
	}
	// A box is given bytes only in a tenure that it has heard of. If it is up to date and has left that tenure short of the
	// place, or never had it, there is no need to wait until its position passes a rival's, which could take days.
	if upToDate && tenure != 0 && p.Tenure != 0 && p.Tenure != tenure {
		return Foreign
	}
	return Pending
}
