// Package certificate is what a box shows to HTTPS clients: the certificate in its own files, and the riders'
// certificate that an operator has given the whole network. Those between boxes are package identity's.
package certificate

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
)

// A Summary describes a certificate to an operator.
type Summary struct {
	// Fingerprint is the SHA-256 of the whole chain, so that mending a chain counts as a change.
	Fingerprint string    `json:"fingerprint"`
	Names       []string  `json:"names"`
	Expires     time.Time `json:"expires"`
	Source      Source    `json:"-"`
}

// A Source says which standing order a certificate was obtained for, and when. It is zero for one that an operator gave.
type Source struct {
	Serial     uint64 `cbor:"1,keyasint"`
	ObtainedMs int64  `cbor:"2,keyasint"`
}

func summarise(chain [][]byte) Summary {
	s := Summary{Fingerprint: fingerprint(chain)}
	if leaf, err := x509.ParseCertificate(chain[0]); err == nil {
		s.Names = namesOf(leaf)
		s.Expires = leaf.NotAfter
	}
	return s
}

func fingerprint(chain [][]byte) string {
	sum := sha256.Sum256(slices.Concat(chain...))
	return hex.EncodeToString(sum[:])
}

func namesOf(leaf *x509.Certificate) []string {
	names := slices.Clone(leaf.DNSNames)
	for _, ip := range leaf.IPAddresses {
		names = append(names, ip.String())
	}
	return names
}

// check refuses a pair that riders' clients would, as far as can be told without knowing whom they trust.
func check(chainPEM, keyPEM []byte, now time.Time) (tls.Certificate, error) {
	pair, err := parsePair(chainPEM, keyPEM)
	if err != nil {
		return pair, object.Refuse(object.Malformed, "that is not a certificate and its key, both in PEM: %v", err)
	}
	chain, err := x509.ParseCertificates(slices.Concat(pair.Certificate...))
	if err != nil {
		return pair, object.Refuse(object.Malformed, "the chain is damaged: %v", err)
	}
	for i, c := range chain {
		switch {
		case now.After(c.NotAfter):
			return pair, object.Refuse(object.Malformed, "certificate %d of the chain expired at %s", i+1, c.NotAfter.Format(time.RFC3339))
		case now.Before(c.NotBefore):
			return pair, object.Refuse(object.Malformed, "certificate %d of the chain is not valid until %s", i+1, c.NotBefore.Format(time.RFC3339))
		case i > 0 && chain[i-1].CheckSignatureFrom(c) != nil:
			return pair, object.Refuse(object.Malformed, "certificate %d of the chain was not issued by the one that follows it", i)
		}
	}
	serves := func(use x509.ExtKeyUsage) bool {
		return use == x509.ExtKeyUsageServerAuth || use == x509.ExtKeyUsageAny
	}
	switch leaf := chain[0]; {
	case len(namesOf(leaf)) == 0:
		return pair, object.Refuse(object.Malformed, "the certificate names no host: clients look only at its subjectAltName")
	case !suitsBrowsers(leaf.PublicKey):
		return pair, object.Refuse(object.Malformed, "browsers need a key of P-256 or P-384, or of RSA with at least %d bits", leastRSABits)
	case len(leaf.ExtKeyUsage) > 0 && !slices.ContainsFunc(leaf.ExtKeyUsage, serves):
		return pair, object.Refuse(object.Malformed, "the certificate is not one for servers")
	}
	return pair, nil
}

const leastRSABits = 2048

func suitsBrowsers(key any) bool {
	switch key := key.(type) {
	case *rsa.PublicKey:
		return key.N.BitLen() >= leastRSABits
	case *ecdsa.PublicKey:
		return key.Curve == elliptic.P256() || key.Curve == elliptic.P384()
	}
	return false
}

// bundle is a chain and its key, in PKCS #8, as one PEM file.
func bundle(chain [][]byte, key []byte) (text []byte) {
	for _, c := range chain {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c})...)
	}
	return append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
}
