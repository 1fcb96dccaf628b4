package box

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"harborline.example/tidewater/internal/frontend/admin"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/transport/identity"
)

func (n *network) stopEach(boxes ...string) {
	for _, box := range boxes {
		n.stops[box]()
	}
}

func (n *network) awaitBody(box, name, body string) {
	n.t.Helper()
	n.eventually(box+" serves "+name, func() bool { return string(n.get(box, name).body) == body })
}

func TestTheVotersThatARecoveryReachesAcknowledgeNothingUntilItsBoxHasStarted(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.join("pier-1", "depot-1", false)
	n.stopEach("depot-1")
	must(Recover(t.Context(), n.configs["depot-1"], RecoveryOptions{}))
	n.publish("quay-1", "menus/today", []byte("soup")) // since a look stops nothing

	must(Recover(t.Context(), n.configs["depot-1"], RecoveryOptions{Force: true}))
	expectRefusal := func() {
		t.Helper()
		got := n.ask("DELETE", n.configs["quay-1"].Listen+"/menus/today", nil)
		if got.status != http.StatusServiceUnavailable {
			t.Fatalf("a deletion got %d %s", got.status, got.body)
		}
	}
	expectRefusal()
	n.eventually("status names the halt", func() bool {
		return slices.ContainsFunc(n.status("quay-1").Findings, func(f diagnosis.Finding) bool { return strings.Contains(f.Title, "recovery on depot-1") })
	})
	others := []string{"quay-1", "mall-1", "pier-1"}
	n.stopEach(others...)
	for _, box := range others {
		n.launch(box)
	}
	n.eventually("a restarted voter waits", func() bool { return strings.Contains(n.status("quay-1").WaitingFor, "depot-1 keeps another history") })
	expectRefusal()

	n.start("depot-1")
	n.publish("quay-1", "menus/tomorrow", []byte("fish"))
	n.awaitBody("pier-1", "menus/today", "soup")
}

func TestARecoveryStopsRatherThanGiveUpARunningBoxsHistory(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.stopEach("depot-1", "quay-1", "mall-1")
	must(Recover(t.Context(), n.configs["depot-1"], RecoveryOptions{Force: true}))
	must(Recover(t.Context(), n.configs["quay-1"], RecoveryOptions{Force: true}))
	n.launch("quay-1")
	n.eventually("it leads", func() bool { return n.shows("quay-1", "ledger_leader 1") })
	r, err := Recover(t.Context(), n.configs["depot-1"], RecoveryOptions{Force: true})
	if !errors.Is(err, ErrParted) || len(r.Parted) != 1 || r.Parted[0].Box != "quay-1" || r.HasHalted {
		t.Errorf("it found %+v, and ended with %v", r, err)
	}
	must(Recover(t.Context(), n.configs["depot-1"], RecoveryOptions{Force: true, GiveUp: true}))
}

func TestWhatARecoveryMayHaveBroughtBackIsMarkedStaleUntilItIsConfirmed(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.join("pier-1", "depot-1", false)
	n.publish("depot-1", "ads/old", []byte("old"))
	recoverWithout := func(boxes ...string) {
		n.stopEach(boxes...)
		must(Recover(t.Context(), n.configs["depot-1"], RecoveryOptions{Force: true}))
		for _, box := range boxes {
			n.launch(box)
		}
		n.publish("depot-1", "ads/new", []byte("new"))
	}
	isCurrent := func(name string) bool {
		got := must(http.Get("http://" + n.configs["depot-1"].Listen + "/" + name))
		got.Body.Close()
		return got.StatusCode == http.StatusOK && got.Header.Get("Tidewater-Stale") == ""
	}
	recoverWithout("depot-1")
	n.eventually("nothing is marked, since every box answered", func() bool { return isCurrent("ads/old") })
	recoverWithout("depot-1", "quay-1", "mall-1", "pier-1")
	n.eventually("a later version is not marked", func() bool { return isCurrent("ads/new") })
	n.awaitBody("depot-1", "ads/old", "old")
	if isCurrent("ads/old") {
		t.Error("a version that may have been erased is served as current")
	}
	n.eventually("it is confirmed", func() bool {
		return n.ask("POST", n.configs["depot-1"].AdminListen+"/v1/recovery/confirm", nil).status == http.StatusNoContent
	})
	n.eventually("the mark is gone", func() bool { return isCurrent("ads/old") })
}

