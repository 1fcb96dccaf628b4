package catalog

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

func (s *site) putMarked(id byte, givenUp ...object.ReceiptID) Result {
	mark := &object.WriteMark{ID: object.ReceiptID{id}, GivenUp: givenUp}
	return s.order(Command{Op: OpPublish, Record: object.Record{Name: "app/score", Size: 1}, Mark: mark})
}

func TestAMarkedWriteTakesEffectOnceAndNeverAfterItsClientsNext(t *testing.T) {
	s := newSiteOf(t, Format7)
	first := s.putMarked(1)
	s.answers(first, 0)
	s.answers(s.putMarked(1), object.KeyReused)
	s.answers(s.putMarked(3, object.ReceiptID{1}, object.ReceiptID{2}), 0)
	s.answers(s.putMarked(2), object.KeyReused)
	if receipt, _ := s.OutcomeOf(object.ReceiptID{1}); receipt.Position != first.Position {
		t.Errorf("the first write's receipt is %+v", receipt)
	}
	s.wait(9 * time.Minute)
	s.answers(s.putMarked(2), object.KeyReused)
	s.wait(3 * time.Minute)
	for id := range byte(4) {
		if _, isKept := s.OutcomeOf(object.ReceiptID{id}); isKept {
			t.Errorf("receipt %d has not lapsed", id)
		}
	}
}

func TestOnlyItsBoxsLastWordRefusesAMarkedWrite(t *testing.T) {
	s := newSiteOf(t, Format7)
	mark := &object.WriteMark{ID: object.ReceiptID{1}}
	s.answers(s.order(Command{Op: OpPublish, Record: object.Record{Name: "app/score"}, Condition: object.Condition{Present: true}, Mark: mark}), object.ConditionFailed)
	s.answers(s.putMarked(1), 0)
	s.answers(s.order(RefusalOf(&object.WriteMark{ID: object.ReceiptID{2}}, object.NoRoom)), object.NoRoom)
	s.answers(s.putMarked(2), object.KeyReused)
}

func TestAMarkDoesNothingInFormat6(t *testing.T) {
	s := newSiteOf(t, Format6)
	s.answers(s.putMarked(1), 0)
	s.answers(s.putMarked(1), 0)
	if _, isKept := s.OutcomeOf(object.ReceiptID{1}); isKept {
		t.Error("it has a receipt")
	}
}
