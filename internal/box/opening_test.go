package box

import (
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

// A lateLedger catches up at a set time.
type lateLedger struct {
	*peertest.World
	readyAt time.Time
}

func (l lateLedger) Ready() bool { return !time.Now().Before(l.readyAt) }

func TestAStartingBoxKeepsRidersOutOnlyWhileASiteMateWouldServeThemSooner(t *testing.T) {
	for _, c := range []struct {
		name            string
		mateSite        roster.Site
		isMateDead      bool
		catchUp, closed time.Duration
	}{
		{name: "beside a mate", mateSite: "quay", catchUp: time.Second, closed: time.Second},
		{name: "far behind", mateSite: "quay", catchUp: time.Hour, closed: longestClosed},
		{name: "beside a dead mate", mateSite: "quay", isMateDead: true, catchUp: time.Second},
		{name: "alone in its site", mateSite: "mall", catchUp: time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			world := peertest.New(1)
			defer world.Close()
			starting := world.Add(roster.Member{Box: "quay-1", Site: "quay"})
			world.Add(roster.Member{Box: "other", Site: c.mateSite})
			if c.isMateDead {
				world.Kill("other")
			}
			began := time.Now()
			awaitOpening(t.Context(), lateLedger{World: world, readyAt: began.Add(c.catchUp)}, starting)
			if closed := time.Since(began); closed != c.closed {
				t.Errorf("%s, it was closed for %v, want %v", c.name, closed, c.closed)
			}
		})
	}
}

func TestABoxThatAnswersHealthzTakesRidersConnections(t *testing.T) {
	n := newNetwork(t)
	n.join("quay-2", "depot-1", false)
	n.stops["quay-2"]()
	n.launch("quay-2")
	cfg := n.configs["quay-2"]
	n.eventually("quay-2 is alive", func() bool { return n.ask("GET", cfg.AdminListen+"/healthz", nil).status == http.StatusOK })
	must(net.Dial("tcp", cfg.Listen)).Close()
}
