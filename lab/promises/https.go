//go:build linux

package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// turnOnHTTPS restarts every box with a certificate, which this process and the commands that it runs then trust. No client may be running.
func (t *trial) turnOnHTTPS() error {
	certFile := filepath.Join(t.scratch, "cert.pem")
	keyFile := filepath.Join(t.scratch, "key.pem")
	if err := errors.Join(writeCertificate(certFile, keyFile), os.Setenv("SSL_CERT_FILE", certFile)); err != nil {
		return err
	}
	t.all(t.net.Boxes, t.net.stop)
	for _, b := range t.net.Boxes {
		b.Argv = append(b.Argv, "--tls-cert", certFile, "--tls-key", keyFile)
		for _, url := range []*string{&b.URL, &b.S3URL, &b.AdminURL} {
			*url = strings.Replace(*url, "http:", "https:", 1)
		}
	}
	if !t.mend() {
		return errors.New("the boxes did not come back with HTTPS")
	}
	return nil
}

// writeCertificate makes one for 127.0.0.1 and the host names of HTTP/3, that is good by every wrong clock too.
func writeCertificate(certFile, keyFile string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "the outside check"},
		NotBefore: time.Unix(0, 0), NotAfter: time.Now().AddDate(2, 0, 0), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	for _, bucket := range http3Buckets {
		template.DNSNames = append(template.DNSNames, hostOf(bucket))
	}
	cert, certErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	secret, keyErr := x509.MarshalPKCS8PrivateKey(key)
	return errors.Join(certErr, keyErr,
		os.WriteFile(certFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), 0o600),
		os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}), 0o600))
}

// address gives the scheme of a box's url, and its host and port.
func (b *box) address() (scheme, host string) {
	scheme, host, _ = strings.Cut(b.URL, "://")
	return scheme, host
}

// dial opens a connection on which to speak HTTP/1.1.
func (b *box) dial() (net.Conn, error) {
	dialer := &net.Dialer{Timeout: time.Second}
	scheme, host := b.address()
	if scheme == "https" {
		return (&tls.Dialer{NetDialer: dialer}).Dial("tcp", host)
	}
	return dialer.Dial("tcp", host)
}
