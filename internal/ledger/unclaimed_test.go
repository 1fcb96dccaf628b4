package ledger

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/object"
)

// The history that is kept has a deploy's files, and not the entry that made them a release.
func TestAStagedFileIsNotTakenForAbandonedIfItsDeployMayHaveBeenLost(t *testing.T) {
	for name, c := range map[string]struct {
		between catalog.Command
		want    UploadOutcome
	}{
		"after a recovery":    {catalog.Command{Op: catalog.OpFound}, Foreign},
		"after a restore":     {catalog.Command{Op: catalog.OpSet, Key: catalog.PutBackPrefix + "a", Value: []byte("5")}, Foreign},
		"but not an election": {catalog.Command{Op: catalog.OpLead}, Never},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShelf(t, Retention{})
			l := &Ledger{catalog: s.Catalog, replica: &replica.Replica{Lease: new(replica.Lease)}}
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
		})
	}
}
