package system

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"time"
)

// HostName is the one name by which riders know every box.
const HostName = "riders.tidewater.test"

// certificateLifetime outlasts any run.
const certificateLifetime = 30 * 24 * time.Hour

// A Certificate is a self-signed P-256 one for HostName, which every box of a run shows.
type Certificate struct {
	CertFile, KeyFile string
	roots             *x509.CertPool
}

// NewCertificate writes cert.pem and key.pem in dir.
func NewCertificate(dir string) (*Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{DNSNames: []string{HostName}, NotAfter: time.Now().Add(certificateLifetime)}
	signed, certErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	private, keyErr := x509.MarshalPKCS8PrivateKey(key)
	public := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed})
	c := &Certificate{CertFile: filepath.Join(dir, "cert.pem"), KeyFile: filepath.Join(dir, "key.pem"), roots: x509.NewCertPool()}
	c.roots.AppendCertsFromPEM(public)
	return c, errors.Join(certErr, keyErr, os.WriteFile(c.CertFile, public, 0o600),
		os.WriteFile(c.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), 0o600))
}

// Client is a new configuration that trusts only c, at whatever address. It is nil for a nil c.
// It offers X25519 alone, so that a system whose library has a post-quantum exchange does no more work than one without.
func (c *Certificate) Client() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{ServerName: HostName, RootCAs: c.roots, MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{tls.X25519}}
}
