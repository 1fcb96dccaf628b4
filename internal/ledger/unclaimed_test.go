package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/knownbug"
)

func TestAFileWhoseReleaseARecoveryMayHaveGivenUpIsInLostAndFoundUntilItIsReleased(t *testing.T) {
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
		link, _ := l.Newest(object.LostFoundName("maps/tile", file.Version, file.Upload))
		if link.Stored != file.Version {
			n.Fatalf("for version %d, lost+found has %+v", file.Version, link)
		}
		_, err = l.Release(n.Context(), link.Name, link.Version)
		n.must(err)
		if _, kept := l.Lookup(file.Version); kept {
			n.Error("its bytes were not released")
		}
	})
}

// A name in lost+found has its upload's Ticket.Since.
func TestAnUploadThatBeginsAfterAnothersAcknowledgementComesAfterItInLostAndFound(t *testing.T) {
	var symptom error
	simulate(t, threeOfFiveTrusted, func(n *network) {
		leader := n.status().Leader
		behind := without(n.status().Voters, leader)[0]
		n.Isolate(behind)
		earlier := n.at(leader).Ticket(time.Minute)
		_, err := n.at(leader).Commit(n.Context(), draft("menus/today"), object.Condition{}, earlier)
		n.must(err)
		n.Heal()
		if later := n.at(behind).Ticket(time.Minute); later.Since <= earlier.Since {
			symptom = fmt.Errorf("the later is at position %d, and the earlier at %d", later.Since, earlier.Since)
		}
	})
	knownbug.Expect(t, "lost-and-found-puts-a-names-versions-out-of-order", symptom)
}
