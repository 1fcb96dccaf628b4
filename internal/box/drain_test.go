package box

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"harborline.example/tidewater/internal/roster"
)

func (n *network) drain(box string) response {
	return n.ask("POST", n.configs[box].AdminListen+"/v1/drain/"+box, nil)
}

// drainOrdinary drains a box that does not know the root token.
func (n *network) drainOrdinary(box string) {
	var made struct{ Token string }
	n.eventually("there is a token for "+box, func() bool {
		got := n.ask("POST", n.configs["depot-1"].AdminListen+"/v1/tokens", []byte(`{"role": "observer", "box": "`+box+`"}`))
		return json.Unmarshal(got.body, &made) == nil && made.Token != ""
	})
	n.eventually(box+" has left", func() bool {
		return n.askWith(made.Token, "POST", n.configs[box].AdminListen+"/v1/drain/"+box, nil).status == http.StatusNoContent
	})
}

func TestABoxThatHasLeftIsListedUntilItIsRevoked(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.join("pier-1", "depot-1", true)
	n.eventually("it has left", func() bool { return n.drain("mall-1").status == http.StatusNoContent })
	n.eventually("it is listed", func() bool { return slices.Equal(n.status("depot-1").Unrevoked, []roster.Box{"mall-1"}) })
	if got := n.ask("DELETE", n.configs["depot-1"].AdminListen+"/v1/boxes/mall-1", nil); got.status/100 != 2 {
		t.Fatalf("revoking it gave %d %s", got.status, got.body)
	}
	if left := n.status("depot-1").Unrevoked; len(left) > 0 {
		t.Errorf("%v is still listed", left)
	}
}

func TestOneOfOnlyThreeTrustedBoxesIsNotDrained(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.join("pier-1", "depot-1", false)
	if got := n.drain("quay-1"); got.status != http.StatusPreconditionFailed {
		t.Errorf("draining it gave %d %s", got.status, got.body)
	}
}

func TestABoxWithAnEmptyDiskDoesNotSayThatItHasLeft(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	for _, stop := range n.stops {
		stop()
	}
	if err := os.RemoveAll(n.configs["quay-1"].DataDir); err != nil {
		t.Fatal(err)
	}
	n.launch("quay-1")
	var got response
	n.eventually("it answers", func() bool {
		got = n.drain("quay-1")
		return got.status != 0
	})
	if got.status != http.StatusServiceUnavailable {
		t.Errorf("draining it gave %d %s", got.status, got.body)
	}
}

func TestABoxDoesNotLeaveWhileAVolumeThatItLacksMayHaveALastCopy(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.publish("depot-1", "maps/north", []byte("platform 9"))
	n.join("pier-1", "depot-1", true)
	for _, stop := range n.stops {
		stop()
	}
	for box, cfg := range n.configs {
		if err := os.RemoveAll(filepath.Join(cfg.DataDir, "floor")); err != nil {
			t.Fatal(err)
		}
		n.launch(box)
	}
	var got response
	n.eventually("it has left, or says why not", func() bool {
		got = n.drain("mall-1")
		return got.status == http.StatusNoContent || bytes.Contains(got.body, []byte("lacks"))
	})
	if got.status == http.StatusNoContent {
		t.Error("it says that it can be switched off")
	}
}
