package box

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestTheStartAfterAForcedRecoveryNeedsNoOtherBoxButTheNextDoes(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	for _, stop := range n.stops {
		stop()
	}
	must(Recover(n.configs["depot-1"], 0, true))
	n.launch("depot-1")
	n.eventually("it leads", func() bool { return n.shows("depot-1", "ledger_leader 1") })
	n.stops["depot-1"]()
	n.launch("depot-1")
	n.eventually("it waits", func() bool { return n.status("depot-1").WaitingFor == "a box in another site to answer" })
}

func TestALookAtAnOlderReleasesDiskLeavesItInThatFormat(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.stops["depot-1"]()
	cfg := n.configs["depot-1"]
	if err := writeLabel(cfg.DataDir, newLabel(dataFormat-1, n.founder.NetworkID(), "depot-1")); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(cfg.DataDir, labelFile)
	before := must(os.ReadFile(path))
	must(Recover(cfg, 0, false))
	if after := must(os.ReadFile(path)); !bytes.Equal(before, after) {
		t.Errorf("its label has become %s", after)
	}
}
