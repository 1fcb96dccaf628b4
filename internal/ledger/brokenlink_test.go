package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/knownbug"
)

func TestKnownIssueAVoterThatReachesAllButTheLeaderCanPublish(t *testing.T) {
	var symptom error
	simulate(t, shape{sites: 5, boxes: 1, trusted: func(int, int) bool { return true }}, func(n *network) {
		leader := n.status().Leader
		others := without(n.all, leader)
		n.CutOneWay(leader, others[0])
		n.CutOneWay(others[0], leader)
		time.Sleep(15 * time.Second)
		n.publish(others[1], "maps/elsewhere")
		began := time.Now()
		_, err := n.at(others[0]).publish("maps/a", object.Condition{})
		if err != nil {
			symptom = fmt.Errorf("after %v: %w", time.Since(began), err)
			if reason(err) != object.NotNow {
				n.Fatal(symptom)
			}
		}
	})
	knownbug.Expect(t, "one-broken-link-hangs-a-boxs-publishes", symptom)
}
