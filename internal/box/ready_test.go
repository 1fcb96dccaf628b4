package box

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/roster"
)

func (n *network) shows(box, metric string) bool {
	return strings.Contains(string(n.ask("GET", n.configs[box].AdminListen+"/metrics", nil).body), "\ntidewater_"+metric+"\n")
}

func TestARevokedBoxStopsSayingThatItIsReady(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.join("pier-1", "depot-1", false)
	n.stops["pier-1"]() // so it can't read of its revocation in the ledger
	if got := n.ask("DELETE", n.configs["depot-1"].AdminListen+"/v1/boxes/pier-1", nil); got.status/100 != 2 {
		t.Fatalf("revoking it gave %d %s", got.status, got.body)
	}
	n.eventually("all have heard", func() bool { return n.shows("quay-1", "boxes 3") && n.shows("mall-1", "boxes 3") })
	n.launch("pier-1")
	n.eventually("it has given up catching up", func() bool {
		return len(n.log.lines("msg=ready box=pier-1")) == 2
	})
	if got := n.ask("GET", n.configs["pier-1"].AdminListen+"/readyz", nil); got.status != http.StatusServiceUnavailable || !n.shows("pier-1", "ready 0") {
		t.Errorf("its /readyz gives %d, or its metric is not 0", got.status)
	}
}

func TestAVoterWithoutItsVoteShowsInMetricsAndStatus(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.eventually("all three vote", func() bool { return len(n.status("depot-1").Voters) == 3 })
	n.stops["mall-1"]() // and without it, nobody can vouch for quay-1
	n.stops["quay-1"]()
	if err := os.RemoveAll(n.configs["quay-1"].DataDir); err != nil {
		t.Fatal(err)
	}
	n.launch("quay-1")
	withheld := func() (boxes []roster.Box) {
		for _, m := range n.status("depot-1").Members {
			if m.Health != nil && m.Health.VoteWithheld {
				boxes = append(boxes, m.Name)
			}
		}
		return boxes
	}
	n.eventually("it shows", func() bool {
		boxes := withheld()
		return len(boxes) == 1 && boxes[0] == "quay-1" && n.shows("quay-1", "ledger_vote_withheld 1")
	})
	n.eventually("its /readyz says what it is ready for", func() bool {
		got := n.ask("GET", n.configs["quay-1"].AdminListen+"/readyz", nil)
		return got.status == http.StatusOK && strings.Contains(string(got.body), "holding back its vote")
	})
	n.start("mall-1")
	n.eventually("it has its vote back", func() bool {
		return len(withheld()) == 0 && n.shows("quay-1", "ledger_vote_withheld 0") && n.shows("quay-1", "ready 1")
	})
}
