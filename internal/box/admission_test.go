package box

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/frontend/admin"
	"harborline.example/tidewater/internal/transport/identity"
)

func TestAStolenBoxGainsNothingByItsDiskOrItsJoinToken(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	order := func(method, path, body string) {
		n.eventually(method+" "+path, func() bool {
			return n.ask(method, n.configs["depot-1"].AdminListen+path, []byte(body)).status == http.StatusNoContent
		})
	}
	expectRefused := func(name, token string) {
		cfg := n.configure(name)
		cfg.Join = n.configs["depot-1"].PeerListen
		cfg.JoinToken = token
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		if err := Run(ctx, cfg); err == nil || !strings.Contains(err.Error(), "used up, or") {
			t.Errorf("%s tried to join, and was told %v", name, err)
		}
	}
	believed := func(bytes int64) func() bool {
		return func() bool {
			return slices.ContainsFunc(n.status("depot-1").Members, func(m admin.Member) bool {
				return m.Name == "pier-1" && m.Health != nil && m.Health.BelievedBytes == bytes
			})
		}
	}

	n.join("pier-1", "depot-1", false)
	n.stops["pier-1"]()
	stolen := n.configs["pier-1"]
	honestBytes := stolen.DiskBytes
	stolen.DiskBytes *= 1000
	n.configs["pier-1"] = stolen
	n.start("pier-1")
	n.eventually("it has announced its disk, and is not believed", believed(honestBytes))
	order("PUT", "/v1/boxes/pier-1/disk", fmt.Sprintf(`{"bytes": %d}`, 2*honestBytes))
	n.eventually("it is believed as far as the operator says", believed(2*honestBytes))

	n.stops["pier-1"]()
	order("DELETE", "/v1/boxes/pier-1?force=true", "")
	expectRefused("kiosk-1", stolen.JoinToken)

	mislaid := must(n.founder.Invite(identity.Invitation{Expires: time.Now().Add(time.Hour)}))
	order("DELETE", "/v1/invitations/"+must(identity.ParseToken(mislaid)).ID(), "")
	expectRefused("kiosk-2", mislaid)
}

func TestATrustedBoxIsAllowedNoDisk(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	got := n.ask("PUT", n.configs["depot-1"].AdminListen+"/v1/boxes/depot-1/disk", []byte(`{"bytes": 5000000}`))
	if got.status != http.StatusPreconditionFailed {
		t.Errorf("got %d %s", got.status, got.body)
	}
}
