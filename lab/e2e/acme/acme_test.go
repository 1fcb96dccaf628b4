// Package acme has real boxes get their certificate from Pebble, a test authority that runs on this machine.
package acme

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/auth/certificate/certificatetest"
	"harborline.example/tidewater/internal/devnet/ports"
	"harborline.example/tidewater/internal/devnet/process"
	"harborline.example/tidewater/lab/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// patience allows for a try that lapses on a busy machine.
const patience = 3 * time.Minute

// A zone is edge.test, delegated to an ordinary box that was started with no certificate, and an authority that asks that box.
type zone struct {
	*harness.Network
	t      *testing.T
	server *harness.Box
	// flags name the authority, and issuer is the root of what it issues.
	flags  []string
	issuer *x509.CertPool
}

func newZone(t *testing.T, lifetime time.Duration) *zone {
	pebble, err := exec.LookPath("pebble")
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip(err)
	}
	z := &zone{Network: harness.Start(t, 3, 2, "--trusted", "1"), t: t, issuer: x509.NewCertPool()}
	lease, err := ports.Reserve(t.TempDir(), []string{"dns", "acme", "management"})
	harness.Must(t, err)
	t.Cleanup(lease.Close)
	z.server = z.Box("s0-1")
	z.server.Stop()
	z.server.Argv = append(z.server.Argv, "--https", "--dns-listen", lease.Addr("dns"), "--dns-name", "edge.test")
	z.server.Start()

	private := certificatetest.NewAuthority(t)
	own := private.Issue(time.Hour, "127.0.0.1")
	dir := harness.WriteFolder(t, map[string][]byte{"chain.pem": own.Chain, "key.pem": own.Key, "roots.pem": private.PEM})
	settings := fmt.Sprintf(`{"pebble": {"listenAddress": %q, "managementListenAddress": %q, "certificate": %q, "privateKey": %q, "certificateValidityPeriod": %d}}`,
		lease.Addr("acme"), lease.Addr("management"), dir+"/chain.pem", dir+"/key.pem", lifetime/time.Second)
	harness.Must(t, os.WriteFile(dir+"/pebble.json", []byte(settings), 0o644))
	authority, err := process.Start([]string{pebble, "-strict", "-config", dir + "/pebble.json", "-dnsserver", lease.Addr("dns")},
		[]string{"PEBBLE_VA_NOSLEEP=1", "PEBBLE_AUTHZREUSE=0"}, filepath.Join(dir, "log"))
	harness.Must(t, err)
	t.Cleanup(func() { authority.Kill() })
	z.flags = []string{"--acme", "https://" + lease.Addr("acme") + "/dir", "--acme-roots", dir + "/roots.pem", "--email", "ops@edge.test"}

	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(private.PEM)
	client := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	harness.Within(t, patience, "Pebble and the zone's box are up", func() error {
		answer, err := client.Get("https://" + lease.Addr("management") + "/roots/0")
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		root, _ := io.ReadAll(answer.Body)
		z.issuer.AppendCertsFromPEM(root)
		_, err = z.shown()
		return err
	})
	return z
}

func (z *zone) run(at *harness.Box, args ...string) (string, error) {
	return harness.Run(z.t, append(args, "--admin-url", at.AdminURL, "--token", z.Token)...)
}

func (z *zone) order(names ...string) (string, error) {
	return z.run(z.Boxes[0], slices.Concat([]string{"certificate"}, z.flags, names)...)
}

// shown is the chain that the zone's box shows a rider.
func (z *zone) shown() ([]*x509.Certificate, error) {
	conn, err := tls.Dial("tcp", strings.TrimPrefix(z.server.URL, "http://"), &tls.Config{ServerName: "quay-1.edge.test", InsecureSkipVerify: true})
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return conn.ConnectionState().PeerCertificates, nil
}

// awaitWildcard waits for one of the authority's, other than the old one. It is checked as of its issue, since it lasts only seconds.
func (z *zone) awaitWildcard(what string, old *x509.Certificate) (leaf *x509.Certificate) {
	harness.Within(z.t, patience, what, func() error {
		chain, err := z.shown()
		if err != nil || chain[0].Equal(old) {
			return fmt.Errorf("there is no new one: %v", err)
		}
		leaf = chain[0]
		intermediates := x509.NewCertPool()
		for _, c := range chain[1:] {
			intermediates.AddCert(c)
		}
		_, err = leaf.Verify(x509.VerifyOptions{DNSName: "quay-1.edge.test", Roots: z.issuer, Intermediates: intermediates, CurrentTime: leaf.NotBefore})
		return err
	})
	return leaf
}

func (z *zone) leader() *harness.Box {
	var status struct{ Leader string }
	said, _ := z.run(z.Boxes[0], "status", "--json") // it fails if anything is wrong
	harness.Must(z.t, json.NewDecoder(strings.NewReader(said)).Decode(&status))
	return z.Box(status.Leader)
}

func TestADelegatedZoneGetsAWildcardAndRenewsItWithTheLeaderKilled(t *testing.T) {
	t.Parallel()
	z := newZone(t, 18*time.Second)
	said, err := z.order("edge.test", "*.edge.test")
	if err != nil || !strings.Contains(said, "*.edge.test") {
		t.Fatalf("%v: %s", err, said)
	}
	z.awaitWildcard("the first", nil)
	z.leader().Kill()
	old := z.awaitWildcard("the last before the leader's death", nil)
	renewed := z.awaitWildcard("the renewal", old)
	if renewed.VerifyHostname("edge.test") != nil || slices.Equal(renewed.RawSubjectPublicKeyInfo, old.RawSubjectPublicKeyInfo) {
		t.Errorf("the renewal has the old key, or only %v", renewed.DNSNames)
	}
}

func TestAnOrderThatFailsIsAFindingUntilItIsReplaced(t *testing.T) {
	t.Parallel()
	z := newZone(t, time.Hour)
	said, err := z.order("edge.test", "elsewhere.test")
	if err == nil || !strings.Contains(said, "prove control of elsewhere.test") {
		t.Fatalf("%v: %s", err, said)
	}
	finds := func(want bool) func() error {
		return func() error {
			if said, _ := z.run(z.Boxes[0], "status"); strings.Contains(said, "can't get or renew the riders' certificate") != want {
				return fmt.Errorf("status says:\n%s", said)
			}
			return nil
		}
	}
	harness.Within(t, patience, "it is a finding", finds(true))

	own := certificatetest.NewAuthority(t).Issue(time.Hour, "edge.test")
	dir := harness.WriteFolder(t, map[string][]byte{"chain.pem": own.Chain, "key.pem": own.Key})
	if _, err := z.run(z.Boxes[0], "certificate", dir+"/chain.pem", dir+"/chain.pem"); err == nil || finds(true)() != nil {
		t.Errorf("a bad pair was taken, or has ended the order: %v", err)
	}
	said, err = z.run(z.Boxes[0], "certificate", dir+"/chain.pem", dir+"/key.pem")
	if err != nil || strings.Contains(said, "Ordered") {
		t.Errorf("the operator's own pair has not ended the order: %v: %s", err, said)
	}
	harness.Within(t, patience, "it is no finding", finds(false))
}
