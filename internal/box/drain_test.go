package box

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

func (n *network) drain(box string) response {
	return n.ask("POST", n.configs[box].AdminListen+"/v1/drain/"+box, nil)
}

func (n *network) maintainerOf(box string) (token string) {
	var made struct{ Token string }
	n.eventually("there is a token for "+box, func() bool {
		got := n.ask("POST", n.configs["depot-1"].AdminListen+"/v1/tokens", []byte(`{"role": "observer", "box": "`+box+`"}`))
		return json.Unmarshal(got.body, &made) == nil && made.Token != ""
	})
	return made.Token
}

// drainOrdinary drains a box that does not know the root token, at its own port.
func (n *network) drainOrdinary(box string) {
	token := n.maintainerOf(box)
	n.eventually(box+" has left", func() bool {
		return n.askWith(token, "POST", n.configs[box].AdminListen+"/v1/drain/"+box, nil).status == http.StatusNoContent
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

func TestATrustedBoxDrainsAnotherAndSaysWhyNotOfOneThatIsUnknownOrSilent(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.join("pier-1", "depot-1", false)
	n.join("pier-2", "depot-1", false)
	drains := n.configs["quay-1"].AdminListen + "/v1/drain/"
	n.eventually("pier-1 tells its progress", func() bool {
		return bytes.Contains(n.ask("GET", drains+"pier-1", nil).body, []byte(`"draining":false`))
	})
	n.eventually("pier-1 has left", func() bool { return n.ask("POST", drains+"pier-1", nil).status == http.StatusNoContent })
	n.eventually("it is listed", func() bool { return slices.Equal(n.status("quay-1").Unrevoked, []roster.Box{"pier-1"}) })
	n.stops["pier-1"]()
	n.stops["pier-2"]()
	for box, want := range map[string]int{"pier-1": http.StatusNoContent, "pier-2": http.StatusServiceUnavailable, "pier-3": http.StatusNotFound} {
		if got := n.ask("POST", drains+box, nil); got.status != want {
			t.Errorf("draining %s gave %d %s", box, got.status, got.body)
		}
	}
}

func TestNoOrdinaryBoxCanOrderAnothersDrain(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.join("pier-1", "depot-1", false)
	n.join("pier-2", "depot-1", false)
	token := n.maintainerOf("pier-2")
	n.eventually("pier-1 refuses to pass the order on", func() bool {
		got := n.askWith(token, "POST", n.configs["pier-1"].AdminListen+"/v1/drain/pier-2", nil)
		return got.status == http.StatusForbidden && bytes.Contains(got.body, []byte("may drain only itself"))
	})

	th := steal(n, "pier-1", func(*thief, context.Context, peer.Message) ([]byte, error) { return nil, peer.ErrBusy })
	for order := range 4 {
		var err error
		n.eventually("pier-2 answers the thief", func() bool {
			_, err = th.ask(t.Context(), "pier-2", peer.KindDrain, wire.Encode(order), patience)
			return !errors.Is(err, peer.ErrUnreachable)
		})
		if err == nil || object.AsRefusal(err).Reason != object.Forbidden {
			t.Errorf("order %d gave %v", order, err)
		}
	}
}
