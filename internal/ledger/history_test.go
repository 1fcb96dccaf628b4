package ledger_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// ticketsEnd is long enough for any ticket of these tests to end.
const ticketsEnd = time.Minute

// A held upload is what its holders know of it: one that was given it by the publish, and one by a repair.
type held struct {
	upload object.UploadID
	ticket ledger.Ticket
	place  ledger.Place
	record object.Record
}

var threeVoters = shape{sites: 3, boxes: 1}

func (n *network) must(err error) {
	n.Helper()
	if err != nil {
		n.Fatal(err)
	}
}

// abandon gives a ticket to an upload that never commits.
func (n *network) abandon(box roster.Box) held {
	return held{upload: draft("maps/failed").Upload, ticket: n.at(box).Ticket(30 * time.Second)}
}

func (n *network) commit(box roster.Box, name object.Name, t ledger.Ticket) held {
	n.Helper()
	rec, err := n.at(box).Commit(n.Context(), draft(name), object.Condition{}, t)
	if err != nil {
		n.Fatal(err)
	}
	return held{upload: rec.Upload, ticket: t, place: n.at(box).PlaceOf(rec.Version), record: rec}
}

func (n *network) hold(box roster.Box, name object.Name) held {
	n.Helper()
	return n.commit(box, name, n.at(box).Ticket(30*time.Second))
}

func (n *network) release(box roster.Box, h held) {
	n.Helper()
	if _, err := n.at(box).Erase(n.Context(), h.record.Name, h.record.Version); err != nil {
		n.Fatal(err)
	}
}

func (n *network) expectOutcome(box roster.Box, what string, h held, want ledger.UploadOutcome) {
	n.Helper()
	if _, got := n.at(box).Outcome(h.upload, h.ticket); got != want {
		n.Errorf("%s, by its ticket: %d, not %d", what, got, want)
	}
	if h.record.Version == 0 {
		return
	}
	repaired := ledger.Provenance{Upload: h.upload, Version: h.record.Version, Ticket: ledger.Ticket{HistoryID: h.place.HistoryID}}
	if got := n.at(box).Outcomes([]ledger.Provenance{repaired})[0].Outcome; got != want {
		n.Errorf("%s, by its version: %d, not %d", what, got, want)
	}
}

func TestAfterARecoveryOnlyWhatTheKeptHistoryShowsToBeDeadIs(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 2}, func(n *network) {
		voters := n.status().Voters
		survivor := without(n.all, voters...)[0]
		publisher := without(n.all, voters...)[1]
		failed := n.abandon(publisher)
		kept := n.hold(publisher, "maps/kept")
		erased := n.hold(publisher, "maps/released")
		n.release(publisher, erased)
		releasedLater := n.hold(publisher, "maps/later")
		time.Sleep(ticketsEnd)

		early := n.at(survivor).Ticket(30 * time.Second)
		n.kill(survivor)
		straddling := n.commit(publisher, "maps/straddling", early)
		lost := n.hold(publisher, "maps/lost")
		n.kill(voters...)
		n.recoverOn(survivor)
		n.start(survivor)
		n.settle(5)
		if _, err := n.at(publisher).Commit(n.Context(), draft("maps/late"), object.Condition{}, early); reason(err) != object.NotNow {
			n.Errorf("a publish with a ticket of the old epoch: %v", err)
		}
		n.release(publisher, releasedLater)
		time.Sleep(ticketsEnd)

		for _, box := range []roster.Box{survivor, publisher} { // one has the entries, and the other a snapshot
			n.expectOutcome(box, "a version that was kept", kept, ledger.Committed)
			n.expectOutcome(box, "an upload that had failed", failed, ledger.Never)
			n.expectOutcome(box, "a version that had been erased", erased, ledger.Never)
			n.expectOutcome(box, "one that has been erased since", releasedLater, ledger.Never)
			n.expectOutcome(box, "one that was given up", lost, ledger.Orphaned)
			n.expectOutcome(box, "one that was given up, though its ticket was not", straddling, ledger.Orphaned)
			if !n.at(box).GivenUp(lost.record.Version) || n.at(box).GivenUp(kept.record.Version) || n.at(box).GivenUp(n.at(box).Position()) {
				n.Errorf("%s is wrong about which positions were given up", box)
			}
		}
	})
}

