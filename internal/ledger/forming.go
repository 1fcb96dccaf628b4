package ledger

import (
	"context"
	"slices"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/voting"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

var errForming = object.Refuse(object.NotNow, "the network needs three trusted boxes running, in at least two sites; add them with: tidewater invite --trusted")

// checkVoters refuses what a ledger with too few voters does not take. One takes only changes to the roster. Two take orders and repairs
// as well, since a theft may have led to the third's revocation. An abort changes nothing, and this box's enrolments may wait behind one.
func (w *Writer) checkVoters(c catalog.Command) error {
	if c.IsForTheRoster() || c.Op == catalog.OpFormat || isAbort(c.Condition) {
		return nil
	}
	set := w.catalog.Summary().VoterSet
	voters := len(set.Voters())
	if set.Forming || w.MayBeSecondLedger() || voters == 1 || voters < voting.MinVoters && c.ChangesVersions() {
		return errForming
	}
	return nil
}

// awaitVoters is checkVoters, but first waits a little if the roster has the boxes that are needed.
func (w *Writer) awaitVoters(ctx context.Context, c catalog.Command) error {
	if err := w.checkHalt(); err != nil {
		return err
	}
	if w.checkVoters(c) != nil && voting.CanForm(voting.Eligible(w.view.Roster())) {
		ctx, cancel := context.WithTimeout(ctx, electionTime)
		defer cancel()
		_ = w.replica.Reorganised.Until(ctx, func() bool { return w.checkVoters(c) == nil }) // the check below says how it went
	}
	return w.checkVoters(c)
}

// IsNeededToVote reports whether a box is trusted, and the others are too few to be the voters without it.
func (view *View) IsNeededToVote(box roster.Box) bool {
	member, _ := view.Roster().Lookup(box)
	others := slices.DeleteFunc(voting.Eligible(view.Roster()), func(m roster.Member) bool { return m.Box == box })
	return member.Trusted && !voting.CanForm(others)
}

// MayBeSecondLedger reports whether the ledger has nothing to lose, and may be a copy from before the network grew.
// A build from before Format4 left no sign of that but a roster of one.
func (w *Writer) MayBeSecondLedger() bool {
	members := w.view.Roster().Members()
	isAlone := len(members) == 1 && members[0].Box == w.config.Self.Box && w.catalog.Summary().Records == 0
	return isAlone || w.replica.IsProvisional()
}

// Met tells the ledger of a box that has shown its certificate. That may be the only way for a provisional ledger to learn of the network's.
func (l *Ledger) Met(box roster.Box) {
	if len(l.Roster().Members()) <= 1 {
		l.Seek(box)
	}
	if _, isListed := l.Roster().Lookup(box); !isListed {
		l.follower.NoteUnlisted(box)
	}
	if l.replica.IsProvisional() {
		l.forkDetector.Summon(box)
	}
}

// Seek asks a box that is connected, and that the roster may not list, for any entries that this one lacks.
func (f *Freshness) Seek(box roster.Box) {
	f.follower.Hint(box, f.view.Position()+1)
}

// seekFormed has a provisional ledger ask for the entries of a box whose ledger has formed. Its leader would follow nobody.
func (w *Writer) seekFormed() {
	if box := w.replica.Formed(); box != "" && w.replica.IsProvisional() {
		w.freshness.Seek(box)
	}
}
