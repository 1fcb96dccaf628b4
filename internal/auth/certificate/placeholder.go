package certificate

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"time"
)

// placeholder stands for the files of a box that was given none. It has no names and has expired, so any other is chosen before it.
func placeholder() (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	longAgo := time.Unix(1, 0) // the metrics take zero for plain HTTP
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "This box has no certificate yet"}, NotBefore: longAgo, NotAfter: longAgo}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(encoded)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: leaf}, err
}
