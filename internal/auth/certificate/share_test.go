package certificate

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"testing"
	"time"

	"harborline.example/tidewater/internal/auth/certificate/certificatetest"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

type ledger struct {
	members  *roster.Roster
	settings map[string][]byte
}

func (l *ledger) Set(_ context.Context, key string, value []byte) error {
	l.settings[key] = value
	return nil
}
func (l *ledger) Setting(key string) ([]byte, bool) { return l.settings[key], l.settings[key] != nil }
func (*ledger) Fresh(context.Context) bool          { return true }
func (l *ledger) Roster() *roster.Roster            { return l.members }
func (*ledger) CaughtUp(context.Context) error      { return nil }
func (*ledger) Now() time.Time                      { return time.Now() }

func TestOnlyATrustedBoxGivesTheKeyAndOnlyToAMember(t *testing.T) {
	world := peertest.New(1)
	defer world.Close()
	trusted := roster.Member{Box: "depot-1", Site: "depot", Trusted: true}
	member := roster.Member{Box: "quay-1", Site: "quay", Key: [16]byte{1}}
	l := &ledger{members: roster.New([]roster.Member{trusted, member}), settings: map[string][]byte{}}
	depot := New(Config{Net: world.Add(trusted), Ledger: l, Secret: []byte("secret")})
	quay := New(Config{Net: world.Add(member), Ledger: l})
	pair := certificatetest.NewAuthority(t).Issue(time.Hour, "ride.example")
	given, err := depot.Replace(t.Context(), pair.Key, pair.Key)
	if err == nil {
		t.Fatal("a key was taken for a certificate")
	}
	given, err = depot.Replace(t.Context(), append(pair.Chain, pair.Key...), pair.Key)
	if err != nil { // as in a file that has both
		t.Fatal(err)
	}
	key, err := depot.answerKey(t.Context(), member, given.Fingerprint)
	if _, bad := x509.ParsePKCS8PrivateKey(key); err != nil || bad != nil || bytes.Contains(l.settings[settingKey], key) || bytes.Contains(l.settings[settingKey], pair.Key) {
		t.Errorf("a member got %v and %v, or the ledger has the key", err, bad)
	}
	for _, stranger := range []roster.Member{{Box: "drained-1"}, {Box: member.Box, Key: [16]byte{2}}} {
		if _, err := depot.answerKey(t.Context(), stranger, given.Fingerprint); err == nil {
			t.Errorf("%v got the key", stranger)
		}
	}
	if _, err := quay.answerKey(t.Context(), member, given.Fingerprint); err == nil {
		t.Error("an ordinary box unsealed the key")
	}
}

func TestEachNameGetsTheCertificateThatServesItBest(t *testing.T) {
	authority := certificatetest.NewAuthority(t)
	load := func(lifetime time.Duration, names ...string) *tls.Certificate {
		pair := authority.Issue(lifetime, names...)
		c, err := tls.X509KeyPair(pair.Chain, pair.Key)
		if err != nil {
			t.Fatal(err)
		}
		return &c
	}
	own := load(3*time.Hour, "publish.example", "a.ride.example")
	shared := load(time.Hour, "*.ride.example")
	now := time.Now()
	later := time.Now().Add(2 * time.Hour)
	if choose(own, shared, "a.ride.example", now) != shared || choose(own, shared, "publish.example", now) != own {
		t.Error("riders get the network's, and publishers the box's own")
	}
	if choose(own, shared, "a.ride.example", later) != own || choose(own, shared, "b.ride.example", later) != shared {
		t.Error("once the network's has expired, the box's own stands in for the names that it has")
	}
	ended := load(time.Minute, "old.example")
	soon := now.Add(time.Hour / 2)
	if choose(ended, shared, "127.0.0.1", now) != ended || choose(ended, shared, "127.0.0.1", soon) != shared || choose(ended, shared, "old.example", soon) != ended {
		t.Error("once the box's own has expired, the network's stands in for the names that neither has")
	}

	for name, want := range map[string]time.Duration{"a.ride.example": time.Hour, "publish.example": time.Minute} {
		s := &Store{own: load(time.Minute, name), loaded: now}
		s.shared.Store(shared)
		if s.Expires().Sub(now).Round(time.Minute) != want {
			t.Errorf("with files for %s, the first expiry that matters is %v", name, s.Expires())
		}
	}
}
