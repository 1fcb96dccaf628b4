package ledger_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// roomNews is long enough for every box to hear that a voter's file system has filled or emptied.
const roomNews = 5 * time.Second

func (n *network) cramp(boxes ...roster.Box) {
	for _, box := range boxes {
		n.cramped.Store(box, true)
	}
	time.Sleep(roomNews)
}

func TestNoRecordIsAddedWhileMostVotersFileSystemsAreFull(t *testing.T) {
	simulate(t, shape{sites: 3, boxes: 2}, func(n *network) {
		voters := n.status().Voters
		roomy := without(n.alive(), voters[:3]...)
		old := n.publish(roomy[0], "maps/old")
		file := n.stage(n.at(roomy[0]), "index", 1)
		n.cramp(voters[:3]...)

		for _, box := range roomy {
			l := n.at(box)
			if _, err := l.Delete(n.Context(), "maps/never", object.Condition{}); reason(err) != object.NoRoom {
				n.Errorf("a deletion at %s gave %v", box, err)
			}
			if _, err := l.publish("maps/new", object.Condition{}); reason(err) != object.NoRoom {
				n.Errorf("a publish at %s gave %v", box, err)
			}
			if _, err := l.Deploy(n.Context(), "app", []object.Version{file}, object.SiteRules{}, "", 0); reason(err) != object.NotNow {
				n.Errorf("a deploy at %s gave %v", box, err)
			}
		}
		if _, err := n.at(voters[0]).Erase(n.Context(), old.Name, old.Version); err != nil {
			n.Errorf("a release gave %v", err)
		}

		n.cramped.Delete(voters[0])
		time.Sleep(roomNews)
		n.publish(voters[1], "maps/new")
	})
}

func TestWhatWasAskedBeforeTheVotersFilledUpCanStillBeSettled(t *testing.T) {
	simulate(t, shape{sites: 3, boxes: 1}, func(n *network) {
		l := n.at("s0-0")
		upload := draft("maps/unanswered")
		ticket := l.Ticket(time.Minute)
		first, err := l.Commit(n.Context(), upload, object.Condition{}, ticket)
		if err != nil {
			n.Fatal(err)
		}
		release, err := l.Deploy(n.Context(), "app", []object.Version{n.stage(l, "index", 1)}, object.SiteRules{}, "request", 0)
		if err != nil {
			n.Fatal(err)
		}
		n.cramp(n.alive()...)

		if again, err := l.Commit(n.Context(), upload, object.Never(), ticket); err != nil || again.Version != first.Version {
			n.Errorf("the abort of version %d gave %d, %v", first.Version, again.Version, err)
		}
		if again, err := l.Repeat(n.Context(), "app", "request"); err != nil || again != release {
			n.Errorf("the repeat of release %d gave %d, %v", release, again, err)
		}
	})
}

func TestFullBoxesStopNothingWhileMostVotersHaveRoom(t *testing.T) {
	simulate(t, shape{sites: 4, boxes: 2}, func(n *network) {
		voters := n.status().Voters
		n.cramp(without(n.alive(), voters[:3]...)...)
		for _, box := range n.alive() {
			if _, err := n.at(box).Delete(n.Context(), "maps/old", object.Condition{}); err != nil {
				n.Errorf("a deletion at %s gave %v", box, err)
			}
		}
	})
}
