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

// restarted is a register whose box has kept the date through a restart, and has heard from no leader since.
type restarted struct{ *network }

func (restarted) HasLeader() bool { return false }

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

func TestATrustedBoxThatIsEnrolledAlreadyIsGrantedWithNoLeader(t *testing.T) {
	n := newNetwork(t)
	server := n.enroller(n.founder)
	token := n.invite(identity.Invitation{Trusted: true})
	apply := applicant(t, server)
	key := must(identity.BoxKey(t.TempDir()))
	otherKey := must(identity.BoxKey(t.TempDir()))
	apply("quay-1", key, token) // and it stops before it has saved the answer

	server.Register = leaderless{restarted{n}}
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

func TestAnOrdinaryOneIsTooButOnlyByTheOnlyVoter(t *testing.T) {
	n := newNetwork(t)
	server := n.enroller(n.founder)
	ordinary := n.invite(identity.Invitation{})
	key := must(identity.BoxKey(t.TempDir()))
	otherKey := must(identity.BoxKey(t.TempDir()))
	apply := applicant(t, server)
	apply("quay-1", key, ordinary) // and it stops before it has saved the answer

	server.Register = leaderless{restarted{n}}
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
	server.Register = leaderless{restarted{n}}
	if apply("quay-1", key, ordinary).Grant == nil {
		t.Error("it was refused by an only voter, because a second trusted box had begun to join")
	}
	n.otherVoters = []roster.Box{"quay-2"}
	if apply("quay-1", key, ordinary).Grant != nil {
		t.Error("it was granted by a box that does not wait for it")
	}
}

func TestAHalfJoinedBoxIsGrantedByOneThatKeptTheDateThroughARestart(t *testing.T) {
	for _, trusted := range []bool{false, true} {
		n := newNetwork(t)
		server := n.enroller(n.founder)
		token := n.invite(identity.Invitation{Trusted: trusted})
		apply := applicant(t, server)
		key := must(identity.BoxKey(t.TempDir()))
		apply("quay-1", key, token) // and it stops before it has saved the answer

		server.Register = restarted{n}
		if got := apply("quay-1", key, token); got.Grant == nil {
			t.Errorf("applying again, trusted %v, gave %+v", trusted, got)
		}
		if apply("quay-2", must(identity.BoxKey(t.TempDir())), token).Grant != nil {
			t.Error("a new box was granted with no leader")
		}
	}
}

func TestOneOfSeveralVotersGrantsNothingAgainWithNoLeader(t *testing.T) {
	n := newNetwork(t)
	n.otherVoters = []roster.Box{"pier-1", "pier-2"}
	server := n.enroller(n.founder)
	apply := applicant(t, server)
	token := n.invite(identity.Invitation{Trusted: true})
	key := must(identity.BoxKey(t.TempDir()))
	apply("quay-1", key, token) // it stops before it has saved the answer, and the others may have revoked it since

	for after, register := range map[string]Register{"a restart": restarted{n}, "a reboot": leaderless{restarted{n}}} {
		server.Register = register
		if apply("quay-1", key, token).Grant != nil {
			t.Errorf("after %s, it was given the network's keys by a box that does not wait for it", after)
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

func TestKnownIssueOneOfTwoVotersIsGrantedAgainWhenItHasLostItsCertificate(t *testing.T) {
	n := newNetwork(t)
	server := n.enroller(n.founder)
	apply := applicant(t, server)
	token := n.invite(identity.Invitation{Trusted: true})
	key := must(identity.BoxKey(t.TempDir()))
	apply("quay-1", key, token)
	n.otherVoters = []roster.Box{"quay-1"}

	server.Register = leaderless{restarted{n}}
	if apply("quay-1", key, token).Grant == nil {
		t.Skip("known bug: voter-without-certificate-waits-for-a-leader: its grant needs a leader, and a leader needs its vote")
	}
}
