package identity

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"harborline.example/tidewater/internal/roster"
)

// Remains are the credentials of a box that has lost only its certificate.
type Remains struct {
	Key   ed25519.PrivateKey
	Notes Notes

	dir       string
	authority *x509.Certificate
}

// LoadRemains reads them, or fails if more than the certificate is missing.
func LoadRemains(dir string) (Remains, error) {
	key, keyErr := readKey(dir, keyFile)
	authority, authorityErr := readCertificate(dir, authorityFile)
	notes, notesErr := (&Credentials{dir: dir}).Notes()
	return Remains{Key: key, Notes: notes, dir: dir, authority: authority}, errors.Join(keyErr, authorityErr, notesErr)
}

// Identify checks that a box's certificate is of this network. Only a trusted box is believed, and its certificate does not expire.
func (r Remains) Identify(chain []*x509.Certificate) (roster.Member, error) {
	return identify(r.authority, chain[0], time.Time{})
}

// Complete saves a certificate, if the rest of the credentials go with it.
func (r Remains) Complete(certificate []byte) (*Credentials, error) {
	c := &Credentials{dir: r.dir}
	leaf, err := x509.ParseCertificate(certificate)
	if err == nil {
		err = c.load(leaf)
	}
	if err == nil {
		err = writePEM(r.dir, certificateFile, pemCertificate, certificate)
	}
	if err != nil {
		return nil, fmt.Errorf("restore the certificate in %s: %w", r.dir, err)
	}
	return c, nil
}
