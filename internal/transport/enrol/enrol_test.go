package enrol

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/identity"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A network is enrolment servers that share one register, at addresses of the form name:1.
type network struct {
	t       testing.TB
	founder *identity.Credentials

	mu      sync.Mutex
	hosts   map[string]func(*tls.Conn)
	chains  map[string]tls.Certificate
	members []roster.Member
	revoked roster.Box
	outages int // how many enrolments will fail, after taking effect
}

func newNetwork(t testing.TB) *network {
	n := &network{t: t, founder: must(identity.Init(t.TempDir(), "depot-1", "depot", "")), hosts: map[string]func(*tls.Conn){}, chains: map[string]tls.Certificate{}}
	self := n.founder.Self()
	self.Addr = "depot-1:1"
	n.members = []roster.Member{self}
	n.open(n.founder)
	return n
}

func (n *network) Roster() *roster.Roster {
	n.mu.Lock()
	defer n.mu.Unlock()
	return roster.New(n.members)
}

// Position counts an entry for each member.
func (n *network) Position() object.Version { return object.Version(len(n.Roster().Members())) }

func (n *network) Date() (time.Time, bool) { return time.Now(), true }
func (n *network) Latest() time.Time       { return time.Now() }
func (n *network) Now() time.Time          { return time.Now() }

func (n *network) Revoked(box roster.Box) bool { return box == n.revoked }

func (n *network) Admit(_ context.Context, m roster.Member, _ roster.Admission) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.members = append(slices.DeleteFunc(n.members, func(old roster.Member) bool { return old.Box == m.Box }), m)
	n.outages--
	if n.outages >= 0 {
		return object.Refuse(object.NotNow, "the leader has changed")
	}
	return nil
}

func (n *network) enroller(c *identity.Credentials) *Server {
	return &Server{Credentials: c, Register: n, Log: slog.New(slog.DiscardHandler)}
}

func (n *network) open(c *identity.Credentials) {
	addr := string(c.Self().Box) + ":1"
	chain := *c.Certificate()
	chain.Certificate = [][]byte{chain.Leaf.Raw, c.Authority()}
	n.chains[addr] = chain
	n.hosts[addr] = func(conn *tls.Conn) { n.enroller(c).Receive(context.Background(), conn) }
}

func (n *network) dial(_ context.Context, addr string) (net.Conn, error) {
	near, far := net.Pipe()
	conn := tls.Server(far, &tls.Config{Certificates: []tls.Certificate{n.chains[addr]}, SessionTicketsDisabled: true})
	host := n.hosts[addr]
	go func() {
		defer far.Close()
		if conn.Handshake() == nil {
			host(conn)
		}
	}()
	return near, nil
}

func (n *network) invite(i identity.Invitation) string {
	if i.Expires.IsZero() {
		i.Expires = time.Now().Add(time.Hour)
	}
	return must(n.founder.Invite(i))
}

func (n *network) join(name roster.Box, through, token string) (*identity.Credentials, error) {
	// It asks to be trusted, which only the token can grant.
	member := roster.Member{Box: name, Site: "quay", Addr: string(name) + ":1", Trusted: true}
	return Applicant{Dir: n.t.TempDir(), Member: member, Token: token, Through: through + ":1", Dial: n.dial, Log: slog.New(slog.DiscardHandler)}.Join(context.Background())
}

func TestABoxJoinsThroughAnOrdinaryOneThatNeverSeesTheToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		ordinary := must(n.join("quay-1", "depot-1", n.invite(identity.Invitation{})))
		if ordinary.Self().Trusted || ordinary.Secret() != nil {
			t.Error("an ordinary token made a trusted box")
		}
		n.open(ordinary)
		var overheard bytes.Buffer
		n.hosts["quay-1:1"] = func(conn *tls.Conn) {
			receive(io.TeeReader(conn, &overheard), &application{})
			cbor.NewEncoder(conn).Encode(n.enroller(ordinary).answer(t.Context(), application{}, nil))
		}
		trusted := must(n.join("quay-2", "quay-1", n.invite(identity.Invitation{Trusted: true})))
		if !bytes.Equal(trusted.Secret(), n.founder.Secret()) || len(must(trusted.Notes()).Seeds) != 2 || len(n.Roster().Members()) != 3 {
			t.Errorf("joined as %+v, with the notes %+v", trusted.Self(), must(trusted.Notes()))
		}
		if overheard.Len() != 1 { // an empty map
			t.Errorf("the ordinary box was told %q", overheard.Bytes())
		}
	})
}

func TestAnOrdinaryBoxCannotLureANewOneIntoAnotherNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		other := newNetwork(t)
		n.open(must(n.join("quay-1", "depot-1", n.invite(identity.Invitation{}))))
		grant := must(other.founder.Grant(roster.Member{Box: "quay-2", Site: "quay"}, other.founder.PublicKey(), time.Now()))
		n.hosts["quay-1:1"] = func(conn *tls.Conn) {
			receive(conn, &application{})
			cbor.NewEncoder(conn).Encode(answer{Grant: &grant, Seeds: []roster.Member{{Box: "depot-1", Addr: "quay-1:1", Trusted: true}}})
		}
		if _, err := n.join("quay-2", "quay-1", n.invite(identity.Invitation{})); err == nil || !strings.Contains(err.Error(), "not a trusted box") {
			t.Errorf("got %v", err)
		}
	})
}

func TestAJoinWhoseAnswerWasLostIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.outages = 3
		if _, err := n.join("quay-1", "depot-1", n.invite(identity.Invitation{})); err != nil {
			t.Error(err)
		}
	})
}

func TestARefusedBoxIsToldWhyAtOnce(t *testing.T) {
	n := newNetwork(t)
	n.revoked = "stolen"
	open := n.invite(identity.Invitation{})
	must(n.join("taken", "depot-1", open))
	for _, c := range []struct {
		name       roster.Box
		token, why string
	}{
		{name: "quay-1", token: open[:30], why: "not a whole join token"},
		{name: "quay-1", token: n.invite(identity.Invitation{Expires: time.Now().Add(-time.Hour)}), why: "expired"},
		{name: "quay-1", token: n.invite(identity.Invitation{Site: "mall"}), why: "for the site"},
		{name: "quay-1", token: n.invite(identity.Invitation{Box: "quay-2"}), why: "for the box"},
		{name: "taken", token: open, why: "already called"},
		{name: "stolen", token: open, why: "revoked"},
		{name: "../etc", token: open, why: "letters and digits"},
	} {
		if _, err := n.join(c.name, "depot-1", c.token); err == nil || !strings.Contains(err.Error(), c.why) {
			t.Errorf("wanted %q, and got %v", c.why, err)
		}
	}
}

func TestATokenCannotRewriteAMemberWhoseKeyItOnlyQuotes(t *testing.T) {
	n := newNetwork(t)
	token := n.invite(identity.Invitation{})
	victim := must(n.join("quay-1", "depot-1", token))
	app := application{Token: token, Member: roster.Member{Box: "quay-1", Site: "quay", Addr: "elsewhere:1"}, Key: victim.PublicKey(), Proof: make([]byte, ed25519.SignatureSize)}
	if got := n.enroller(n.founder).answer(t.Context(), app, []byte("challenge")); got.Reason != object.Unauthenticated {
		t.Errorf("got %+v", got)
	}
}

func TestCertificatesRenewThemselvesButOnlyForMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		world := peertest.New(1)
		defer world.Close()
		token := n.invite(identity.Invitation{})
		member := must(n.join("quay-1", "depot-1", token))
		removed := must(n.join("quay-2", "depot-1", token))
		n.members = n.members[:2]
		time.Sleep(identity.Lifetime / 2)
		for _, c := range []*identity.Credentials{n.founder, member, removed} {
			box := world.Add(c.Self())
			go NewRenewer(n.enroller(c), box).Run(box.Context())
		}
		time.Sleep(3 * renewalRetry)
		if now := time.Now(); n.founder.RenewalDue(now) || member.RenewalDue(now) || !removed.RenewalDue(now) {
			t.Errorf("they expire on %v, %v and %v", n.founder.Expires(), member.Expires(), removed.Expires())
		}
		_, err := world.Add(member.Self()).Call(t.Context(), "depot-1", peer.Message{Kind: peer.KindRenew, Body: removed.PublicKey()})
		if refusal, ok := errors.AsType[*object.Refusal](err); !ok || refusal.Reason != object.Forbidden {
			t.Errorf("renewing with another key gave %v", err)
		}
	})
}

// The seed has a good token, so the fuzzer gets past that. Only a proof for another challenge stands in its way.
func FuzzApplication(f *testing.F) {
	n := newNetwork(f)
	key := must(identity.BoxKey(f.TempDir()))
	f.Add(must(cbor.Marshal(application{
		Token: n.invite(identity.Invitation{}), Member: roster.Member{Box: "quay-1", Site: "quay", Addr: "quay-1:1"},
		Key: key.Public().(ed25519.PublicKey), Proof: ed25519.Sign(key, []byte("another challenge")),
	})))
	f.Fuzz(func(t *testing.T, hostile []byte) {
		var app application
		if receive(bytes.NewReader(hostile), &app) != nil {
			return
		}
		if got := n.enroller(n.founder).answer(t.Context(), app, []byte("challenge")); got.Grant != nil && got.Grant.Secret != nil || len(got.Seeds) > 0 && got.Grant == nil {
			t.Errorf("got %+v", got)
		}
	})
}

func TestANewcomersCertificateSaysWhereInTheLedgerItJoined(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		before := n.Position()
		leaf := must(n.join("quay-1", "depot-1", n.invite(identity.Invitation{}))).Certificate().Leaf
		if !identity.WasMemberAfter(leaf, before) || identity.WasMemberAfter(leaf, n.Position()) {
			t.Errorf("it joined at %d, and is certified as %v", n.Position(), leaf.Subject)
		}
	})
}
