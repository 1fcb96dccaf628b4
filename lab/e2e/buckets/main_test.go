// Package buckets tests private buckets, expiry and origins on real processes. In each site only the first box is trusted.
package buckets

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

type network struct {
	*harness.Network
	t *testing.T
}

func start(t *testing.T, sites, boxes int) network {
	return network{harness.Start(t, sites, boxes, "--trusted", "1"), t}
}

// command runs the program against the first box.
func (n network) command(args ...string) string {
	n.t.Helper()
	return strings.TrimSpace(harness.MustRun(n.t, append(args, "--dir", n.Dir, "--box", n.Boxes[0].Name)...))
}

// settle returns once every box has heard of all that the first one has.
func (n network) settle() {
	n.t.Helper()
	harness.AwaitVisible(n.t, n.Live(), n.Boxes[0].Publish("marks/latest", nil), time.Now())
}

// denied checks for a 401 or 403 that tells nothing about the name.
func denied(t *testing.T, a harness.Answer) {
	t.Helper()
	if a.Status != http.StatusUnauthorized && a.Status != http.StatusForbidden || a.Version() != 0 || a.Header.Get("Etag") != "" {
		t.Errorf("%s: status %d (%v), with %v", a.Request, a.Status, a.Err, a.Header)
	}
}
