package box

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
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

	n.publish("quay-1", "maps/a", []byte("only three boxes are left, so each must take a copy"))
}

// The backups have the bytes of a publish, and no ledger among them has its commit. A power cut leaves the same of one that failed.
func TestAnUploadThatWasUnderWayWhenEveryBoxWasBackedUpIsSetAside(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	underWay := stopWithAnUploadUnderWay(t, n)
	putCredentialsBack(t, n)
	expectMoved(t, n, underWay, "set-aside")
}

func TestAnUploadThatWasUnderWayWhenEveryDiskWasImagedIsKeptInDoubt(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	underWay := stopWithAnUploadUnderWay(t, n)
	for name := range n.configs {
		n.launch(name)
	}
	inDoubt := expectMoved(t, n, underWay, "in-doubt")
	n.eventually("it says so", func() bool { return n.shows("quay-1", "floor_in_doubt 1") })

	for _, stop := range n.stops {
		stop()
	}
	putCredentialsBack(t, n) // the operator gives the sign after all
	expectMoved(t, n, inDoubt, "set-aside")
}

// stopWithAnUploadUnderWay leaves the boxes as a backup would that had an upload's bytes and not its commit, and returns its file.
func stopWithAnUploadUnderWay(t *testing.T, n *network) string {
	n.publish("depot-1", "maps/a", []byte("an earlier version"))
	for _, stop := range n.stops {
		stop()
	}
	data := n.configs["quay-1"].DataDir
	earlier := must(os.ReadDir(filepath.Join(data, "floor")))[0].Name()
	var like store.Label
	_, ticket, _ := strings.Cut(earlier, ".")
	must(fmt.Sscanf(ticket, "t%d-%d.h%x", &like.Since, &like.Until, &like.Tenure))
	like.Upload = object.UploadID{7}
	like.Until -= 2 // or it would outlast the test's patience
	underWay := filepath.Join(data, "floor", like.String())
	if err := os.WriteFile(underWay, []byte("acknowledged after the backup"), 0o600); err != nil {
		t.Fatal(err)
	}
	return underWay
}

func putCredentialsBack(t *testing.T, n *network) {
	for name, cfg := range n.configs {
		dir := cfg.CredentialsDir
		if err := errors.Join(os.Rename(dir, dir+".backup"), os.CopyFS(dir, os.DirFS(dir+".backup"))); err != nil {
			t.Fatal(err)
		}
		n.launch(name)
	}
}

// expectMoved waits for a file of quay-1's to go, and returns its place in another folder.
func expectMoved(t *testing.T, n *network, path, folder string) string {
	t.Helper()
	n.eventually("they lead again", func() bool { return n.status("quay-1").Fresh })
	n.eventually("its ticket has ended", func() bool {
		_, err := os.Stat(path)
		return err != nil
	})
	moved := filepath.Join(n.configs["quay-1"].DataDir, folder, filepath.Base(path))
	if _, err := os.Stat(moved); err != nil {
		t.Fatalf("it was deleted: %v", err)
	}
	return moved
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
