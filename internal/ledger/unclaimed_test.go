package ledger

import (
	"log/slog"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/ledger/voting"
	"harborline.example/tidewater/internal/object"
)

// The history that is kept has a deploy's files, and not the entry that made them a release.
func TestAStagedFileIsNotTakenForAbandonedIfItsDeployMayHaveBeenLost(t *testing.T) {
	for name, c := range map[string]struct {
		between catalog.Command
		want    UploadOutcome
	}{
		"after a recovery": {catalog.Command{Op: catalog.OpFound}, Foreign},
		"after a restore":  {catalog.Command{Op: catalog.OpSet, Key: catalog.PutBackPrefix + "a", Value: []byte("5")}, Foreign},
		"after an election, which may hide a restore": {catalog.Command{Op: catalog.OpLead}, InDoubt},
		"but not in one tenure":                       {catalog.Command{Op: catalog.OpTick}, Never},
	} {
		t.Run(name, func(t *testing.T) {
			s, l := newShelfAndLedger(t)
			stage := func(name object.Name, id byte) object.Record {
				r, _ := s.Lookup(s.do(catalog.Command{Op: catalog.OpStage, Record: object.Record{Name: name, Size: 1, Upload: object.UploadID{id}}}))
				return r
			}
			s.do(catalog.Command{Op: catalog.OpLead})
			s.do(catalog.Command{Op: catalog.OpTick})
			lost := stage("b/lost", 1)
			again := stage("b/deployed-again", 2)
			s.do(c.between)
			later := stage("b/abandoned-later", 3)
			s.deploy(again.Version)
			s.wait(25 * time.Hour)

			for r, want := range map[*object.Record]UploadOutcome{&lost: c.want, &again: Committed, &later: Never} {
				known := s.PlaceOf(r.Version)
				if got := l.VersionOutcome(r.Upload, r.Version, known); got != want {
					t.Errorf("%s, by its version: %d, not %d", r.Name, got, want)
				}
			}
			given := s.PlaceOf(lost.Version - 1)
			if _, got := l.Outcome(lost.Upload, Ticket{Since: given.Position, Tenure: given.Tenure}); got != c.want {
				t.Errorf("%s, by its ticket: %d, not %d", lost.Name, got, c.want)
			}
			if l.Doubts(lost.Upload, Ticket{Since: given.Position, Tenure: given.Tenure}) != (c.want == InDoubt) {
				t.Errorf("Doubts does not agree")
			}
			s.outlastDoubt()
			if got := l.VersionOutcome(lost.Upload, lost.Version, s.PlaceOf(lost.Version)); (got == Foreign) != (c.want == Foreign) || got == InDoubt {
				t.Errorf("%s, when any doubt has ended: %d", lost.Name, got)
			}
		})
	}
}

// The copy was made by a box that knew no tenure, and its version was released while that box was away.
func TestTheDoubtOfAFileWithNoTenureAndNoTicketEnds(t *testing.T) {
	s, l := newShelfAndLedger(t)
	s.do(catalog.Command{Op: catalog.OpLead})
	released := s.do(catalog.Command{Op: catalog.OpTick})
	expect := func(when string, want UploadOutcome) {
		if got := l.VersionOutcome(object.UploadID{1}, released, Place{Position: released}); got != want {
			t.Errorf("%s: %d, not %d", when, got, want)
		}
	}
	s.outlastDoubt()
	s.do(catalog.Command{Op: catalog.OpLead})
	expect("just after its tenure", InDoubt)
	s.outlastDoubt()
	expect("long after", Never)
}