// joinHidden adds an ordinary box that is listed at a port where no box listens, so that it can only dial out.
func (n *network) joinHidden(name string) {
	n.join(name, "depot-1", false)
	n.stopEach(name)
	cfg := n.configs[name]
	cfg.Advertise = cfg.PeerListen
	cfg.PeerListen = n.configure("unlisted-1").PeerListen
	cfg.Join = ""
	n.configs[name] = cfg
	n.start(name)
	n.eventually("it is listed as hidden", func() bool {
		return slices.ContainsFunc(n.status("depot-1").Members, func(m admin.Member) bool { return m.Hidden })
	})
}

// leaveAHiddenBoxAhead stops the trusted boxes. Then pier-1 has a publish that depot-1 lacks.
func (n *network) leaveAHiddenBoxAhead() {
	n.joinHidden("pier-1")
	n.stopEach("depot-1")
	n.publish("quay-1", "menus/today", []byte("soup"))
	n.awaitBody("pier-1", "menus/today", "soup")
	n.stopEach("quay-1", "mall-1")
}

func TestARecoveryKeepsWhatOnlyABoxBehindNATHas(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.leaveAHiddenBoxAhead()
	r := must(Recover(t.Context(), n.configs["depot-1"], RecoveryOptions{Force: true}))
	if r.Source != "pier-1" || r.Records == 0 {
		t.Errorf("it found %+v", r)
	}
}

func TestABoxBehindNATFindsARecoveryOnANewMachineByItsJoinAddress(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.leaveAHiddenBoxAhead()
	successor := n.configure("depot-9")
	must(n.founder.InitSuccessor(successor.CredentialsDir, "depot-9", "depot", identity.Notes{Advertise: successor.PeerListen}))
	must(0, os.Mkdir(successor.DataDir, 0o700))
	n.stopEach("pier-1")
	hidden := n.configs["pier-1"]
	hidden.Join = successor.PeerListen
	n.configs["pier-1"] = hidden
	n.start("pier-1")

	r := must(Recover(t.Context(), successor, RecoveryOptions{Force: true, FromDisk: n.configs["depot-1"].DataDir}))
	if r.Source != "pier-1" || r.Records == 0 {
		t.Fatalf("it found %+v", r)
	}
	n.launch("depot-9")
	n.eventually("it follows", func() bool { return n.shows("pier-1", "boxes 5") })
}

func TestARecoveryUsesALedgerThatWasSetAside(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.publish("depot-1", "menus/today", []byte("soup"))
	for box, cfg := range n.configs {
		n.stopEach(box)
		must(0, replica.SetHistoryAside(cfg.LedgerDir(), 1))
	}
	for _, order := range []RecoveryOptions{{}, {FromDisk: n.configs["quay-1"].DataDir}, {Force: true}} {
		if _, err := Recover(t.Context(), n.configs["depot-1"], order); err != nil {
			t.Fatalf("%+v: %v", order, err)
		}
	}
	for box := range n.configs {
		n.launch(box)
	}
	n.awaitBody("mall-1", "menus/today", "soup")
}

func TestARecoveryOpensAHigherEpochThanAnEarlierOneWhoseBoxNeverStarted(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	expectEpoch := func(box string, want uint64) {
		t.Helper()
		n.stopEach(box)
		if r := must(Recover(t.Context(), n.configs[box], RecoveryOptions{Force: true})); r.Epoch != want {
			t.Errorf("%s opened epoch %d, and not %d", box, r.Epoch, want)
		}
	}
	n.stopEach("quay-1")
	expectEpoch("depot-1", 1)
	expectEpoch("quay-1", 2) // by mall-1's word
	expectEpoch("mall-1", 3) // by its own
}

func TestARecoveryGoesOnPastAnUnreadableLedgerThatWasSetAside(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.publish("depot-1", "menus/today", []byte("soup"))
	for box, cfg := range n.configs {
		n.stopEach(box)
		must(0, replica.SetHistoryAside(cfg.LedgerDir(), 1))
	}
	unreadable := filepath.Join(n.configs["depot-1"].LedgerDir(), "aside-0000000000000000-00000000", replica.CatalogFile)
	must(0, os.MkdirAll(unreadable, 0o700))
	_, err := Recover(t.Context(), n.configs["quay-1"], RecoveryOptions{FromDisk: n.configs["depot-1"].DataDir})
	if !errors.Is(err, syscall.EISDIR) {
		t.Errorf("at another box, which can't tell how much it lacks, a recovery from that disk gave %v", err)
	}
	_, err = Recover(t.Context(), n.configs["depot-1"], RecoveryOptions{Force: true})
	if err != nil {
		t.Fatal(err)
	}
	for box := range n.configs {
		n.launch(box)
	}
	n.awaitBody("mall-1", "menus/today", "soup")
}
