package private

import (
	"slices"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// A Right is what a request's admission rests on, in a form that another box can test again.
type Right struct {
	// Token is the ID of the request's own, or of its link's signer.
	Token string `cbor:"1,keyasint"`
	// ExpiresUnixMs is the link's, or the token's if that has one.
	ExpiresUnixMs int64 `cbor:"2,keyasint,omitempty"`
}

// RightOf is for a query or an Authorization that has been admitted. It is zero if the name is public.
func (g *Gate) RightOf(name object.Name, p api.Proof) Right {
	if !g.IsPrivate(name) {
		return Right{}
	}
	if text, found := inQuery(p.RawQuery); found {
		l, _ := g.linkOf(text)
		return Right{Token: l.signer, ExpiresUnixMs: l.expires.UnixMilli()}
	}
	grant, _ := g.cfg.Keyring.Bearer(p.Authorization)
	return Right{Token: grant.ID, ExpiresUnixMs: grant.ExpiresUnixMs}
}

// CheckToken refuses a right whose token has been revoked or has expired, or none at all if the name has become private.
func (g *Gate) CheckToken(name object.Name, r Right) error {
	isShownPrivate, revoked := g.shown(name)
	switch {
	case r.Token == "" && (isShownPrivate || g.IsPrivate(name)):
		return object.Refuse(object.Unauthenticated, "bucket %s has become private", name.Bucket())
	case r.Token != "" && (slices.Contains(revoked, r.Token) || g.cfg.Keyring.HasEnded(r.Token)):
		return object.Refuse(object.Unauthenticated, "token %s was revoked, or has expired", r.Token)
	}
	return nil
}

// CheckExpiry refuses the right of a link or a token that has expired.
func (g *Gate) CheckExpiry(r Right) error {
	if r.ExpiresUnixMs == 0 {
		return nil
	}
	return g.checkExpiry(time.UnixMilli(r.ExpiresUnixMs))
}