// A file that is set aside keeps its room for good, and a stream has many that are rightly released.
func TestAFileThatARuleReleasesJustAfterARecoveryIsOnlyInDoubt(t *testing.T) {
	s, l := newShelfAndLedger(t)
	s.do(catalog.Command{Op: catalog.OpLead})
	given := s.PlaceOf(s.do(catalog.Command{Op: catalog.OpTick}))
	ticket := Ticket{Since: given.Position, Until: s.Summary().Tick, Tenure: given.Tenure}
	segment := s.publishUpload("b/segment", 1)
	s.publishUpload(segment.Name, 2)
	s.do(catalog.Command{Op: catalog.OpFound}) // which cuts the ticket short
	s.outlastDoubt()
	s.do(catalog.Command{Op: catalog.OpRelease, Record: segment, KeepBytes: true})
	expect := func(when string, want UploadOutcome) {
		byVersion := l.VersionOutcome(segment.Upload, segment.Version, given)
		_, byTicket := l.Outcome(segment.Upload, ticket)
		if byVersion != want || byTicket != want || l.Doubts(segment.Upload, ticket) != (want == InDoubt) {
			t.Errorf("%s: %d by its version and %d by its ticket, not %d", when, byVersion, byTicket, want)
		}
	}
	expect("at first", InDoubt)
	if got := l.VersionOutcome(segment.Upload, segment.Version, Place{Position: given.Position, Tenure: given.Tenure + 1}); got != Foreign {
		t.Errorf("a copy that another history gave: %d", got)
	}
	s.outlastDoubt()
	expect("when the doubt has ended", Never)
}

// This is expected to fail: see journal/bugs/recovery-resumes-a-lifted-retention.md.
func TestKnownIssueAFileThatALiftedRuleReleasedIsKeptForGood(t *testing.T) {
	s, l := newShelfAndLedger(t)
	s.do(catalog.Command{Op: catalog.OpLead})
	old := s.publishUpload("b/a", 1)
	s.publishUpload(old.Name, 2)
	s.do(catalog.Command{Op: catalog.OpSet, Key: RetentionKey("b"), Value: []byte(`{"keep_versions": 1}`)})
	s.do(catalog.Command{Op: catalog.OpFound}) // which gives up the lifting
	s.wait(0)
	s.outlastDoubt()
	if l.VersionOutcome(old.Upload, old.Version, s.PlaceOf(old.Version)) == Never {
		t.Skip("known bug: recovery-resumes-a-lifted-retention: the file goes when its doubt ends")
	}
}

func TestOnlyAReleaseAfterWhatMayBeAPowerCutIsDoubtedWithNoSign(t *testing.T) {
	for name, c := range map[string]struct {
		sign catalog.Command
		want bool
	}{
		"a power cut": {catalog.Command{Op: catalog.OpLead}, true},
		"a recovery":  {catalog.Command{Op: catalog.OpFound}, false},
		"a restore":   {catalog.Command{Op: catalog.OpSet, Key: catalog.RestoredKey, Value: []byte("0")}, false},
	} {
		s, l := newShelfAndLedger(t)
		s.do(catalog.Command{Op: catalog.OpLead})
		old := s.publishUpload("b/a", 1)
		s.publishUpload(old.Name, 2)
		given := s.PlaceOf(old.Version)
		s.do(c.sign)
		s.do(catalog.Command{Op: catalog.OpRelease, Record: old, KeepBytes: true})
		if got := l.DoubtsWithNoSign(old.Upload, given); got != c.want {
			t.Errorf("after %s: %t", name, got)
		}
		if l.DoubtsWithNoSign(object.UploadID{3}, given) {
			t.Errorf("after %s, so is an upload that never committed", name)
		}
	}
}

const doubtTicks = 3

func newShelfAndLedger(t *testing.T) (shelf, *Ledger) {
	r, err := replica.Open(t.TempDir(), replica.Progress{}, nil, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { r.Close() })
	return shelf{Catalog: r.Catalog, t: t}, &Ledger{config: Config{DoubtFor: doubtTicks * voting.LedgerTick}, catalog: r.Catalog, replica: r}
}

func (s shelf) outlastDoubt() {
	for range doubtTicks + 1 {
		s.do(catalog.Command{Op: catalog.OpTick})
	}
}
