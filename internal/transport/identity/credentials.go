package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// SecretBytes is the length of the network's secret.
const SecretBytes = 32

// signingContext keeps a signature on the ledger from ever being taken for one on a certificate (RFC 8032).
const signingContext = "tidewater ledger 1"

// boxSigningContext does the same for a box's own signature, whose key also signs its handshakes.
const boxSigningContext = "tidewater box 1"

// ErrNotEnrolled is wrapped by Load when the directory has no certificate yet.
var ErrNotEnrolled = errors.New("no credentials")

var errNotTrusted = errors.New("only a trusted box can do that, and this is an ordinary one")

// Credentials are a box's directory of keys and certificates. They are safe for concurrent use.
type Credentials struct {
	dir         string
	self        roster.Member
	authority   *x509.Certificate
	key         ed25519.PrivateKey
	certificate atomic.Pointer[tls.Certificate] // replaced by Renew

	// Nil on an ordinary box.
	authorityKey ed25519.PrivateKey
	secret       []byte
}

// A Grant is what the authority gives a box that joins.
type Grant struct {
	Authority   []byte `cbor:"1,keyasint"`
	Certificate []byte `cbor:"2,keyasint"`
	// AuthoritySeed and Secret go to trusted boxes only.
	AuthoritySeed []byte `cbor:"3,keyasint,omitempty"`
	Secret        []byte `cbor:"4,keyasint,omitempty"`
}

// Init makes a new network's authority, and the credentials of its first box, which is trusted.
// advertise may be empty. It refuses a directory that already has credentials.
func Init(dir string, box roster.Box, site roster.Site, advertise string) (*Credentials, error) {
	if _, err := os.Stat(filepath.Join(dir, certificateFile)); err == nil {
		return nil, fmt.Errorf("%s already holds a box's credentials; use an empty directory for a new network", dir)
	}
	now := time.Now()
	authority, authorityKey, err := newAuthority(now)
	if err != nil {
		return nil, err
	}
	founder := &Credentials{authority: authority, authorityKey: authorityKey, secret: make([]byte, SecretBytes)}
	rand.Read(founder.secret)
	key, err := BoxKey(dir)
	if err != nil {
		return nil, err
	}
	grant, err := founder.Grant(roster.Member{Box: box, Site: site, Trusted: true}, key.Public().(ed25519.PublicKey), now)
	if err != nil {
		return nil, err
	}
	if err := markOriginal(dir, ""); err != nil {
		return nil, err
	}
	return Accept(dir, grant, Notes{MustFound: true, Advertise: advertise})
}

// Grant makes everything that a new box needs besides its own key. It is for one that no ledger lists yet.
func (c *Credentials) Grant(m roster.Member, key ed25519.PublicKey, now time.Time) (Grant, error) {
	return c.GrantToMember(m, key, now, 0)
}

// GrantToMember is Grant for a box that is on the roster at a position of the ledger.
func (c *Credentials) GrantToMember(m roster.Member, key ed25519.PublicKey, now time.Time, memberAt object.Version) (Grant, error) {
	certificate, err := c.Issue(m, key, now, memberAt)
	if err != nil {
		return Grant{}, err
	}
	grant := Grant{Authority: c.authority.Raw, Certificate: certificate}
	if m.Trusted {
		grant.AuthoritySeed = c.authorityKey.Seed()
		grant.Secret = c.secret
	}
	return grant, nil
}

// Accept saves a grant for the key that BoxKey made. The certificate is written
// last, so after a crash the box has either all of its credentials or none.
func Accept(dir string, g Grant, notes Notes) (*Credentials, error) {
	err := errors.Join(writePEM(dir, authorityFile, pemCertificate, g.Authority), writeNotes(dir, notes))
	if len(g.AuthoritySeed) == ed25519.SeedSize {
		err = errors.Join(err, writeKey(dir, authorityKeyFile, ed25519.NewKeyFromSeed(g.AuthoritySeed)), writePEM(dir, secretFile, pemSecret, g.Secret))
	}
	if err == nil {
		err = writePEM(dir, certificateFile, pemCertificate, g.Certificate)
	}
	if err != nil {
		return nil, fmt.Errorf("saving credentials: %w", err)
	}
	return Load(dir)
}

// Load reads a box's credentials. It accepts a certificate that has expired.
func Load(dir string) (*Credentials, error) {
	leaf, err := readCertificate(dir, certificateFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w in %s", ErrNotEnrolled, dir)
	}
	c := &Credentials{dir: dir}
	if err == nil {
		err = c.load(leaf)
	}
	if err != nil {
		return nil, fmt.Errorf("reading the credentials in %s: %w", dir, err)
	}
	return c, nil
}

