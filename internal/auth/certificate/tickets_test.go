package certificate

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/auth/certificate/certificatetest"
)

// boxServing is the TLS of a box that has a pair in its files, and the network's.
func boxServing(t *testing.T, own, shared certificatetest.Pair) *tls.Config {
	write := func(pair certificatetest.Pair) string {
		path := filepath.Join(t.TempDir(), "pair.pem")
		if err := os.WriteFile(path, slices.Concat(pair.Chain, pair.Key), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	s, err := Open(Files{Cert: write(own), Key: write(own), Kept: write(shared)}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return s.TLS()
}

func clientOf(authority *certificatetest.Authority, host string, version uint16) *tls.Config {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority.PEM)
	return &tls.Config{RootCAs: roots, ServerName: host, MaxVersion: version, ClientSessionCache: tls.NewLRUClientSessionCache(1)}
}

// visit connects, and takes any ticket.
func visit(client, box *tls.Config) (resumed bool, err error) {
	near, far := net.Pipe()
	defer near.Close()
	go func() {
		conn := tls.Server(far, box)
		defer conn.Close()
		_ = conn.Handshake() // the client reports a failure
	}()
	conn := tls.Client(near, client)
	_, err = io.ReadAll(conn)
	return conn.ConnectionState().DidResume, err
}

func TestATicketResumesOnlyAtBoxesThatHaveItsHostNamesKey(t *testing.T) {
	authority := certificatetest.NewAuthority(t)
	riders := authority.Issue(time.Hour, "app.test")
	publishers := authority.Issue(time.Hour, "publish.test")
	trusted := boxServing(t, publishers, riders)
	otherTrusted := boxServing(t, publishers, riders)
	// It has the publishers' name under another key, only so that the full handshake succeeds.
	ordinary := boxServing(t, authority.Issue(time.Hour, "publish.test"), riders)
	renewed := boxServing(t, publishers, authority.Issue(time.Hour, "app.test"))
	for _, c := range []struct {
		name, host string
		version    uint16
		next       *tls.Config
		resumes    bool
	}{
		{name: "a rider at another box", host: "app.test", version: tls.VersionTLS13, next: ordinary, resumes: true},
		{name: "a rider after a new certificate", host: "app.test", version: tls.VersionTLS13, next: renewed},
		{name: "a publisher at another trusted box", host: "publish.test", version: tls.VersionTLS13, next: otherTrusted, resumes: true},
		{name: "a publisher at an ordinary box", host: "publish.test", version: tls.VersionTLS13, next: ordinary},
		{name: "TLS 1.2 at the same box", host: "app.test", version: tls.VersionTLS12, next: trusted, resumes: true},
		{name: "TLS 1.2 at another box", host: "app.test", version: tls.VersionTLS12, next: otherTrusted},
	} {
		client := clientOf(authority, c.host, c.version)
		if _, err := visit(client, trusted); err != nil {
			t.Fatalf("%s: %v", c.name, err)
		}
		if resumed, err := visit(client, c.next); err != nil || resumed != c.resumes {
			t.Errorf("%s: resumed: %t, error: %v", c.name, resumed, err)
		}
	}
}

func TestACipherThatHTTP2ProhibitsIsRefused(t *testing.T) {
	authority := certificatetest.NewAuthority(t)
	pair := authority.Issue(time.Hour, "app.test")
	client := clientOf(authority, "app.test", tls.VersionTLS12)
	client.CipherSuites = []uint16{tls.TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA}
	if _, err := visit(client, boxServing(t, pair, pair)); err == nil {
		t.Error("a CBC cipher was accepted")
	}
}
