package ledger_test

import (
	"errors"
	"fmt"
	"testing"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/knownbug"
)

func TestKnownIssueTwoStolenBoxesDoNotStandInForAVoterThatIsDown(t *testing.T) {
	var symptom error
	simulate(t, shape{sites: 5, boxes: 1, trusted: func(site, _ int) bool { return site < 3 }}, func(n *network) {
		leader := n.status().Leader
		n.kill(without(n.status().Voters, leader)[0])
		defer n.claimEverySync("s3-0", leader)()
		defer n.claimEverySync("s4-0", leader)()
		rec, err := n.at(leader).publish("maps/a", object.Condition{})
		if err == nil {
			symptom = fmt.Errorf("version %d was acknowledged on two disks", rec.Version)
		} else if !errors.Is(err, ledger.ErrUnsaved) {
			n.Fatal(err)
		}
	})
	knownbug.Expect(t, "k10-stolen-box-says-it-has-synced", symptom)
}
