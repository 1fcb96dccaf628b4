package ledger_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
)

func TestUnvettedBytesAreNeverRunInEitherFormat(t *testing.T) {
	simulate(t, threeVotersAndAHolder, func(n *network) {
		others := without(n.all, loneHolder)
		n.stopInTheLastReleasesFormat()
		n.start(others...)
		time.Sleep(time.Minute)
		l := n.at(others[0])
		for _, format := range []catalog.Format{catalog.Format6, catalog.Format7} {
			module := draft("maps/copy.wasm")
			module.Unvetted = true
			module.Tags = "chosen=later"
			module, err := l.Commit(n.Context(), module, object.Condition{}, l.Ticket(time.Minute))
			n.require(err)
			if l.Format() != format || !module.IsUnvetted() {
				n.Errorf("in format %d, the record is %+v", l.Format(), module)
			}
			n.require(l.FinishUpgrade(n.Context()))
		}
	})
}

func TestAnUndoUnderARuleThatWouldCountItApartWaitsForTheUpgradeToEnd(t *testing.T) {
	simulate(t, threeVotersAndAHolder, func(n *network) {
		others := without(n.all, loneHolder)
		n.stopInTheLastReleasesFormat()
		n.start(others...)
		time.Sleep(time.Minute)
		l := n.at(others[0])
		original := n.publish(others[0], "maps/plan")
		undo := func() error {
			repeat := draft("maps/plan")
			repeat.Multipart = object.RepeatMark(original.Version)
			_, err := l.Commit(n.Context(), repeat, object.Condition{}, l.Ticket(time.Minute))
			return err
		}
		n.require(undo())
		n.require(l.Set(n.Context(), ledger.RetentionKey("maps"), []byte(`{"keep_versions": 3}`)))
		if err := undo(); reason(err) != object.Conflict {
			n.Errorf("in format 6 it got %v", err)
		}
		n.require(l.FinishUpgrade(n.Context()))
		n.require(undo())
	})
}
