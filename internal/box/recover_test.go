package box

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"harborline.example/tidewater/internal/transport/mesh"
)

func TestTheStartAfterAForcedRecoveryNeedsNoOtherBoxButTheNextDoes(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	for _, stop := range n.stops {
		stop()
	}
	must(Recover(t.Context(), n.configs["depot-1"], RecoveryOrder{Force: true}))
	n.launch("depot-1")
	n.eventually("it leads", func() bool { return n.shows("depot-1", "ledger_leader 1") })
	n.stops["depot-1"]()
	n.launch("depot-1")
	n.eventually("it waits", func() bool { return n.status("depot-1").WaitingFor != "" })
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
	must(Recover(t.Context(), cfg, RecoveryOrder{}))
	if after := must(os.ReadFile(path)); !bytes.Equal(before, after) {
		t.Errorf("its label has become %s", after)
	}
}

func TestABoxWhoseDrainARecoveryGaveUpTakesCopiesAgain(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.join("pier-1", "depot-1", false)
	n.join("dock-1", "depot-1", false)
	n.eventually("all three vote, and the last seat knows every box", func() bool {
		return len(n.status("quay-1").Voters) == 3 && n.shows("quay-1", "boxes 5")
	})
	n.stops["quay-1"]()
	n.drainOrdinary("pier-1")
	n.stops["depot-1"]()
	n.stops["mall-1"]()

	deadEnd := must(mesh.Listen(t.Context(), "127.0.0.1:0")) // so that the boxes which know of the drain are out of reach
	defer deadEnd.Close()
	cutOff := n.configs["quay-1"]
	cutOff.Proxy = deadEnd.Addr().String()
	must(Recover(t.Context(), cutOff, RecoveryOrder{Force: true}))
	n.start("quay-1")
	n.start("depot-1")
	n.start("mall-1")

	n.eventually("it takes a copy", func() bool {
		n.publish("quay-1", "maps/a", []byte("three of the five take each"))
		return n.shows("pier-1", "boxes 5") && !n.shows("pier-1", "floor_copies 0")
	})
}

func TestARecoveryMakesNoDataDirectory(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.stops["depot-1"]()
	cfg := n.configs["depot-1"]
	cfg.DataDir = filepath.Join(t.TempDir(), "mistyped")
	for _, force := range []bool{false, true} {
		if _, err := Recover(t.Context(), cfg, RecoveryOrder{Force: force}); err == nil {
			t.Error("it found a ledger")
		}
		if _, err := os.Stat(cfg.DataDir); err == nil {
			t.Fatal("it made the directory")
		}
	}
}