func TestAnElectionOrphansOnlyTheUploadsThatGotNoAnswer(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 2}, func(n *network) {
		box := without(n.all, n.status().Voters...)[0]
		before := n.at(box).Here()
		failed := n.abandon(box)
		erased := n.hold(box, "maps/released")
		early := n.at(box).Ticket(30 * time.Second)
		n.kill(n.status().Leader)
		straddling := n.commit(box, "maps/straddling", early)
		n.release(box, erased)
		n.release(box, straddling)
		refused := held{upload: draft("maps/refused").Upload, ticket: early}
		_, err := n.at(box).Commit(n.Context(), object.Record{Name: "maps/refused", Upload: refused.upload}, object.Never(), early)
		if reason(err) != object.ConditionFailed {
			n.Fatal(err)
		}
		time.Sleep(time.Hour)

		n.expectOutcome(box, "an upload that its publisher never finished", failed, ledger.Orphaned)
		n.expectOutcome(box, "one that it called off", refused, ledger.Never)
		n.expectOutcome(box, "a version that was erased", erased, ledger.Never)
		n.expectOutcome(box, "one that was published across the election, and erased", straddling, ledger.Never)
		if n.at(box).Here().HistoryID == before.HistoryID || !n.at(box).Shares(n.Context(), before) {
			n.Errorf("it has gone from %v to %v", before, n.at(box).Here())
		}
	})
}

// The disks go back with no trace, and the same numbers are given again: in the same epoch, or in two of the same number.
func TestTheVersionsOfAHistoryThatWasWrittenOverAreOrphans(t *testing.T) {
	for name, recovered := range map[string]bool{"after a restore": false, "after two recoveries": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, threeVoters, func(n *network) {
				box := n.all[0]
				n.kill(n.all...)
				for _, box := range n.all {
					n.backUp(box)
				}
				begin := func() {
					if recovered {
						n.recoverOn(box)
					}
					n.start(n.all...)
					n.settle(3)
				}
				begin()
				near := n.hold(box, "maps/near")
				for range 100 {
					n.publish(box, "maps/filler")
				}
				far := n.hold(box, "maps/far")
				theirs := n.at(box).Here()

				n.kill(n.all...)
				for _, box := range n.all {
					n.restore(box)
				}
				n.history = nil // the fork is meant
				begin()
				time.Sleep(ticketsEnd)
				n.expectOutcome(box, "a version whose number has been passed", near, ledger.Orphaned)
				n.expectOutcome(box, "one that is far ahead", far, ledger.Orphaned)
				if n.at(box).Shares(n.Context(), near.place) || n.at(box).Shares(n.Context(), theirs) {
					n.Error("it takes the other history for its own")
				}
			})
		})
	}
}

// The backup has a publish's ticket and not its commit. The holders meet that history at the recovery that ends the fork.
func TestAPublishThatWasUnderWayAtABackupIsNotTakenToHaveFailed(t *testing.T) {
	simulate(t, threeVoters, func(n *network) {
		box := n.all[0]
		failed := n.abandon(box)
		time.Sleep(ticketsEnd)
		early := n.at(box).Ticket(30 * time.Second)
		n.kill(n.all...)
		for _, box := range n.all {
			n.backUp(box)
		}
		n.start(n.all...)
		n.settle(3)
		acknowledged := n.commit(box, "maps/straddling", early)

		n.kill(n.all...)
		for _, box := range n.all {
			n.restore(box)
		}
		n.history = nil // the fork is meant
		n.start(n.all...)
		n.settle(3)
		time.Sleep(2 * ticketsEnd)
		n.kill(n.all...)
		n.recoverOn(box)
		n.start(n.all...)
		n.settle(3)

		n.expectOutcome(box, "a version that only the other history has", acknowledged, ledger.Orphaned)
		n.expectOutcome(box, "an upload that had failed before the backup", failed, ledger.Never)
	})
}

// A box that was upgraded after the last election gives tickets with no history span.
func TestAFileWithNoHistoryIsNotTakenToBeOfAHistoryThatTheCatalogueKnows(t *testing.T) {
	simulate(t, threeVoters, func(n *network) {
		box := n.all[0]
		n.kill(n.all...)
		for _, box := range n.all {
			n.backUp(box)
		}
		n.start(n.all...)
		n.settle(3)
		for range 30 {
			n.publish(box, "maps/filler")
		}
		acknowledged := n.hold(box, "maps/lost")
		acknowledged.ticket.HistoryID = 0

		n.kill(n.all...)
		for _, box := range n.all {
			n.restore(box)
		}
		n.history = nil // the fork is meant
		n.start(n.all...)
		n.settle(3)
		for range 60 {
			n.publish(box, "maps/filler")
		}
		time.Sleep(ticketsEnd)
		if _, got := n.at(box).Outcome(acknowledged.upload, acknowledged.ticket); got != ledger.Orphaned {
			n.Errorf("its outcome is %d", got)
		}
	})
}
