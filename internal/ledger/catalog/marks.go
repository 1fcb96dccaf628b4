package catalog

import (
	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// markLifeMs is ten times as long as nginx waits for an answer. Every box keeps a receipt for each marked write, so it is not an hour.
const markLifeMs = 10 * 60 * 1000

// OutcomeOf finds what became of a marked write.
func (c *Catalog) OutcomeOf(write object.ReceiptID) (outcome object.WriteOutcome, isSettled bool) {
	c.store.View(func(v *tables.View) { outcome, isSettled = get[object.WriteOutcome](v, receipts, receiptKey(write)) })
	return outcome, isSettled
}

// isSettledMark reports whether another try of a marked write has had its outcome, or its client has given it up.
func (s *step) isSettledMark(c *Command) bool {
	return s.Format >= Format7 && hasSettledMark(&s.View, c)
}

func hasSettledMark(v *tables.View, c *Command) bool {
	return c.Mark != nil && v.Get(receipts, receiptKey(c.Mark.ID)) != nil
}

// settleMark follows a request's outcome. The refusal of the write itself settles nothing, since its box may yet
// propose it in another form. The box's last word comes as a RefusalOf.
func (s *step) settleMark(c *Command, refused object.Reason) {
	isFinal := refused == 0 || c.isAbort() && refused == c.Veto
	if s.Format < Format7 || c.Mark == nil || !isFinal || s.isSettledMark(c) {
		return
	}
	own := object.WriteOutcome{Refused: refused}
	if refused == 0 {
		own.Position = s.Mark.Position
	}
	s.Put(receipts, receiptKey(c.Mark.ID), encodeRow(own))
	kept := []object.ReceiptID{c.Mark.ID}
	for _, id := range c.Mark.GivenUp {
		if s.Get(receipts, receiptKey(id)) == nil {
			s.Put(receipts, receiptKey(id), encodeRow(object.WriteOutcome{Refused: object.Conflict}))
			kept = append(kept, id)
		}
	}
	s.forgetLater(markLifeMs, object.Transaction{Receipts: kept})
}

// RefusalOf is the request that records a box's refusal of a marked write, and does nothing else.
func RefusalOf(mark *object.WriteMark, reason object.Reason) Command {
	refusal := Command{}.CalledOff()
	refusal.Veto = reason
	refusal.Mark = mark
	return refusal
}

// IsMarkedBy reports whether a request is the write that a mark is of, and not a step on the way to it. The mark may be nil.
func (c *Command) IsMarkedBy(mark *object.WriteMark) bool {
	if mark == nil || c.Record.Name != mark.Name {
		return false
	}
	if mark.Erased != 0 {
		return c.Op == OpErase && c.Record.Version == mark.Erased
	}
	return c.Op == OpPublish
}
