package certificate

import (
	"crypto/tls"
	"testing"
	"time"

	"harborline.example/tidewater/internal/auth/certificate/certificatetest"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

// A depots is two trusted boxes and an ordinary one, which share a ledger.
type depots struct {
	*testing.T
	ledger        *ledger
	authority     *certificatetest.Authority
	first, second *Sharer
	members       []roster.Member
}

func newDepots(t *testing.T) *depots {
	world := peertest.New(1)
	t.Cleanup(world.Close)
	d := &depots{T: t, authority: certificatetest.NewAuthority(t)}
	d.members = []roster.Member{{Box: "depot-1", Trusted: true}, {Box: "depot-2", Trusted: true}, {Box: "quay-1"}}
	d.ledger = &ledger{members: roster.New(d.members), settings: map[string][]byte{}}
	d.first = New(Config{Net: world.Add(d.members[0]), Ledger: d.ledger, Secret: []byte("secret")})
	d.second = New(Config{Net: world.Add(d.members[1]), Ledger: d.ledger, Secret: []byte("secret")})
	return d
}

// restartSecondWith gives the second box files for some names.
func (d *depots) restartSecondWith(names ...string) {
	pair := d.authority.Issue(time.Hour, names...)
	own, err := tls.X509KeyPair(pair.Chain, pair.Key)
	if err != nil {
		d.Fatal(err)
	}
	d.second.cfg.Store = &Store{own: &own}
	if err := d.second.listOwnNames(d.Context()); err != nil {
		d.Fatal(err)
	}
}

func (d *depots) giveRiders(names ...string) (Summary, error) {
	pair := d.authority.Issue(time.Hour, names...)
	return d.first.Replace(d.Context(), pair.Chain, pair.Key)
}

func TestARidersCertificateThatSharesANameWithAnyTrustedBoxIsRefused(t *testing.T) {
	for _, c := range []struct {
		publishers, riders string
		isRefused          bool
	}{
		{publishers: "publish.edge.test", riders: "*.edge.test", isRefused: true},
		{publishers: "publish.edge.test", riders: "Publish.Edge.Test", isRefused: true},
		{publishers: "*.depot.test", riders: "one.depot.test", isRefused: true},
		{publishers: "*.edge.test", riders: "*.edge.test", isRefused: true},
		{publishers: "192.0.2.1", riders: "192.0.2.1", isRefused: true},
		{publishers: "publish.depot.edge.test", riders: "*.edge.test"},
		{publishers: "edge.test", riders: "*.edge.test"},
		{publishers: "*.depot.edge.test", riders: "*.edge.test"},
		{publishers: "127.0.0.1", riders: "127.0.0.1"},
		{publishers: "localhost", riders: "localhost"},
	} {
		d := newDepots(t)
		d.restartSecondWith("other.test", c.publishers)
		_, err := d.giveRiders("ride.test", c.riders)
		if (err != nil) != c.isRefused || (d.first.Current() == nil) != c.isRefused {
			t.Errorf("with %s for publishers, %s for riders got %v", c.publishers, c.riders, err)
		}
	}
}

func TestAStoredCertificateThatCoversALaterPublishersNameGoesToNoMoreOrdinaryBoxes(t *testing.T) {
	d := newDepots(t)
	given, err := d.giveRiders("*.edge.test")
	if err != nil {
		t.Fatal(err)
	}
	d.restartSecondWith("publish.edge.test")
	if _, err := d.first.answerKey(t.Context(), d.members[2], given.Fingerprint); err == nil || d.first.Overlap() == "" {
		t.Errorf("an ordinary box got %v, and the overlap is %q", err, d.first.Overlap())
	}
	if _, err := d.first.answerKey(t.Context(), d.members[1], given.Fingerprint); err != nil {
		t.Errorf("a trusted box got %v", err)
	}
	d.restartSecondWith("publish.test")
	if _, err := d.first.answerKey(t.Context(), d.members[2], given.Fingerprint); err != nil || d.first.Overlap() != "" {
		t.Errorf("with the names apart, an ordinary box got %v, and the overlap is %q", err, d.first.Overlap())
	}
}

func TestOneNameServesAllOnlyUntilAnOrdinaryBoxJoins(t *testing.T) {
	d := newDepots(t)
	d.ledger.members = roster.New(d.members[:2])
	d.restartSecondWith("edge.test")
	given, err := d.giveRiders("edge.test")
	if err != nil || d.first.CheckTokenAt("edge.test") != nil {
		t.Fatalf("among trusted boxes, the certificate got %v, and a token %v", err, d.first.CheckTokenAt("edge.test"))
	}
	d.ledger.members = roster.New(d.members)
	if _, err := d.first.answerKey(t.Context(), d.members[2], given.Fingerprint); err == nil || d.first.CheckTokenAt("edge.test") == nil {
		t.Errorf("the ordinary box got %v, and a token %v", err, d.first.CheckTokenAt("edge.test"))
	}
}
