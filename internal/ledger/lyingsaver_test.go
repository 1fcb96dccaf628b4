package ledger_test

import (
	"context"
	"errors"
	"testing"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/knownbug"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

func TestAnOrdinaryBoxThatOnlySaysItHasSyncedAnEntryDoesNotCount(t *testing.T) {
	var symptom error
	simulate(t, shape{sites: 4, boxes: 1, trusted: func(site, _ int) bool { return site < 3 }}, func(n *network) {
		const thief = "s3-0"
		leader := n.status().Leader
		n.kill(thief, without(n.all, leader, thief)[0])
		wire.Handle(n.Add(n.members[thief]), peer.KindLedgerSave, func(_ context.Context, _ roster.Member, position object.Version) (catalog.Place, error) {
			_, tenure := n.at(leader).Tenure(n.at(leader).Position())
			return catalog.Place{Position: position, Tenure: tenure}, nil
		})
		defer n.Kill(thief)
		_, err := n.at(leader).publish("maps/a", object.Condition{})
		if err == nil {
			symptom = errors.New("a write was acknowledged on two disks")
		} else if !errors.Is(err, ledger.ErrUnsaved) {
			n.Fatal(err)
		}
	})
	knownbug.Expect(t, "k10-stolen-box-says-it-has-synced", symptom)
}
