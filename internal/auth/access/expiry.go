package access

import (
	"cmp"
	"context"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/object"
)

// A token's expiry is tested in two places. A door tests it by the box's Clock, which stops reads, and spares
// a write its upload. The ledger tests it by the leader's date, at the position of each entry that rests on the token.

// A Clock is the ledger's agreed time.
type Clock interface {
	// Now is the best guess, and Latest the latest that it may be.
	Now() time.Time
	Latest() time.Time
	// Date is a lower bound, which is current once the box has had it from the voters since its machine booted.
	Date() (date time.Time, current bool)
}

// ErrUndated refuses a request whose right ends at a date, at a box that can't tell whether that has come.
var ErrUndated = object.Refuse(object.NotNow, "this box is unsure of the date, and the request may be out of date; try again, or try another box")

// Expires is when the grant ends, and zero if it never does.
func (g Grant) Expires() time.Time {
	if g.ExpiresUnixMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(g.ExpiresUnixMs)
}

// HasEnded reports whether the grant was revoked, or had expired by a date.
func (g Grant) HasEnded(unixMs int64) bool {
	return g.Revoked || g.ExpiresUnixMs != 0 && g.ExpiresUnixMs <= unixMs
}

// GrantIn reads a token's setting. It is zero for nil, as for the first admin token until that is revoked.
func GrantIn(setting []byte) Grant {
	var e entry
	if setting == nil || cbor.Unmarshal(setting, &e) != nil {
		return Grant{}
	}
	return e.Grant
}

// checkLive refuses a grant that has been revoked, or that has or may have expired.
func (k *Keyring) checkLive(g Grant) error {
	if g.Revoked {
		return object.Refuse(object.Unauthenticated, "token %s was revoked", g.ID)
	}
	if g.ExpiresUnixMs == 0 {
		return nil
	}
	expires := g.Expires()
	date, isCurrent := k.settings.Date()
	switch {
	case !date.Before(expires) || isCurrent && !k.settings.Now().Before(expires):
		return object.Refuse(object.Unauthenticated, "token %s expired at %s", g.ID, expires.UTC().Format(time.RFC3339))
	case !k.settings.Latest().Before(expires):
		return ErrUndated
	}
	return nil
}

// Within gives a grant that does not outlast another, such as its maker's. Otherwise an admin's expiry or revocation would end nothing.
func (g Grant) Within(maker Grant) Grant {
	g.Maker = cmp.Or(maker.ID, g.Maker)
	if maker.ExpiresUnixMs != 0 && (g.ExpiresUnixMs == 0 || g.ExpiresUnixMs > maker.ExpiresUnixMs) {
		g.ExpiresUnixMs = maker.ExpiresUnixMs
	}
	return g
}

// CreateFor is Create for a token that expires, after a lifetime or when g does if that is sooner.
// The ledger must be in format 6, since earlier builds would take it for ever.
func (k *Keyring) CreateFor(ctx context.Context, g Grant, lifetime time.Duration) (Keys, error) {
	if lifetime < time.Second {
		return Keys{}, object.Refuse(object.Malformed, "a token must last for a second at least")
	}
	if _, isCurrent := k.settings.Date(); !isCurrent {
		return Keys{}, ErrUndated
	}
	return k.Create(ctx, g.Within(Grant{ExpiresUnixMs: k.settings.Now().Add(lifetime).UnixMilli()}))
}
