package box

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"testing"
)

func TestARecoveryKeepsWhatOnlyBoxesThatJoinedWhileItsOwnWasOffHave(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.stopEach("depot-1")
	n.join("pier-1", "quay-1", false)
	n.join("dock-1", "quay-1", false)
	n.publish("quay-1", "menus/today", []byte("soup"))
	n.stopEach("quay-1", "mall-1")
	r := must(Recover(t.Context(), n.configs["depot-1"], RecoveryOptions{Force: true}))
	if r.Records == 0 || !r.MayGiveUp() {
		t.Errorf("it found %+v", r)
	}
}

func TestARecoveryOnTheEmptyDiskOfABoxThatJoinedHearsABoxBehindNAT(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.joinHidden("pier-1")
	n.publish("quay-1", "menus/today", []byte("soup"))
	n.awaitBody("pier-1", "menus/today", "soup")
	n.stopEach("depot-1", "quay-1", "mall-1")
	must(0, os.RemoveAll(n.configs["quay-1"].LedgerDir()))
	r := must(Recover(t.Context(), n.configs["quay-1"], RecoveryOptions{Force: true}))
	if r.Source != "pier-1" || r.Records == 0 {
		t.Errorf("it found %+v", r)
	}
}

// recoverPastRot leaves one box with only an early publish, and another with a late one too, behind rot in the early one. It recovers on quay-1 while pier-1 runs.
func recoverPastRot(t *testing.T, behind, rotten string) Recovery {
	n := newNetwork(t)
	n.join("pier-1", "depot-1", false)
	n.publish("depot-1", "menus/early", []byte("soup"))
	n.awaitBody(behind, "menus/early", "soup")
	n.stopEach(behind)
	n.publish("depot-1", "menus/late", []byte("fish"))
	n.awaitBody(rotten, "menus/late", "fish")
	n.stopEach("depot-1", "mall-1", rotten)
	path := must(filepath.Glob(filepath.Join(n.configs[rotten].LedgerDir(), "log", "*")))[0]
	must(0, os.WriteFile(path, bytes.Replace(must(os.ReadFile(path)), []byte("early"), []byte("burly"), 1), 0o600))
	n.launch("pier-1")
	n.eventually("pier-1 runs", func() bool {
		return n.ask("GET", n.configs["pier-1"].AdminListen+"/healthz", nil).status == http.StatusOK
	})
	return must(Recover(t.Context(), n.configs["quay-1"], RecoveryOptions{Force: true}))
}

func TestARecoveryKeepsWhatFollowsARottenEntryThatAnotherBoxHas(t *testing.T) {
	t.Parallel()
	if r := recoverPastRot(t, "pier-1", "quay-1"); r.Records < 2 {
		t.Errorf("it found %+v", r)
	}
}

func TestARecoveryKeepsWhatFollowsAnotherBoxsRottenEntry(t *testing.T) {
	t.Parallel()
	if r := recoverPastRot(t, "quay-1", "pier-1"); r.Records < 2 {
		t.Errorf("it found %+v", r)
	}
}
