package ledger_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

func TestAFileWhoseReleaseARecoveryMayHaveGivenUpIsInLostAndFoundUntilItIsErased(t *testing.T) {
	simulate(t, threeOfFiveTrusted, func(n *network) {
		box := n.all[0]
		file := draft("maps/tile")
		file.Staged = true
		file, err := n.at(box).Commit(n.Context(), file, object.Condition{}, n.at(box).Ticket(time.Minute))
		n.must(err)
		n.kill(n.all...)
		n.recoverOn(box)
		n.start(n.all...)
		n.settle(3)

		l := n.at(box)
		link, _ := l.Newest(object.LostFoundName("maps/tile", file.Version, file.Upload, ""))
		if link.Stored != file.Version {
			n.Fatalf("for version %d, lost+found has %+v", file.Version, link)
		}
		_, err = l.Erase(n.Context(), link.Name, link.Version)
		n.must(err)
		if _, kept := l.Lookup(file.Version); kept {
			n.Error("its bytes were not erased")
		}
	})
}

func TestACallsSavedAnswerIsNotPutInLostAndFoundByARecovery(t *testing.T) {
	simulate(t, threeOfFiveTrusted, func(n *network) {
		box := n.all[0]
		answers := draft("shop/.answers")
		answers.Staged = true
		answers, err := n.at(box).Commit(n.Context(), answers, object.Condition{}, n.at(box).Ticket(time.Minute))
		n.must(err)
		_, err = n.at(box).Transact(n.Context(), "shop", object.Transaction{Receipts: []object.ReceiptID{{1}}, Answers: answers.Version})
		n.must(err)
		n.kill(n.all...)
		n.recoverOn(box)
		n.start(n.all...)
		n.settle(3)

		_, isFound := n.at(box).Newest(object.LostFoundName(string(answers.Name), answers.Version, answers.Upload, ""))
		_, isKept := n.at(box).Lookup(answers.Version)
		if isFound || !isKept {
			n.Errorf("it is in lost+found: %t, and kept: %t", isFound, isKept)
		}
	})
}
