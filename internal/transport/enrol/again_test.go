package enrol

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/identity"
)

// restarted is a register whose box has kept the date through a restart, and has heard from no leader since.
type restarted struct{ *network }

func (restarted) Admit(context.Context, roster.Member, roster.Admission) error {
	return object.Refuse(object.NotNow, "there is no leader")
}

// leaderless is the same after a reboot, which loses the date too.
type leaderless struct{ restarted }

func (leaderless) Date() (time.Time, bool) { return time.Now(), false }

// applicant applies to a server for a box at the quay.
func applicant(t *testing.T, server *Server) func(roster.Box, ed25519.PrivateKey, string) answer {
	return func(name roster.Box, key ed25519.PrivateKey, token string) answer {
		challenge := []byte("challenge")
		return server.answer(t.Context(), application{
			Token: token, Member: roster.Member{Box: name, Site: "quay", Addr: "quay:1"},
			Key: key.Public().(ed25519.PublicKey), Proof: ed25519.Sign(key, challenge),
		}, challenge)
	}
}

func TestNoSecretIsGrantedAgainWithNoLeader(t *testing.T) {
	n := newNetwork(t)
	server := n.enroller(n.founder)
	apply := applicant(t, server)
	token := n.invite(identity.Invitation{Trusted: true})
	key := must(identity.BoxKey(t.TempDir()))
	apply("quay-1", key, token) // it stops before it has saved the answer, and the others may have revoked it since

	for after, register := range map[string]Register{"a restart": restarted{n}, "a reboot": leaderless{restarted{n}}} {
		server.Register = register
		if apply("quay-1", key, token).Grant != nil {
			t.Errorf("after %s, it was given the network's keys", after)
		}
	}
}

// tokenEnded is a register that has a leader, and whose ledger no longer takes the token.
type tokenEnded struct{ *network }

func (tokenEnded) Admit(context.Context, roster.Member, roster.Admission) error {
	return object.Refuse(object.Unauthenticated, "the join token has been ended")
}

func TestWithALeaderAHalfJoinedBoxStillNeedsTheLedgersWord(t *testing.T) {
	n := newNetwork(t)
	server := n.enroller(n.founder)
	apply := applicant(t, server)
	token := n.invite(identity.Invitation{Trusted: true})
	key := must(identity.BoxKey(t.TempDir()))
	apply("quay-1", key, token)

	server.Register = tokenEnded{n}
	if apply("quay-1", key, token).Grant != nil {
		t.Error("it was granted by a token that had been ended")
	}
}

// loseCertificate has a box join and then lose its certificate, and returns it as it would start again: with no token, and the ledger with no leader.
func (n *network) loseCertificate(name roster.Box, trusted bool) Applicant {
	a := Applicant{Dir: n.t.TempDir(), Dial: n.dial, Log: slog.New(slog.DiscardHandler)}
	joining := a
	joining.Member = roster.Member{Box: name, Site: "quay", Addr: "quay:1"}
	joining.Token = n.invite(identity.Invitation{Trusted: trusted})
	joining.Through = "depot-1:1"
	must(joining.Join(n.t.Context()))
	if err := os.Remove(filepath.Join(a.Dir, "box.crt")); err != nil {
		n.t.Fatal(err)
	}
	server := n.enroller(n.founder)
	server.Register = leaderless{restarted{n}}
	n.hosts["depot-1:1"] = func(conn *tls.Conn) { server.Receive(context.Background(), conn) }
	return a
}

func TestAMemberThatHasLostItsCertificateGetsItBackWithNoLeaderAndNoToken(t *testing.T) {
	for _, trusted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			n := newNetwork(t)
			a := n.loseCertificate("quay-1", trusted)
			must(a.Reclaim(t.Context()))
			if self := must(identity.Load(a.Dir)).Self(); self.Box != "quay-1" || self.Site != "quay" || self.Trusted != trusted {
				t.Errorf("it is now %+v", self)
			}
		})
	}
}

func TestOnlyAMemberThatHasAllElseGetsItsCertificateBack(t *testing.T) {
	for who, change := range map[string]func(*network, *Applicant) error{
		"one that has left the roster": func(n *network, _ *Applicant) error {
			n.members = n.members[:1]
			return nil
		},
		"one that wants another name": func(_ *network, a *Applicant) error {
			a.Member.Box = "quay-2"
			return nil
		},
		"one with another key": func(_ *network, a *Applicant) error {
			err := os.Remove(filepath.Join(a.Dir, "box.key"))
			must(identity.BoxKey(a.Dir))
			return err
		},
		"one that lacks the network's keys": func(_ *network, a *Applicant) error { return os.Remove(filepath.Join(a.Dir, "authority.key")) },
	} {
		synctest.Test(t, func(t *testing.T) {
			n := newNetwork(t)
			a := n.loseCertificate("quay-1", true)
			if err := change(n, &a); err != nil {
				t.Fatal(err)
			}
			_, reclaimErr := a.Reclaim(t.Context())
			_, loadErr := identity.Load(a.Dir)
			if !errors.Is(reclaimErr, identity.ErrNotEnrolled) || !errors.Is(loadErr, identity.ErrNotEnrolled) {
				t.Errorf("%s got %v, and then loads with %v", who, reclaimErr, loadErr)
			}
		})
	}
}

func TestReclaimingNeedsTheKeyAndGivesNoSecret(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		key := must(identity.BoxKey(n.loseCertificate("quay-1", true).Dir))
		app := application{Key: key.Public().(ed25519.PublicKey), Proof: ed25519.Sign(key, []byte("challenge")), Reclaims: true}
		server := n.enroller(n.founder)
		if got := server.answer(t.Context(), app, []byte("challenge")).Grant; got == nil || got.Secret != nil || got.AuthoritySeed != nil {
			t.Errorf("it was given %+v", got)
		}
		if server.answer(t.Context(), app, []byte("another connection's")).Grant != nil {
			t.Error("a proof was good twice")
		}
	})
}
