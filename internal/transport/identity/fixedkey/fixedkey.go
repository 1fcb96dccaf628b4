// Package fixedkey checks many Ed25519ctx signatures (RFC 8032) by one public key.
//
// It accepts exactly the signatures that crypto/ed25519 does, by the same equation. That package
// doubles a point 253 times for each. This one keeps the multiples of the key and of the base point,
// and only adds, which takes under half of the time. It handles no secret, so its time may vary.
package fixedkey

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"errors"
	"fmt"
	"math"
	"sync"

	"filippo.io/edwards25519"
)

// domain begins what is hashed for a signature that has a context. Its last byte says that the message is not prehashed.
const domain = "SigEd25519 no Ed25519 collisions\x00"

// pointBytes is the length of a signature's first half, which is a point. The second is a scalar.
const pointBytes = 32

var baseMultiples = sync.OnceValue(func() *multiples { return multiplesOf(edwards25519.NewGeneratorPoint()) })

// A Verifier is for one key and one context. It is safe for concurrent use.
type Verifier struct {
	key ed25519.PublicKey
	// prefix is the domain and the context.
	prefix []byte
	// negatedKey is worked out when it is first needed, which takes half a millisecond.
	negatedKey func() *multiples
}

// New makes a Verifier. The context must have from 1 to 255 bytes.
func New(key ed25519.PublicKey, context string) (*Verifier, error) {
	if len(context) == 0 || len(context) > math.MaxUint8 {
		return nil, errors.New("a signature's context must have from 1 to 255 bytes")
	}
	point, err := new(edwards25519.Point).SetBytes(key)
	if err != nil {
		return nil, fmt.Errorf("read a public key: %w", err)
	}
	return &Verifier{
		key:        bytes.Clone(key),
		prefix:     append(append([]byte(domain), byte(len(context))), context...),
		negatedKey: sync.OnceValue(func() *multiples { return multiplesOf(point.Negate(point)) }),
	}, nil
}

// Verify reports whether the key signed a message.
func (v *Verifier) Verify(message, signature []byte) bool {
	if len(signature) != ed25519.SignatureSize {
		return false
	}
	r := signature[:pointBytes]
	s, err := edwards25519.NewScalar().SetCanonicalBytes(signature[pointBytes:])
	if err != nil {
		return false
	}
	hash := sha512.New()
	hash.Write(v.prefix)
	hash.Write(r)
	hash.Write(v.key)
	hash.Write(message)
	k, _ := edwards25519.NewScalar().SetUniformBytes(hash.Sum(nil)) // it fails only for another length

	// The signature is good if [s]B = R + [k]A, for the base point B and the key A.
	sum := edwards25519.NewIdentityPoint()
	baseMultiples().addTo(sum, s)
	v.negatedKey().addTo(sum, k)
	return bytes.Equal(sum.Bytes(), r)
}
