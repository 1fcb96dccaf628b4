package box

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/transport/mesh"
)

func TestARecoveredBoxLeadsAloneAgainButACopyOfItsDiskOnlyIfItIsVouchedFor(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	for _, stop := range n.stops {
		stop()
	}
	must(Recover(t.Context(), n.configs["depot-1"], RecoveryOptions{Force: true}))
	n.launch("depot-1")
	n.eventually("it leads", func() bool { return n.shows("depot-1", "ledger_leader 1") })
	n.stops["depot-1"]()
	data := n.configs["depot-1"].DataDir
	if err := os.CopyFS(data+".copy", os.DirFS(data)); err != nil {
		t.Fatal(err)
	}
	n.launch("depot-1")
	n.eventually("it leads again", func() bool { return n.shows("depot-1", "ledger_leader 1") })
	n.stops["depot-1"]()

	seat := filepath.Join("ledger", "seat")
	if err := os.Rename(filepath.Join(data+".copy", seat), filepath.Join(data, seat)); err != nil {
		t.Fatal(err)
	}
	n.launch("depot-1")
	n.eventually("it waits", func() bool { return strings.Contains(n.status("depot-1").WaitingFor, "vouch") })
	if got := n.ask("POST", n.configs["depot-1"].AdminListen+"/v1/vouch/quay-1", nil); got.status != http.StatusBadRequest {
		t.Errorf("vouching there for another box gave %d %s", got.status, got.body)
	}
	if got := n.askWith("wrong", "POST", n.configs["depot-1"].AdminListen+"/v1/vouch/depot-1", nil); got.status != http.StatusUnauthorized {
		t.Errorf("vouching with a wrong token gave %d %s", got.status, got.body)
	}
	if got := n.ask("POST", n.configs["depot-1"].AdminListen+"/v1/vouch/depot-1", nil); got.status != http.StatusNoContent {
		t.Fatalf("vouching gave %d %s", got.status, got.body)
	}
	n.eventually("it leads on the operator's word", func() bool { return n.shows("depot-1", "ledger_leader 1") })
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
	must(Recover(t.Context(), cfg, RecoveryOptions{}))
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

	deadEnd := must(mesh.Listen(t.Context(), n.configs["quay-1"].PeerListen)) // so that the boxes which know of the drain are out of reach, both ways
	cutOff := n.configs["quay-1"]
	cutOff.Proxy = deadEnd.Addr().String()
	must(Recover(t.Context(), cutOff, RecoveryOptions{Force: true}))
	deadEnd.Close()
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
		if _, err := Recover(t.Context(), cfg, RecoveryOptions{Force: force}); err == nil {
			t.Error("it found a ledger")
		}
		if _, err := os.Stat(cfg.DataDir); err == nil {
			t.Fatal("it made the directory")
		}
	}
}
