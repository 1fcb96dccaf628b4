package admin

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// oneBoxLedger has a single box to revoke.
type oneBoxLedger struct {
	*stub
	revoked  bool
	cutShort bool
}

func (l *oneBoxLedger) Recovered() bool { return l.cutShort }

func (l *oneBoxLedger) Revoked(roster.Box) bool { return l.revoked }

func (l *oneBoxLedger) Unrevoked() []roster.Box { return nil }

func (l *oneBoxLedger) Roster() *roster.Roster {
	return roster.New([]roster.Member{{Box: "s1-0", Site: "s1"}})
}

func (l *oneBoxLedger) Revoke(context.Context, roster.Box) error {
	l.revoked = true
	return nil
}

func (l *oneBoxLedger) RevokeIf(ctx context.Context, box roster.Box, check func() error) error {
	if err := check(); err != nil {
		return err
	}
	return l.Revoke(ctx, box)
}

// withLastCopies has a box that has nine last copies, for so long.
func withLastCopies(t *testing.T, lasting time.Duration) (r rig, ledger *oneBoxLedger, token string) {
	r = newRig(t)
	ledger = &oneBoxLedger{stub: r.ledger}
	r.cfg.Ledger = ledger
	repaired := time.Now().Add(lasting)
	r.cfg.LastCopies = func(context.Context, roster.Box) (int, error) {
		if time.Now().Before(repaired) {
			return 9, nil
		}
		return 0, nil
	}
	return r, ledger, r.tokenOf(access.Grant{Role: access.Admin})
}

func TestABoxWithALastCopyIsRevokedOnlyByForce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, ledger, token := withLastCopies(t, time.Hour)
		said := r.want(412, "DELETE /v1/boxes/s1-0", token, "")
		if ledger.revoked || !strings.Contains(said, "9 versions") {
			t.Fatalf("revoked: %v; it said %s", ledger.revoked, said)
		}
		r.want(204, "DELETE /v1/boxes/s1-0?force=true", token, "")
		if !ledger.revoked {
			t.Error("it was not revoked by force")
		}
	})
}

func TestARevocationWaitsForARepairThatIsUnderWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const repair = 5 * time.Second
		r, ledger, token := withLastCopies(t, repair)
		began := time.Now()
		r.want(204, "DELETE /v1/boxes/s1-0", token, "")
		if !ledger.revoked || time.Since(began) < repair {
			t.Errorf("revoked: %v, after %v", ledger.revoked, time.Since(began))
		}
	})
}

// A holder that restarts during the reading vouches for nothing.
func TestARevocationLooksAgainHoweverLongItsFirstReadingTook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, ledger, token := withLastCopies(t, 0)
		found := []int{98, 0}
		r.cfg.LastCopies = func(context.Context, roster.Box) (int, error) {
			time.Sleep(time.Minute)
			last := found[0]
			found = found[1:]
			return last, nil
		}
		r.want(204, "DELETE /v1/boxes/s1-0", token, "")
		if !ledger.revoked {
			t.Error("it was not revoked")
		}
	})
}

func TestARevocationEndsWithItsTokenThoughCopiesAreStillBeingRead(t *testing.T) {
	r, ledger, token := withLastCopies(t, 0)
	r.tokenOf(access.Grant{Role: access.Admin}) // the last admin's token can't be revoked
	r.cfg.LastCopies = func(ctx context.Context, _ roster.Box) (int, error) {
		return 0, r.cfg.Keyring.Revoke(ctx, access.IDOf(token))
	}
	r.want(401, "DELETE /v1/boxes/s1-0", token, "")
	if ledger.revoked {
		t.Error("the box was revoked")
	}
}

func TestABoxWhoseJoinARecoveryGaveUpIsShutOutByForce(t *testing.T) {
	r, ledger, token := withLastCopies(t, 0)
	r.want(404, "DELETE /v1/boxes/s9-9?force=true", token, "")
	ledger.cutShort = true
	r.want(404, "DELETE /v1/boxes/s9-9", token, "")
	if ledger.revoked {
		t.Fatal("a name was used up with no recovery, or no force")
	}
	said := r.want(404, "DELETE /v1/boxes/s9-9?force=true", token, "")
	if !ledger.revoked || !strings.Contains(said, "shut out") {
		t.Errorf("revoked: %v; it said %s", ledger.revoked, said)
	}
}

func TestATokenThatARecoveryGaveUpCanStillBeRevoked(t *testing.T) {
	givenUp := access.IDOf(newRig(t).tokenOf(access.Grant{Role: access.Signer}))
	r := newRig(t)
	token := r.tokenOf(access.Grant{Role: access.Admin})
	for range 2 {
		said := r.want(404, "DELETE /v1/tokens/"+givenUp, token, "")
		if !r.cfg.Keyring.Revoked(givenUp) || !strings.Contains(said, "has been ended") {
			t.Fatalf("revoked: %v; it said %s", r.cfg.Keyring.Revoked(givenUp), said)
		}
	}
	r.want(404, "DELETE /v1/tokens/TW1", token, "")
	if r.cfg.Keyring.Revoked("TW1") {
		t.Error("what can be no token's ID was recorded")
	}
}

func TestARevocationAsksAgainABoxThatCannotYetSayWhatItHas(t *testing.T) {
	for lasting, want := range map[time.Duration]int{5 * time.Second: 204, time.Hour: 503} {
		synctest.Test(t, func(t *testing.T) {
			r, ledger, token := withLastCopies(t, 0)
			began := time.Now()
			r.cfg.LastCopies = func(context.Context, roster.Box) (int, error) {
				if time.Since(began) < lasting {
					return 0, object.Refuse(object.NotNow, "it can't yet say")
				}
				return 0, nil
			}
			r.want(want, "DELETE /v1/boxes/s1-0", token, "")
			if ledger.revoked != (want == 204) || time.Since(began) > lastCopyWait+lastCopyPoll {
				t.Errorf("revoked: %v, after %v", ledger.revoked, time.Since(began))
			}
		})
	}
}
