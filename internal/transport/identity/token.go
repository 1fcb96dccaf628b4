package identity

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A join token is tokenPrefix and then, in base64: the hash of the authority's certificate,
// the invitation, and an HMAC of both under a key that derives from the network's secret.
const (
	tokenPrefix  = "twjoin1_"
	tokenPurpose = "tidewater join token 1"
	macBytes     = 16
	// madeTolerance is how far ahead of the network's the clock may be that makes an invitation.
	madeTolerance = 5 * time.Minute
)

// An Invitation is what a join token lets its bearer do. The ledger counts its uses, and can end it before it expires.
type Invitation struct {
	// Trusted makes the box trusted, and so hands it the authority's key.
	Trusted bool      `cbor:"1,keyasint,omitempty"`
	Expires time.Time `cbor:"2,keyasint"`
	// Site and Box, if set, are the only site and name that may be taken.
	Site roster.Site `cbor:"3,keyasint,omitempty"`
	Box  roster.Box  `cbor:"4,keyasint,omitempty"`
	// Made is set by Invite. It shows up a clock that would make the invitation last longer than was meant, at either end.
	Made time.Time `cbor:"5,keyasint"`
	// Boxes and DiskBytes are those of a roster.Admission.
	Boxes     int   `cbor:"6,keyasint,omitempty"`
	DiskBytes int64 `cbor:"7,keyasint,omitempty"`
	// Nonce is set by Invite, so that two tokens that are made in one second are counted and ended apart. An earlier build left it zero.
	Nonce uint64 `cbor:"8,keyasint,omitempty"`
}

// Allows refuses a box that the invitation is not for.
func (i Invitation) Allows(box roster.Box, site roster.Site, now time.Time) error {
	switch {
	case now.After(i.Expires):
		return fmt.Errorf("the join token expired at %s, and the voters' clocks say %s; make another with `tidewater invite`", stamp(i.Expires), stamp(now))
	case i.Made.After(now.Add(madeTolerance)):
		return fmt.Errorf("the join token was made at %s, but the voters' clocks say %s; mend whichever clock is wrong", stamp(i.Made), stamp(now))
	case i.Site != "" && i.Site != site:
		return fmt.Errorf("the join token is for the site %q, not %q", i.Site, site)
	case i.Box != "" && i.Box != box:
		return fmt.Errorf("the join token is for the box %q, not %q", i.Box, box)
	}
	return nil
}

func stamp(t time.Time) string { return t.UTC().Format(time.RFC3339) }

// Invite makes a join token. Only a trusted box can.
func (c *Credentials) Invite(i Invitation) (string, error) {
	if c.secret == nil {
		return "", errNotTrusted
	}
	if i.Expires.IsZero() {
		return "", errors.New("an invitation must expire")
	}
	i.Made = time.Now()
	i.Nonce = rand.Uint64() | 1
	return c.sign(i)
}

func (c *Credentials) sign(i Invitation) (string, error) {
	invitation, err := cbor.Marshal(i)
	if err != nil {
		return "", err
	}
	pin := sha256.Sum256(c.authority.Raw)
	signed := append(pin[:], invitation...)
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(append(signed, c.mac(signed)...)), nil
}

func (c *Credentials) mac(signed []byte) []byte {
	derive := hmac.New(sha256.New, c.secret)
	derive.Write([]byte(tokenPurpose))
	mac := hmac.New(sha256.New, derive.Sum(nil))
	mac.Write(signed)
	return mac.Sum(nil)[:macBytes]
}

// A Token is a parsed join token. Only Redeem can tell whether it is genuine.
type Token struct {
	Invitation
	signed, mac []byte
}

// ParseToken reads a join token.
func ParseToken(text string) (Token, error) {
	malformed := fmt.Errorf("that is not a whole join token: one begins %q, and comes from `tidewater invite`", tokenPrefix)
	encoded, ok := strings.CutPrefix(strings.TrimSpace(text), tokenPrefix)
	raw, err := base64.RawURLEncoding.DecodeString(encoded)
	if !ok || err != nil || len(raw) < sha256.Size+macBytes {
		return Token{}, malformed
	}
	t := Token{signed: raw[:len(raw)-macBytes], mac: raw[len(raw)-macBytes:]}
	t.Invitation, err = wire.Decode[Invitation](t.signed[sha256.Size:])
	if err != nil {
		return Token{}, malformed
	}
	return t, nil
}

// ID names the token in the ledger. It is a hash of what is signed, and so is the same however the token is spelt.
func (t Token) ID() string {
	const idBytes = 16
	sum := sha256.Sum256(t.signed)
	return hex.EncodeToString(sum[:idBytes])
}

// Admission is the terms on which the token lets a box join.
func (t Token) Admission() roster.Admission {
	return roster.Admission{Token: t.ID(), Boxes: t.Boxes, DiskBytes: t.DiskBytes, MadeUnix: t.Made.Unix(), AnyName: t.Box == ""}
}

// Identify checks that a chain, a box's certificate and then its authority's, is of the network
// that made the token. It is how a box that has no credentials yet knows whom it is talking to.
// The certificate must have been good when the token was made: a new box's own clock is the least likely to be right.
func (t Token) Identify(chain []*x509.Certificate) (roster.Member, error) {
	if len(chain) != 2 || sha256.Sum256(chain[1].Raw) != [sha256.Size]byte(t.signed) {
		return roster.Member{}, errors.New("the join token is for another network")
	}
	return identify(chain[1], chain[0], t.Made)
}

// Redeem returns the invitation in a token that this network made. Only a trusted box can.
func (c *Credentials) Redeem(text string) (Invitation, error) {
	if c.secret == nil {
		return Invitation{}, errNotTrusted
	}
	t, err := ParseToken(text)
	if err != nil {
		return Invitation{}, err
	}
	if !hmac.Equal(t.mac, c.mac(t.signed)) {
		return Invitation{}, errors.New("this network did not make that join token")
	}
	if t.Nonce == 0 { // the ledger doesn't know which boxes it admitted, so revoking one of them could not end it
		return Invitation{}, errors.New("that join token is from before the upgrade; make another with `tidewater invite`")
	}
	return t.Invitation, nil
}
