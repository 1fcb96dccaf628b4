package catalog

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

func (s *site) openStaging(id object.StagingID) Result {
	return s.order(Command{Op: OpOpenStaging, Staging: &object.Staging{ID: id, Name: "app/film"}})
}

func (s *site) stagePart(id object.StagingID, number int, size int64) Result {
	slot := object.Slot{Staging: id, Label: fmt.Sprintf("%05d", number)}
	return s.order(Command{Op: OpStage, Record: object.Record{Name: "app/film", Size: size, Slot: slot}})
}

func (s *site) abortStaging(id object.StagingID) Result {
	return s.order(Command{Op: OpAbortStaging, Key: "app", Record: object.Record{Slot: object.Slot{Staging: id}}})
}

func (s *site) sweepAll() {
	for s.NeedsSweep() {
		s.order(Command{Op: OpSweep})
	}
}

func (s *site) hasNoStagingRows() {
	s.t.Helper()
	s.store.View(func(v *tables.View) {
		if rows := firstRows(v, stagings, "", "", 3); len(rows) > 0 {
			s.t.Errorf("these rows are left: %q", rows)
		}
	})
}

// newLargeStaging has more members than one entry gives up.
func newLargeStaging(t *testing.T) (s *site, members int) {
	s = newSiteOf(t, Format6)
	s.openStaging("up")
	members = 2*sweepSteps + 7
	for number := range members {
		s.stagePart("up", number, 1)
	}
	return s, members
}

func TestAStagingKeepsItsMembersWhileItIsUsedAndALabelsLatestOnly(t *testing.T) {
	s := newSiteOf(t, Format6)
	if got := s.stagePart("up", 1, 10); got.Refused != object.NotFound {
		t.Errorf("a part of no staging got %+v", got)
	}
	s.openStaging("up")
	s.stagePart("up", 1, 10)
	for range 3 {
		s.wait(23 * time.Hour)
		s.stagePart("up", 2, 20)
	}
	s.keeps(2)
	restarted := copyOf(t, s.Catalog)
	st, _ := restarted.Staging("app", "up")
	rest := restarted.StagingMembers("app", "up", "00001", 10)
	if st.Members != 2 || st.Bytes != 30 || len(rest) != 1 || rest[0].Record.Size != 20 || len(restarted.Stagings("")) != 1 {
		t.Errorf("it is %+v, and after the first part it has %+v", st, rest)
	}
}

func TestAStagingThatIsGivenUpLeavesNothingBehind(t *testing.T) {
	for name, giveUp := range map[string]func(*site){
		"by an abort":  func(s *site) { s.abortStaging("up") },
		"by its lease": func(s *site) { s.wait(25 * time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			s, _ := newLargeStaging(t)
			giveUp(s)
			if len(s.changes) > sweepSteps || s.stagePart("up", 0, 1).Refused != object.NotFound {
				t.Errorf("one entry erased %d, or the staging is still open", len(s.changes))
			}
			s.sweepAll()
			s.keeps(0)
			s.hasNoStagingRows()
		})
	}
}

func TestALeaseThatOutlastsItsLeaderErasesNothing(t *testing.T) {
	s, members := newLargeStaging(t)
	s.order(Command{Op: OpLead})
	s.wait(25 * time.Hour)
	s.sweepAll()
	s.keeps(int64(members))
	s.hasNoStagingRows()
	if found := s.List(object.LostFound+"/app/film", "", 2*members); len(found) != members {
		t.Errorf("%d of %d are in lost+found", len(found), members)
	}
}

func TestAFileInNoStagingIsErasedOnlyUnderTheLeaderThatTookIt(t *testing.T) {
	s := newSiteOf(t, Format6)
	s.stage("in-doubt", 1)
	s.order(Command{Op: OpLead})
	s.stage("abandoned", 2)
	s.wait(25 * time.Hour)
	s.keeps(1)
	if found := s.List(object.LostFound+"/app/in-doubt", "", 2); len(found) != 1 {
		t.Errorf("lost+found has %v", found)
	}
}

func TestOnlyAPublishThatSucceedsCompletesAStaging(t *testing.T) {
	s := newSiteOf(t, Format6)
	s.openStaging("up")
	s.stagePart("up", 1, 10)
	publish := Command{Op: OpPublish, Record: object.Record{Name: "app/film", Size: 1, Slot: object.Slot{Staging: "up"}}}
	conditional := publish
	conditional.Condition.Present = true
	got := [...]object.Reason{s.order(conditional).Refused, s.order(publish).Refused, s.order(publish).Refused}
	if got != [...]object.Reason{object.ConditionFailed, 0, object.NotFound} {
		t.Errorf("the three publishes got %v", got)
	}
	s.keeps(1)
	s.hasNoStagingRows()
}
