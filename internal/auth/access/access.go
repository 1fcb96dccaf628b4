// Package access decides who may publish and administer.
//
// The ledger, which every box can read, holds only a hash of each token. S3 signs
// with a shared secret, which no hash can check, so those secrets are derived from
// one that only trusted boxes have. A stolen ordinary box therefore yields neither.
package access

import (
	"slices"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A Role is a kind of token.
type Role string

const (
	// Observer reads the admin port. It is the only role that an ordinary box accepts,
	// so nobody has a reason to show such a box a token that can publish.
	Observer Role = "observer"
	// Signer makes signed links into its buckets, and does nothing else. It is for a shop's server.
	Signer Role = "signer"
	// Publisher publishes to, deletes from, lists and signs links into its buckets.
	Publisher Role = "publisher"
	// Admin does everything.
	Admin Role = "admin"
)

// A Grant is what one token allows.
type Grant struct {
	// ID is the public part of the token, and its S3 access key.
	ID    string `cbor:"1,keyasint" json:"id"`
	Label string `cbor:"2,keyasint,omitempty" json:"label,omitempty"`
	Role  Role   `cbor:"3,keyasint" json:"role"`
	// Buckets limits a Publisher or a Signer. Empty means every bucket.
	Buckets []string `cbor:"4,keyasint,omitempty" json:"buckets,omitempty"`
	// Box lets an Observer also drain and check that one box.
	Box     roster.Box `cbor:"5,keyasint,omitempty" json:"box,omitempty"`
	Revoked bool       `cbor:"6,keyasint,omitempty" json:"revoked,omitempty"`
	// ExpiresUnixMs is zero for a token that lasts until it is revoked.
	ExpiresUnixMs int64 `cbor:"7,keyasint,omitempty" json:"expires_unix_ms,omitempty"`
	// Maker is the ID of the token whose revocation ends this one too, if there is any.
	Maker string `cbor:"8,keyasint,omitempty" json:"maker,omitempty"`
	// EndsMade is set by a revocation that also ends the tokens which this one made. Release 0.4.0's
	// doesn't: it spares no successor, and counts those tokens among the admins that are left.
	EndsMade bool `cbor:"9,keyasint,omitempty" json:"-"`
	// Succeeds is the ID of the token behind this one whose revocation it ordered, and so outlasted.
	Succeeds string `cbor:"10,keyasint,omitempty" json:"-"`
}

// The limits keep a grant small, since every box stores it.
const (
	maxLabelBytes = 200
	maxBuckets    = 64
)

// MayPublish refuses unless the grant covers the bucket.
func (g Grant) MayPublish(bucket string) error {
	if g.Role == Admin || g.Role == Publisher && g.covers(bucket) {
		return nil
	}
	if g.Role == Signer {
		return object.Refuse(object.Forbidden, "token %s only signs links", g.ID)
	}
	return object.Refuse(object.Forbidden, "token %s does not cover bucket %q; make one with: tidewater token create --bucket %s", g.ID, bucket, bucket)
}

// MaySign refuses unless the grant may make links into the bucket.
func (g Grant) MaySign(bucket string) error {
	if g.MayPublish(bucket) == nil || g.Role == Signer && g.covers(bucket) {
		return nil
	}
	return object.Refuse(object.Forbidden, "token %s signs no links for bucket %q; make one with: tidewater token create --role signer --bucket %s", g.ID, bucket, bucket)
}

func (g Grant) covers(bucket string) bool {
	return len(g.Buckets) == 0 || slices.Contains(g.Buckets, bucket)
}

// MayObserve refuses unless the grant may read the admin port.
func (g Grant) MayObserve() error {
	if g.Role == Admin || g.Role == Observer {
		return nil
	}
	does := "publishes"
	if g.Role == Signer {
		does = "signs links"
	}
	return object.Refuse(object.Forbidden, "token %s only %s; make one with: tidewater token create --role observer", g.ID, does)
}

// MayMaintain refuses unless the grant may drain and check the box.
func (g Grant) MayMaintain(box roster.Box) error {
	if g.Role == Admin || g.Role == Observer && g.Box == box {
		return nil
	}
	return object.Refuse(object.Forbidden, "token %s may not maintain this box; make one with: tidewater token create --role observer --maintains %s", g.ID, box)
}

// MayAdminister refuses unless the grant may change the whole network's settings.
func (g Grant) MayAdminister() error {
	if g.Role == Admin {
		return nil
	}
	return object.Refuse(object.Forbidden, "this needs an admin token, and %s has the role %s", g.ID, g.Role)
}

func (g Grant) check() error {
	switch {
	case g.Role != Observer && g.Role != Signer && g.Role != Publisher && g.Role != Admin:
		return object.Refuse(object.Malformed, "a role is observer, signer, publisher or admin, not %q", g.Role)
	case g.Buckets != nil && len(g.Buckets) == 0:
		return object.Refuse(object.Malformed, "the list of buckets is empty; leave it out for a token that covers every bucket")
	case len(g.Buckets) > 0 && g.Role != Publisher && g.Role != Signer:
		return object.Refuse(object.Malformed, "only a publisher's or a signer's token can be limited to buckets")
	case g.Box != "" && g.Role != Observer:
		return object.Refuse(object.Malformed, "only an observer's token can be tied to a box")
	case len(g.Label) > maxLabelBytes || len(g.Box) > maxLabelBytes || len(g.Buckets) > maxBuckets:
		return object.Refuse(object.Malformed, "a token has at most %d buckets and a label of %d bytes", maxBuckets, maxLabelBytes)
	}
	for _, bucket := range g.Buckets {
		if err := object.CheckBucket(bucket); err != nil {
			return err
		}
	}
	return nil
}
