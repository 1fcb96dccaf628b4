package catalog

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

func (s *site) complete(uploadID string) object.Version {
	return s.order(Command{Op: OpPublish, Record: object.Record{Name: "app/film", Size: 1, Multipart: uploadID}}).Position
}

func (s *site) saysOfUpload(uploadID string, since object.Version, wantCompleted, wantKnown bool) {
	s.t.Helper()
	for _, c := range []*Catalog{s.Catalog, copyOf(s.t, s.Catalog)} {
		if was, isKnown := c.WasCompleted("app/film", uploadID, since); was != wantCompleted || isKnown != wantKnown {
			s.t.Errorf("of upload %s since %d it says: completed %v, known %v", uploadID, since, was, isKnown)
		}
	}
}

func TestACompletionIsRememberedThoughItsVersionIsErased(t *testing.T) {
	s := newSiteOf(t, Format6)
	began := s.Position()
	s.answers(s.release("film", s.complete("first")), 0)
	s.wait(object.MaxLease - time.Hour)
	s.saysOfUpload("first", began, true, true)
	s.saysOfUpload("second", began, false, true)
}

func TestAnUploadFromBeforeAForgottenCompletionIsNotSaidToBeUnpublished(t *testing.T) {
	s := newSiteOf(t, Format6)
	began := s.Position()
	completed := s.complete("first")
	s.wait(object.MaxLease + time.Hour)
	s.saysOfUpload("first", began, false, false)
	s.saysOfUpload("second", completed, false, true)
	s.store.View(func(v *tables.View) {
		if rows := firstRows(v, receipts, "", "", 3); len(rows) != 1 {
			t.Errorf("beside the horizon there should be no row: %q", rows)
		}
	})
}

func TestAnUploadFromBeforeFormat6IsNotSaidToBeUnpublished(t *testing.T) {
	s := newSiteOf(t, Format5)
	began := s.Position()
	s.complete("first")
	s.saysOfUpload("first", began, false, false)
	s.order(Command{Op: OpFormat, Format: Format6})
	s.saysOfUpload("first", began, false, false)
	s.saysOfUpload("second", s.Position(), false, true)
}
