package ledger

import (
	"context"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
)

// OutcomeOf finds what became of a marked write.
func (view *View) OutcomeOf(write object.ReceiptID) (_ object.WriteOutcome, isSettled bool) {
	return view.catalog.OutcomeOf(write)
}

// RefuseMarked makes a box's refusal of one try of a marked write the outcome of all, unless another has had its own. It gives the outcome
// that stands. If that is an effect, it is on three boxes in two sites. Before Format7 nothing is recorded.
func (w *Writer) RefuseMarked(ctx context.Context, mark *object.WriteMark, reason object.Reason) (object.WriteOutcome, error) {
	if w.view.Format() < catalog.Format7 {
		return object.WriteOutcome{Refused: reason}, nil
	}
	outcome, isSettled := w.catalog.OutcomeOf(mark.ID)
	if !isSettled {
		_, err := w.write(ctx, catalog.RefusalOf(mark, reason))
		outcome, isSettled = w.catalog.OutcomeOf(mark.ID)
		if !isSettled {
			return outcome, object.Refuse(object.NotNow, "this box can't tell whether another try of this write of %s takes effect: %v", mark.Name, err)
		}
	}
	if outcome.Refused != 0 {
		return outcome, nil
	}
	return outcome, w.Save(ctx, outcome.Position)
}
