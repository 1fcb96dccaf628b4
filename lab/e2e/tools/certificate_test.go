package tools

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/auth/certificate/certificatetest"
	"harborline.example/tidewater/lab/harness"
)

func TestTheRidersCertificateIsReplacedEverywhereWithNoRestart(t *testing.T) {
	t.Parallel()
	const (
		riders     = "ride.example"
		publishers = "publish.example"
		day        = 24 * time.Hour
	)
	n := harness.Start(t, 3, 2, "--trusted", "1")
	term := terminal{t, n.Dir}
	authority := certificatetest.NewAuthority(t)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority.PEM)
	files := func(p certificatetest.Pair) []string {
		dir := tree{"chain.pem": p.Chain, "key.pem": p.Key}.write(t)
		return []string{dir + "/chain.pem", dir + "/key.pem"}
	}
	give := func(p certificatetest.Pair) []string {
		return append([]string{"certificate", "--box", "s0-0"}, files(p)...)
	}
	clientOf := func(host string) *http.Client {
		return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, ServerName: host}}, Timeout: time.Minute}
	}
	// shows reads an object, and checks the certificate of the connection that brought it.
	shows := func(client *http.Client, b *harness.Box, want certificatetest.Pair) error {
		answer, err := client.Get(strings.Replace(b.URL, "http:", "https:", 1) + "/menus/north")
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		body, _ := io.ReadAll(answer.Body)
		if leaf, _ := pem.Decode(want.Chain); string(body) != "pies" || !bytes.Equal(answer.TLS.PeerCertificates[0].Raw, leaf.Bytes) {
			return fmt.Errorf("%s gave %q, with the certificate that ends at %v", b, body, answer.TLS.PeerCertificates[0].NotAfter)
		}
		return nil
	}
	soonShows := func(b *harness.Box, want certificatetest.Pair) {
		t.Helper()
		harness.Within(t, 30*time.Second, b.Name+" shows the certificate", func() error { return shows(clientOf(riders), b, want) })
	}

	n.Boxes[0].Publish("menus/north", []byte("pies"))
	first := authority.Issue(day, riders, "quay.example")
	forPublishers := authority.Issue(day, publishers)
	second := authority.Issue(2*day, riders)
	third := authority.Issue(3*day, riders)
	trusted := n.Box("s1-0")
	ordinary := n.Box("s0-1")
	down := n.Box("s1-1")
	stolen := n.Box("s2-1")
	restartWith := func(b *harness.Box, p certificatetest.Pair) {
		b.Stop()
		own := files(p)
		b.Argv = append(b.Argv, "--tls-cert", own[0], "--tls-key", own[1])
		b.Start()
	}
	restartWith(trusted, forPublishers)
	harness.Within(t, 30*time.Second, "publishers are shown theirs", func() error { return shows(clientOf(publishers), trusted, forPublishers) })
	for _, b := range []*harness.Box{ordinary, down, stolen} {
		restartWith(b, first)
		soonShows(b, first)
	}
	connected := clientOf(riders)
	harness.Must(t, shows(connected, ordinary, first))

	leafAlone, _, _ := bytes.Cut(second.Chain, authority.PEM)
	term.fails("does not match", give(certificatetest.Pair{Chain: second.Chain, Key: third.Key})...)
	term.fails("expired", give(authority.Issue(-time.Hour, riders))...)
	term.fails("names no host", give(authority.Issue(day))...)
	term.fails("not a certificate", give(certificatetest.Pair{Chain: []byte("pies"), Key: second.Key})...)
	term.fails("was not issued by", give(certificatetest.Pair{Chain: append(bytes.Clone(leafAlone), certificatetest.NewAuthority(t).PEM...), Key: second.Key})...)
	term.says("has no certificate", "certificate", "--box", "s0-0")

	down.Kill()
	term.says(`(?s)ride.example.*3 of the 6 boxes.*plain HTTP.*s0-0 s2-0.*No answer from: s1-1`, give(second)...)
	for _, b := range []*harness.Box{trusted, ordinary, stolen} {
		harness.Must(t, shows(clientOf(riders), b, second))
	}
	harness.Must(t, shows(clientOf(publishers), trusted, forPublishers))
	harness.Must(t, shows(connected, ordinary, first)) // the connection has lasted
	down.Start()
	soonShows(down, second)

	term.says("revoked", "revoke", stolen.Name, "--box", "s0-0")
	term.says(`3 of the 5 boxes`, give(third)...)
	if !keeps(t, stolen, second) || keeps(t, stolen, third) || keeps(t, n.Box("s0-0"), third) || !keeps(t, ordinary, third) {
		t.Error("the key must be on the disks of just those boxes that serve it")
	}
	page, err := clientOf(riders).Get(strings.Replace(ordinary.AdminURL, "http:", "https:", 1) + "/metrics")
	harness.Must(t, err)
	defer page.Body.Close()
	leaf, err := tls.X509KeyPair(first.Chain, first.Key) // which is still in use, for its other name
	harness.Must(t, err)
	if text, _ := io.ReadAll(page.Body); !strings.Contains(string(text), fmt.Sprintf("https_certificate_expiry_timestamp_seconds %g\n", float64(leaf.Leaf.NotAfter.Unix()))) {
		t.Errorf("the expiry, %v, is not in:\n%s", leaf.Leaf.NotAfter, text)
	}

	// With its data lost and nobody in reach, a box still has the certificate from its first handshake on.
	ordinary.Kill()
	ordinary.Wipe()
	thaw := harness.Freeze(t, n.Live())
	ordinary.Start()
	harness.Within(t, 30*time.Second, "the box shakes hands", func() error {
		conn, err := tls.Dial("tcp", strings.TrimPrefix(ordinary.URL, "http://"), &tls.Config{RootCAs: roots, ServerName: riders})
		if err != nil {
			return err
		}
		if want, _ := pem.Decode(third.Chain); !bytes.Equal(conn.ConnectionState().PeerCertificates[0].Raw, want.Bytes) {
			t.Error("it went back to an earlier certificate")
		}
		return conn.Close()
	})
	thaw()

	harness.Within(t, harness.RepairedIn, "the certificate is withdrawn", func() error {
		_, err := harness.Run(t, "certificate", "--off", "--dir", n.Dir, "--box", "s0-0")
		return err
	})
	soonShows(ordinary, first)
}

// keeps reports whether a box's data or credentials have a pair's private key, in PEM or not.
func keeps(t *testing.T, b *harness.Box, p certificatetest.Pair) (found bool) {
	block, _ := pem.Decode(p.Key)
	key, err := x509.ParseECPrivateKey(block.Bytes)
	harness.Must(t, err)
	secret, err := key.Bytes()
	harness.Must(t, err)
	for _, dir := range []string{b.DataDir, b.Credentials()} {
		filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
			rest, _ := os.ReadFile(path)
			for found = found || bytes.Contains(rest, secret); ; {
				block, rest = pem.Decode(rest)
				if block == nil {
					return nil
				}
				found = found || bytes.Contains(block.Bytes, secret)
			}
		})
	}
	return found
}
