package apitest

import (
	"context"

	"harborline.example/tidewater/internal/object"
)

// OutcomeOf implements api.Catalog. The box keeps no marks, as before format 7.
func (*Box) OutcomeOf(object.ReceiptID) (_ object.WriteOutcome, isSettled bool) {
	return object.WriteOutcome{}, false
}

// RefuseMarked implements api.Catalog.
func (*Box) RefuseMarked(_ context.Context, _ *object.WriteMark, reason object.Reason) (object.WriteOutcome, error) {
	return object.WriteOutcome{Refused: reason}, nil
}
