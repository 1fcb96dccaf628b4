package admin

import (
	"context"
	"testing"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/roster"
)

type willingDrainer struct{ Drainer }

func (willingDrainer) Drain(context.Context, roster.Box) error { return nil }

func (willingDrainer) Cancel(context.Context, roster.Box) error { return nil }

func TestAMaintainersTokenDrainsOnlyTheBoxThatItIsTiedTo(t *testing.T) {
	r := newRig(t)
	r.cfg.Drainer = willingDrainer{}
	token := r.tokenOf(access.Grant{Role: access.Observer, Box: r.cfg.Self.Box})
	r.want(204, "POST /v1/drain/s0-0", token, "")
	for _, method := range []string{"POST", "DELETE", "GET"} {
		r.want(403, method+" /v1/drain/s1-0", token, "")
	}
	r.want(204, "POST /v1/drain/s1-0", r.tokenOf(access.Grant{Role: access.Admin}), "")
}
