package certificate

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/auth/certificate/certificatetest"
)

func TestAChainIsTakenWholeOrRefused(t *testing.T) {
	authority := certificatetest.NewAuthority(t)
	pair := authority.Issue(time.Hour, "ride.example")
	issuer := string(authority.PEM)
	leaf := strings.TrimSuffix(string(pair.Chain), issuer)
	for scenario, c := range map[string]struct {
		chain string
		want  int
	}{
		"byte order marks":        {chain: "\ufeff" + leaf + "\ufeff" + issuer, want: 2},
		"no newline between them": {chain: strings.TrimSpace(leaf) + issuer, want: 2},
		"Windows line endings":    {chain: strings.ReplaceAll(leaf+issuer, "\n", "\r\n"), want: 2},
		"parameters after them":   {chain: leaf + issuer + strings.ReplaceAll(issuer, "CERTIFICATE", "DH PARAMETERS"), want: 2},
		"a bundle":                {chain: leaf + strings.ReplaceAll(issuer, "CERTIFICATE", "PKCS7")},
		"a trusted certificate":   {chain: leaf + strings.ReplaceAll(issuer, "CERTIFICATE", "TRUSTED CERTIFICATE")},
		"cut short":               {chain: leaf + issuer[:100]},
		"a stray character":       {chain: leaf + issuer[:100] + "!" + issuer[100:]},
	} {
		given, _ := check([]byte(c.chain), pair.Key, time.Now())
		if len(given.Certificate) != c.want {
			t.Errorf("%s: the network takes %d certificates", scenario, len(given.Certificate))
		}
		file := filepath.Join(t.TempDir(), "own.pem")
		if err := os.WriteFile(file, []byte(string(pair.Key)+c.chain), 0o600); err != nil {
			t.Fatal(err)
		}
		store, err := Open(Files{Cert: file, Key: file}, slog.Default())
		if (err == nil) != (c.want > 0) || err == nil && len(store.own.Certificate) != c.want {
			t.Errorf("%s: a box's own file is not taken whole or refused: %v", scenario, err)
		}
	}
}

func TestAKeyThatBrowsersCannotUseIsRefused(t *testing.T) {
	for curve, isTaken := range map[elliptic.Curve]bool{elliptic.P224(): false, elliptic.P384(): true, elliptic.P521(): false} {
		key, _ := ecdsa.GenerateKey(curve, rand.Reader)
		self := &x509.Certificate{DNSNames: []string{"ride.example"}, NotAfter: time.Now().Add(time.Hour)}
		leaf, leafErr := x509.CreateCertificate(rand.Reader, self, self, key.Public(), key)
		private, keyErr := x509.MarshalPKCS8PrivateKey(key)
		if leafErr != nil || keyErr != nil {
			t.Fatal(leafErr, keyErr)
		}
		text := bundle([][]byte{leaf}, private)
		_, err := check(text, text, time.Now())
		if (err == nil) != isTaken {
			t.Errorf("%s: %v", curve.Params().Name, err)
		}
	}
}
