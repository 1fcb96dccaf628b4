package ledger_test

import (
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestOnlyALedgerThatWasRecoveredMayHaveGivenAVersionUp(t *testing.T) {
	simulate(t, threeOfFiveTrusted, func(n *network) {
		box := n.all[0]
		before := n.at(box).MayHaveGivenUp(object.UploadID{1})
		n.kill(n.all...)
		n.recoverOn(box)
		n.start(n.all...)
		n.settle(3)
		if after := n.at(box).MayHaveGivenUp(object.UploadID{1}); before || !after {
			n.Errorf("it said %v before the recovery, and %v after", before, after)
		}
	})
}
