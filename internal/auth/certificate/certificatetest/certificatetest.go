// Package certificatetest is a certificate authority for tests.
package certificatetest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"testing"
	"time"
)

// A Pair is a chain and its key, in PEM.
type Pair struct{ Chain, Key []byte }

// An Authority issues certificates that name it as their chain's end.
type Authority struct {
	// PEM is its own certificate.
	PEM []byte

	t    testing.TB
	self *x509.Certificate
	key  *ecdsa.PrivateKey
}

// NewAuthority makes one that lasts a year.
func NewAuthority(t testing.TB) *Authority {
	a := &Authority{t: t, self: &x509.Certificate{
		Subject:               pkix.Name{CommonName: "authority"},
		IsCA:                  true,
		BasicConstraintsValid: true,
		KeyUsage:              x509.KeyUsageCertSign,
		NotAfter:              time.Now().AddDate(1, 0, 0),
	}}
	a.key = a.newKey()
	a.PEM = a.sign(a.self, a.key)
	return a
}

// Issue makes a pair for some host names or addresses. A lifetime below zero has already ended.
func (a *Authority) Issue(lifetime time.Duration, names ...string) Pair {
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "riders"}, NotAfter: time.Now().Add(lifetime)}
	for _, name := range names {
		if ip := net.ParseIP(name); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, name)
		}
	}
	key := a.newKey()
	der, err := x509.MarshalECPrivateKey(key)
	a.must(err)
	return Pair{append(a.sign(template, key), a.PEM...), pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: der})}
}

func (a *Authority) newKey() *ecdsa.PrivateKey {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	a.must(err)
	return key
}

func (a *Authority) sign(template *x509.Certificate, subject *ecdsa.PrivateKey) []byte {
	template.NotBefore = time.Now().AddDate(0, -1, 0)
	der, err := x509.CreateCertificate(rand.Reader, template, a.self, subject.Public(), a.key)
	a.must(err)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

func (a *Authority) must(err error) {
	if err != nil {
		a.t.Fatal(err)
	}
}
