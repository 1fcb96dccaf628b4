package access

import (
	"context"
	"iter"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/object"
)

// A token is revoked if its maker is. That is worked out whenever a grant is read, so one entry
// ends a token and all that came from it, and nobody can make tokens faster than they are ended.

// maxMakers bounds the line of tokens behind a token, which each of its requests reads.
const maxMakers = 16

// makers yields the grants of a token's maker, of that one's maker, and so on, as far as they can end it.
// grantOf reads a token's setting.
func (g Grant) makers(grantOf func(id string) Grant) iter.Seq[Grant] {
	return func(yield func(Grant) bool) {
		for id, left := g.Maker, maxMakers; id != "" && left > 0; left-- {
			maker := grantOf(id)
			maker.ID = id // the first admin token has no setting until it is revoked
			if maker.Revoked && !maker.EndsMade || !yield(maker) {
				return
			}
			id = maker.Maker
		}
	}
}

// WithMakers is the grant as it counts: revoked if any token behind it is. grantOf reads a token's setting.
func (g Grant) WithMakers(grantOf func(id string) Grant) Grant {
	for maker := range g.makers(grantOf) {
		g.Revoked = g.Revoked || maker.Revoked
	}
	return g
}

// stored is a token's grant as its own setting has it.
func (k *Keyring) stored(id string) Grant {
	value, _ := k.settings.Setting(settingPrefix + id)
	return GrantIn(value)
}

func (k *Keyring) makersOf(g Grant) []Grant { return slices.Collect(g.makers(k.stored)) }

// WithMaker gives a live token's setting a maker, if it names none. It returns any other as it is.
func WithMaker(setting []byte, maker string) []byte {
	var e entry
	if cbor.Unmarshal(setting, &e) != nil || e.Grant.Revoked || e.Grant.Maker != "" {
		return setting
	}
	e.Grant.Maker = maker
	named, _ := cbor.Marshal(e) // strings and numbers can't fail
	return named
}

// SpellOutRevocations revokes, each by its own setting, the tokens that have ended with their makers. Release 0.4.0 reads no other.
func (k *Keyring) SpellOutRevocations(ctx context.Context) error {
	for _, g := range k.Grants() {
		if g.Revoked && !k.stored(g.ID).Revoked {
			e, _ := k.lookup(g.ID)
			e.Grant.EndsMade = true
			if err := k.save(ctx, e); err != nil {
				return err
			}
		}
	}
	return nil
}

func (k *Keyring) checkMakers(g Grant) error {
	if len(k.makersOf(g)) < maxMakers {
		return nil
	}
	return object.Refuse(object.Forbidden, "token %s ends a line of %d tokens that each made the next; use an earlier one", g.Maker, maxMakers-1)
}

// Spare comes before a revocation, and lets the token that orders it outlast it. So an admin token can
// be replaced by one that it made, which takes its place.
func (k *Keyring) Spare(ctx context.Context, ordersID, endingID string) error {
	successor, _ := k.lookup(ordersID)
	target, _ := k.lookup(endingID)
	ending := target.Grant
	isEnding := func(g Grant) bool { return g.ID == endingID }
	if !slices.ContainsFunc(k.makersOf(successor.Grant), isEnding) {
		return nil
	}
	if err := k.checkLive(successor.Grant); err != nil {
		return err
	}
	if ending.isLastingAdmin() && !successor.Grant.isLastingAdmin() && len(k.lastingAdmins(ending.ID)) == 0 {
		return errLastAdmin(ending.ID)
	}
	successor.Grant.Maker = ending.Maker
	successor.Grant.Succeeds = endingID
	return k.save(ctx, successor)
}

// CheckSuccessors follows a revocation. It fails if another's token has taken the ended one's place, as a
// thief's could by revoking that first. It ends none, since the order may only be a repeat after a rotation.
func (k *Keyring) CheckSuccessors(ordersID, endedID string) error {
	own := append(k.makersOf(k.stored(ordersID)), Grant{ID: ordersID})
	grants := k.Grants()
	isEnded := map[string]bool{endedID: true}
	for found := true; found; {
		found = false
		for _, g := range grants {
			isSuccessor := isEnded[g.Succeeds] || isEnded[g.Maker]
			if !isSuccessor || isEnded[g.ID] || slices.ContainsFunc(own, func(o Grant) bool { return o.ID == g.ID }) {
				continue
			}
			if !g.Revoked && isEnded[g.Succeeds] && !k.HasEnded(g.ID) {
				return object.Refuse(object.Conflict, "token %s is revoked, but token %s, which came from it, ordered that and lives on; "+
					"unless that one is yours, run: tidewater token revoke %s", endedID, g.ID, g.ID)
			}
			isEnded[g.ID] = true
			found = true
		}
	}
	return nil
}

func (g Grant) isLastingAdmin() bool { return g.Role == Admin && g.ExpiresUnixMs == 0 }

// lastingAdmins lists the admin tokens, but for one, that only their own revocation can end.
func (k *Keyring) lastingAdmins(except string) []Grant {
	return slices.DeleteFunc(k.Grants(), func(g Grant) bool {
		return !g.isLastingAdmin() || g.Revoked || len(k.makersOf(g)) > 0 || g.ID == except
	})
}

func errLastAdmin(id string) error {
	return object.Refuse(object.Forbidden, "%s is the last admin token that never expires, but for those that would end with it; "+
		"make another with: tidewater token create --role admin, and then give this order with that one", id)
}
