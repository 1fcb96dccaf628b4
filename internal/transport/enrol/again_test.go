package enrol

import (
	"context"
	"crypto/ed25519"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/identity"
)

// leaderless is a register whose box has restarted, and has heard from no leader since.
type leaderless struct{ *network }

func (leaderless) Date() (time.Time, bool) { return time.Now(), false }

func (leaderless) Enrol(context.Context, roster.Member) error {
	return object.Refuse(object.NotNow, "there is no leader")
}

func TestATrustedBoxThatIsEnrolledAlreadyIsGrantedWithNoLeader(t *testing.T) {
	n := newNetwork(t)
	server := n.enroller(n.founder)
	token := n.invite(identity.Invitation{Trusted: true})
	apply := func(name roster.Box, key ed25519.PrivateKey, token string) answer {
		challenge := []byte("challenge")
		return server.answer(t.Context(), application{
			Token: token, Member: roster.Member{Box: name, Site: "quay", Addr: "quay:1"},
			Key: key.Public().(ed25519.PublicKey), Proof: ed25519.Sign(key, challenge),
		}, challenge)
	}
	key := must(identity.BoxKey(t.TempDir()))
	otherKey := must(identity.BoxKey(t.TempDir()))
	apply("quay-1", key, token) // and it stops before it has saved the answer

	server.Register = leaderless{n}
	if got := apply("quay-1", key, token); got.Grant == nil || got.Grant.Secret == nil {
		t.Errorf("applying again gave %+v", got)
	}
	for who, got := range map[string]answer{
		"another key":      apply("quay-1", otherKey, token),
		"a new box":        apply("quay-2", otherKey, token),
		"an expired token": apply("quay-1", key, n.invite(identity.Invitation{Trusted: true, Expires: time.Now().Add(-time.Hour)})),
	} {
		if got.Grant != nil {
			t.Errorf("%s was granted", who)
		}
	}
}

func TestAnOrdinaryOneIsTooButOnlyByTheOnlyTrustedBox(t *testing.T) {
	n := newNetwork(t)
	server := n.enroller(n.founder)
	ordinary := n.invite(identity.Invitation{})
	key := must(identity.BoxKey(t.TempDir()))
	otherKey := must(identity.BoxKey(t.TempDir()))
	apply := func(name roster.Box, key ed25519.PrivateKey, token string) answer {
		challenge := []byte("challenge")
		return server.answer(t.Context(), application{
			Token: token, Member: roster.Member{Box: name, Site: "quay", Addr: "quay:1"},
			Key: key.Public().(ed25519.PublicKey), Proof: ed25519.Sign(key, challenge),
		}, challenge)
	}
	apply("quay-1", key, ordinary) // and it stops before it has saved the answer

	server.Register = leaderless{n}
	if got := apply("quay-1", key, ordinary); got.Grant == nil || got.Grant.Secret != nil {
		t.Errorf("applying again gave %+v", got)
	}
	if apply("quay-1", otherKey, ordinary).Grant != nil {
		t.Error("another key was granted")
	}
	if apply("quay-1", key, n.invite(identity.Invitation{Trusted: true})).Grant != nil {
		t.Error("it was granted trust")
	}

	server.Register = n
	apply("quay-2", otherKey, n.invite(identity.Invitation{Trusted: true}))
	server.Register = leaderless{n}
	if apply("quay-1", key, ordinary).Grant != nil {
		t.Error("it was granted by a box that does not wait for it")
	}
}
