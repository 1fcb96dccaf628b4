// Package identity says who a box is, and what it may do.
//
// A network has one authority, which certifies each box's name, site and role. Trusted boxes
// hold the authority's key and the secret from which publishers' tokens derive. An ordinary box
// holds only its own key, so whoever steals it can speak as that box and do nothing more.
// docs/SECURITY.md has the whole model.
package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"strconv"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

const (
	// Lifetime is how long a box's certificate lasts. It is renewed after a third of that,
	// for members only, so it is how long an ordinary box that has left the roster may go on being let in.
	Lifetime = 90 * 24 * time.Hour
	// authorityLifetime is long because there is no way to change a running network's authority.
	authorityLifetime = 100 * 365 * 24 * time.Hour
	// MaxLabelBytes bounds the name of a box or a site. It is the limit on a DNS label.
	MaxLabelBytes = 63

	roleTrusted  = "trusted"
	roleOrdinary = "ordinary"
)

// ErrExpired is wrapped by the error for a certificate that was good once.
var ErrExpired = errors.New("certificate has expired")

// CheckLabel refuses a box's or site's name that could not safely appear in a path, a log or a metric.
func CheckLabel(what, label string) error {
	if label == "" || len(label) > MaxLabelBytes {
		return fmt.Errorf("a %s's name must have 1 to %d characters", what, MaxLabelBytes)
	}
	for i, c := range label {
		plain := 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9'
		if !plain && (i == 0 || c != '-' && c != '_' && c != '.') {
			return fmt.Errorf("the %s name %q must be letters and digits, with '-', '_' or '.' after the first", what, label)
		}
	}
	return nil
}

// Fingerprint is what a roster.Member records of a box's key.
func Fingerprint(key ed25519.PublicKey) [16]byte {
	sum := sha256.Sum256(key)
	return [16]byte(sum[:16])
}

func newAuthority(now time.Time) (*x509.Certificate, ed25519.PrivateKey, error) {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, nil, err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "tidewater"},
		NotBefore: now, NotAfter: now.Add(authorityLifetime),
		KeyUsage: x509.KeyUsageCertSign,
		IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		return nil, nil, err
	}
	authority, err := x509.ParseCertificate(der)
	return authority, private, err
}

// Issue certifies that key belongs to a box with m's name, site and role. Only a trusted box can.
// memberAt is a position of the ledger at which that box is on the roster, or zero.
func (c *Credentials) Issue(m roster.Member, key ed25519.PublicKey, now time.Time, memberAt object.Version) ([]byte, error) {
	if c.authorityKey == nil {
		return nil, errNotTrusted
	}
	if err := errors.Join(CheckLabel("box", string(m.Box)), CheckLabel("site", string(m.Site))); err != nil {
		return nil, err
	}
	role := roleOrdinary
	if m.Trusted {
		role = roleTrusted
	}
	// Two certificates cross a link for every connection, so this carries nothing else.
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: string(m.Box), Locality: []string{string(m.Site)}, OrganizationalUnit: []string{role}},
		NotBefore: now, NotAfter: now.Add(Lifetime),
	}
	if memberAt != 0 {
		template.Subject.SerialNumber = strconv.FormatUint(uint64(memberAt), 10)
	}
	return x509.CreateCertificate(rand.Reader, template, c.authority, key, c.authorityKey)
}

// WasMemberAfter reports whether a certificate says that its box was on the roster beyond a position of the ledger. It doesn't check who signed it.
func WasMemberAfter(leaf *x509.Certificate, position object.Version) bool {
	memberAt, err := strconv.ParseUint(leaf.Subject.SerialNumber, 10, 64)
	return err == nil && object.Version(memberAt) > position
}

// Identify checks a certificate against this network's authority, and returns what it says.
// With ErrExpired it returns that all the same. It does not know about revocations. Proving that the bearer has the key is TLS's job.
func (c *Credentials) Identify(leaf *x509.Certificate, now time.Time) (roster.Member, error) {
	return identify(c.authority, leaf, now)
}

func identify(authority, leaf *x509.Certificate, now time.Time) (roster.Member, error) {
	if err := leaf.CheckSignatureFrom(authority); err != nil {
		return roster.Member{}, errors.New("the certificate belongs to another network")
	}
	m, err := Describe(leaf)
	// NotBefore is not checked: a box whose clock is slow would refuse every newcomer, and it protects nothing.
	// Nor does a trusted box's certificate expire. Whoever has its key has the authority's too, and could make another,
	// so its date would keep out only honest boxes: the very ones that must meet before a wrong date can be put right.
	if err == nil && !m.Trusted && now.After(leaf.NotAfter) {
		return m, fmt.Errorf("%s's %w, on %s, if the clock that says %s is right", m.Box, ErrExpired, leaf.NotAfter.Format(time.DateOnly), now.Format(time.DateOnly))
	}
	return m, err
}

// Describe returns what a certificate says, without checking who signed it.
func Describe(leaf *x509.Certificate) (roster.Member, error) {
	key, ok := leaf.PublicKey.(ed25519.PublicKey)
	subject := leaf.Subject
	if !ok || leaf.IsCA || len(subject.Locality) != 1 || len(subject.OrganizationalUnit) != 1 {
		return roster.Member{}, errors.New("the certificate is not a box's")
	}
	return roster.Member{
		Box:     roster.Box(subject.CommonName),
		Site:    roster.Site(subject.Locality[0]),
		Trusted: subject.OrganizationalUnit[0] == roleTrusted,
		Key:     Fingerprint(key),
	}, nil
}
