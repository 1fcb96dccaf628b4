package ledger

import (
	"cmp"
	"slices"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
)

// That the catalogue lacks a record shows nothing by itself: another history may have acknowledged the upload.
// This file says when there is proof that it was erased or refused. custody/rules/absence.pml has the same rules.

// An UploadOutcome is what became of an upload.
type UploadOutcome uint8

const (
	Pending   UploadOutcome = iota // it may yet commit, or this box has yet to hear
	Committed                      // it is an unreleased version
	Never                          // there is proof that it was erased, or can't commit
	Orphaned                       // this history has neither a record nor such proof, and never will unless it adopts the upload
)

// A Provenance says where in which history an upload's bytes were given out.
type Provenance struct {
	Upload object.UploadID
	// Version is set if the upload had committed by then. Of the Ticket, only the History span is then set, which is the version's.
	Version object.Version
	Ticket  Ticket
}

func (p Provenance) place() Place {
	return Place{Position: cmp.Or(p.Version, p.Ticket.Since), HistoryID: p.Ticket.HistoryID}
}

// A Fate is an outcome, with the record if that is Committed. An Orphaned upload has one if its bytes were adopted under another id.
type Fate struct {
	Outcome UploadOutcome
	Record  object.Record
	// MayBeUntold means that it may rest on a snapshot, or an erasure, of which the watchers have yet to hear.
	MayBeUntold bool
}

// Outcome is Outcomes for one upload that was given a ticket.
func (e *Evidence) Outcome(upload object.UploadID, t Ticket) (object.Record, UploadOutcome) {
	fate := e.Outcomes([]Provenance{{Upload: upload, Ticket: t}})[0]
	return fate.Record, fate.Outcome
}

// Outcomes says what became of some uploads, however long ago. It reads through the records since the
// earliest ticket, at about 40 ms for 200,000, and through them all if any upload may be Orphaned.
func (e *Evidence) Outcomes(uploads []Provenance) []Fate {
	here := e.view.Here()
	wasAgreed := e.replica.IsAgreed()
	fates := make([]Fate, len(uploads))
	e.findRecords(uploads, fates)
	for i, p := range uploads {
		if fates[i].Outcome != Committed {
			fates[i] = e.judge(p)
		}
	}
	// A record may have come meanwhile. Only one that is absent after the proof was read has gone.
	if slices.ContainsFunc(fates, Fate.isWithoutRecord) {
		e.findRecords(uploads, fates)
	}
	// If the catalogue was replaced or closed, the parts may not fit together. If it is not the network's, it proves nothing.
	if e.catalog.Relate(here) != catalog.Ours || !wasAgreed || !e.replica.IsAgreed() {
		for i, fate := range fates {
			if fate.isWithoutRecord() {
				fates[i] = Fate{}
			}
		}
	}
	if e.replica.IsBeingReplaced() || e.catalog.HasUntoldErasure() {
		for i := range fates {
			fates[i].MayBeUntold = true
		}
	}
	return fates
}

func (f Fate) isWithoutRecord() bool { return f.Outcome == Never || f.Outcome == Orphaned }

// findRecords marks the uploads that have a record as Committed.
func (e *Evidence) findRecords(uploads []Provenance, fates []Fate) {
	after := e.view.Position()
	sought := map[object.UploadID][]int{}
	var ids []object.UploadID
	for i, p := range uploads {
		switch {
		case fates[i].Outcome == Committed:
			continue
		case fates[i].Outcome == Orphaned: // its position means nothing here
			after = 0
		case p.Version != 0:
			if rec, found := e.view.Lookup(p.Version); found && rec.Upload == p.Upload {
				fates[i] = Fate{Outcome: Committed, Record: rec}
			}
			continue
		case p.Ticket.Since == 0 && fates[i].Outcome == Pending:
			continue
		default:
			after = min(after, p.Ticket.Since)
		}
		sought[p.Upload] = append(sought[p.Upload], i)
		ids = append(ids, p.Upload)
	}
	if len(ids) == 0 {
		return
	}
	for _, rec := range e.view.FindUploads(ids, after) {
		for _, i := range sought[rec.Upload] {
			fates[i] = Fate{Outcome: Committed, Record: rec}
		}
	}
}

// judge says what it means if the catalogue has no record of an upload.
func (e *Evidence) judge(p Provenance) Fate {
	isUpToDate := e.freshness.HasLeader() // first, so that the rest is read of a catalogue that is at least that new
	now := e.catalog.Summary()
	relation := e.catalog.Relate(p.place())
	isDisputed := e.replica.IsDisputed(p.Upload)
	if isDisputed {
		p.Ticket.Until = 0 // only an adoption settles it
	}
	if at, isSettled := e.catalog.Settlement(p.Upload, p.Ticket.Until); isSettled {
		rec, found := e.view.Lookup(at)
		if found && rec.Upload == p.Upload {
			return Fate{Outcome: Committed, Record: rec}
		}
		if found && rec.Upload == catalog.UnsignedID(p.Upload, rec.Root, rec.Size) {
			return Fate{Outcome: Orphaned, Record: rec}
		}
		return Fate{Outcome: Never}
	}
	hasEnded := p.Ticket.Until == 0 || now.Tick > p.Ticket.Until
	isOurs := relation == catalog.Ours
	switch {
	case p.Ticket.HistoryID == 0 || isOurs && e.view.PlaceOf(p.place().Position).HistoryID == 0: // nothing says whose history it is of
		return orphanedIf(isUpToDate && hasEnded)
	case relation == catalog.Ahead:
		// A box is given bytes only in a history span that it has heard of. If it is up to date and has left that history span short
		// of the place, or never had it, there is no need to wait until its position passes a rival's, which could take days.
		return orphanedIf(isUpToDate && now.HistorySpan.ID != p.Ticket.HistoryID)
	case !isOurs || isDisputed:
		return Fate{Outcome: Orphaned}
	case !hasEnded:
		return Fate{Outcome: Pending}
	case p.Version == 0 && e.catalog.Interrupted(p.Ticket.Since, p.Ticket.Until):
		return Fate{Outcome: Orphaned}
	}
	return Fate{Outcome: Never}
}

func orphanedIf(isSure bool) Fate {
	if isSure {
		return Fate{Outcome: Orphaned}
	}
	return Fate{Outcome: Pending}
}