func (c *Credentials) load(leaf *x509.Certificate) (err error) {
	c.authority, err = readCertificate(c.dir, authorityFile)
	if err != nil {
		return err
	}
	c.key, err = readKey(c.dir, keyFile)
	if err != nil {
		return err
	}
	c.self, err = c.Identify(leaf, leaf.NotBefore)
	if err != nil {
		return err
	}
	if c.self.Key != Fingerprint(c.PublicKey()) {
		return fmt.Errorf("%s is not for %s", certificateFile, keyFile)
	}
	c.use(leaf)
	if !c.self.Trusted {
		return nil
	}
	c.authorityKey, err = readKey(c.dir, authorityKeyFile)
	if err != nil {
		return err
	}
	c.secret, err = readPEM(c.dir, secretFile)
	if err == nil && len(c.secret) != SecretBytes {
		return fmt.Errorf("%s is damaged", secretFile)
	}
	return err
}

func (c *Credentials) use(leaf *x509.Certificate) {
	c.certificate.Store(&tls.Certificate{Certificate: [][]byte{leaf.Raw}, PrivateKey: c.key, Leaf: leaf})
}

// Self is what this box's certificate says: its name, site, role and key.
func (c *Credentials) Self() roster.Member { return c.self }

// PublicKey is this box's own.
func (c *Credentials) PublicKey() ed25519.PublicKey { return c.key.Public().(ed25519.PublicKey) }

// Certificate is what this box presents to others.
func (c *Credentials) Certificate() *tls.Certificate { return c.certificate.Load() }

// Authority is the authority's certificate, in DER.
func (c *Credentials) Authority() []byte { return c.authority.Raw }

// NetworkID tells this network from any other. It is public.
func (c *Credentials) NetworkID() string {
	sum := sha256.Sum256(c.authority.Raw)
	return hex.EncodeToString(sum[:8])
}

// Secret is what publishers' credentials derive from. It is nil on an ordinary box.
func (c *Credentials) Secret() []byte { return c.secret }

// Sign vouches, in the name of the trusted boxes, for a message such as the head of the ledger.
func (c *Credentials) Sign(message []byte) ([]byte, error) {
	if c.authorityKey == nil {
		return nil, errNotTrusted
	}
	return c.authorityKey.Sign(nil, message, &ed25519.Options{Context: signingContext})
}

// Verify reports whether one of this network's trusted boxes signed message.
func (c *Credentials) Verify(message, signature []byte) bool {
	key, ok := c.authority.PublicKey.(ed25519.PublicKey)
	return ok && ed25519.VerifyWithOptions(key, message, signature, &ed25519.Options{Context: signingContext}) == nil
}

// SignAsBox signs a message with this box's own key. The result carries the public key, which the roster knows only by its fingerprint.
func (c *Credentials) SignAsBox(message []byte) []byte {
	signature, _ := c.key.Sign(nil, message, &ed25519.Options{Context: boxSigningContext}) // it fails only for other options
	return append(c.PublicKey(), signature...)
}

// VerifyBox reports whether a member of the roster made a signature with SignAsBox.
func (c *Credentials) VerifyBox(box roster.Member, message, signature []byte) bool {
	if len(signature) != ed25519.PublicKeySize+ed25519.SignatureSize {
		return false
	}
	key := ed25519.PublicKey(signature[:ed25519.PublicKeySize])
	options := &ed25519.Options{Context: boxSigningContext}
	return Fingerprint(key) == box.Key && ed25519.VerifyWithOptions(key, message, signature[ed25519.PublicKeySize:], options) == nil
}

// Expires is when the certificate runs out.
func (c *Credentials) Expires() time.Time { return c.Certificate().Leaf.NotAfter }

// RenewalDue reports whether a third of the certificate's life has passed.
func (c *Credentials) RenewalDue(now time.Time) bool { return c.Expires().Sub(now) < Lifetime*2/3 }

// Renew saves a later certificate for the same box and key, and presents it from now on.
func (c *Credentials) Renew(certificate []byte, now time.Time) error {
	leaf, err := x509.ParseCertificate(certificate)
	if err != nil {
		return err
	}
	m, err := c.Identify(leaf, now)
	if err != nil {
		return err
	}
	if m != c.self || !leaf.NotAfter.After(c.Expires()) {
		return errors.New("the new certificate does not extend this box's own")
	}
	if err := writePEM(c.dir, certificateFile, pemCertificate, certificate); err != nil {
		return err
	}
	c.use(leaf)
	return nil
}
