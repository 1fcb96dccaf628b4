package admin

import (
	"context"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/roster"
)

// oneBoxLedger has a single box to revoke.
type oneBoxLedger struct {
	*stub
	revoked bool
}

func (l *oneBoxLedger) Roster() *roster.Roster {
	return roster.New([]roster.Member{{Box: "s1-0", Site: "s1"}})
}

func (l *oneBoxLedger) Revoke(context.Context, roster.Box) error {
	l.revoked = true
	return nil
}

func TestABoxWithALastCopyIsRevokedOnlyByForce(t *testing.T) {
	r := newRig(t)
	ledger := &oneBoxLedger{stub: r.ledger}
	r.cfg.Ledger = ledger
	r.cfg.LastCopies = func(context.Context, roster.Box) (int, error) { return 9, nil }
	admin := r.tokenOf(access.Grant{Role: access.Admin})

	said := r.want(412, "DELETE /v1/boxes/s1-0", admin, "")
	if ledger.revoked || !strings.Contains(said, "9 versions") {
		t.Fatalf("revoked: %v; it said %s", ledger.revoked, said)
	}
	r.want(204, "DELETE /v1/boxes/s1-0?force=true", admin, "")
	if !ledger.revoked {
		t.Error("it was not revoked by force")
	}
}
