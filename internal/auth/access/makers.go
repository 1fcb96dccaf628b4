package access

import (
	"context"
	"iter"
	"slices"

	"harborline.example/tidewater/internal/object"
)

// A token is revoked if its maker is. That is worked out whenever a grant is read, so one entry
// ends a token and all that came from it, and nobody can make tokens faster than they are ended.

// maxMakers bounds the line of tokens behind a token, which each of its requests reads.
const maxMakers = 16

// makers yields the grants of a token's maker, of that one's maker, and so on. grantOf reads a token's setting.
func (g Grant) makers(grantOf func(id string) Grant) iter.Seq[Grant] {
	return func(yield func(Grant) bool) {
		for id, left := g.Maker, maxMakers; id != "" && left > 0; left-- {
			maker := grantOf(id)
			maker.ID = id // the first admin token has no setting until it is revoked
			if !yield(maker) {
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

func (k *Keyring) checkMakers(g Grant) error {
	if len(slices.Collect(g.makers(k.stored))) < maxMakers {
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
	if !slices.ContainsFunc(slices.Collect(successor.Grant.makers(k.stored)), isEnding) {
		return nil
	}
	if err := k.checkLive(successor.Grant); err != nil {
		return err
	}
	if ending.isLastingAdmin() && !successor.Grant.isLastingAdmin() && len(k.lastingAdmins(ending.ID)) == 0 {
		return errLastAdmin(ending.ID)
	}
	successor.Grant.Maker = ending.Maker
	return k.save(ctx, successor)
}

func (g Grant) isLastingAdmin() bool { return g.Role == Admin && g.ExpiresUnixMs == 0 }

// lastingAdmins lists the admin tokens, but for one, that only their own revocation can end.
func (k *Keyring) lastingAdmins(except string) []Grant {
	return slices.DeleteFunc(k.Grants(), func(g Grant) bool {
		return !g.isLastingAdmin() || g.Revoked || g.Maker != "" || g.ID == except
	})
}

func errLastAdmin(id string) error {
	return object.Refuse(object.Forbidden, "%s is the last admin token that never expires, but for those that would end with it; "+
		"make another with: tidewater token create --role admin, and then give this order with that one", id)
}
