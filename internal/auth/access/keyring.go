package access

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/object"
)

const settingPrefix = object.TokenPrefix

// Settings is the part of the ledger that holds the grants.
type Settings interface {
	Clock
	Set(ctx context.Context, key string, value []byte) error
	// SetIf refuses with ConditionFailed unless another setting still has a value, or is still absent if that is nil.
	SetIf(ctx context.Context, key string, value []byte, other string, otherValue []byte) error
	Setting(key string) ([]byte, bool)
	Settings(prefix string) map[string][]byte
	// IsRevokedAhead reports whether a token has been revoked by an entry that the box has yet to get. It may wait to be told.
	IsRevokedAhead(ctx context.Context, id string) bool
}

// An entry is a grant as the ledger holds it.
type entry struct {
	Grant Grant             `cbor:"1,keyasint"`
	Hash  [sha256.Size]byte `cbor:"2,keyasint"`
}

// A Keyring is one box's means of checking, making and revoking tokens.
type Keyring struct {
	settings Settings
	secret   []byte // nil on an ordinary box
}

// New makes a Keyring. secret is the one that trusted boxes share, or nil on an ordinary box.
func New(settings Settings, secret []byte) *Keyring { return &Keyring{settings, secret} }

// Authenticate is how a door takes an Authorization header. It is Bearer, and then CheckAhead.
func (k *Keyring) Authenticate(ctx context.Context, authorization string) (Grant, error) {
	grant, err := k.Bearer(authorization)
	if err == nil {
		err = k.CheckAhead(ctx, grant)
	}
	if err != nil {
		return Grant{}, err
	}
	return grant, nil
}

// CheckAhead refuses a grant that has been revoked, even if the box is behind. It may wait to be told.
func (k *Keyring) CheckAhead(ctx context.Context, g Grant) error {
	if k.settings.IsRevokedAhead(ctx, g.ID) {
		return object.Refuse(object.Unauthenticated, "token %s was revoked", g.ID)
	}
	return k.Recheck(g)
}

// Bearer checks the value of an Authorization header, by the box's own catalogue alone.
func (k *Keyring) Bearer(authorization string) (Grant, error) {
	scheme, token, _ := strings.Cut(authorization, " ")
	token = strings.TrimSpace(token)
	if !strings.EqualFold(scheme, "Bearer") || token == "" {
		return Grant{}, object.Refuse(object.Unauthenticated, "this needs a token: send the header Authorization: Bearer TOKEN")
	}
	e, known := k.lookup(IDOf(token))
	hash := sha256.Sum256([]byte(token))
	switch {
	case k.secret == nil && e.Grant.Role != Observer:
		return Grant{}, errOrdinary()
	case !known || subtle.ConstantTimeCompare(hash[:], e.Hash[:]) != 1:
		return Grant{}, object.Refuse(object.Unauthenticated, "the token is not one of this network's")
	}
	if err := k.checkLive(e.Grant); err != nil {
		return Grant{}, err
	}
	return e.Grant, nil
}

// Recheck refuses a grant that has been revoked, or has expired, since it was shown. A client chooses how long
// its request takes, so call this after the last wait and before the request has its effect.
func (k *Keyring) Recheck(g Grant) error {
	e, known := k.lookup(g.ID)
	if !known {
		return object.Refuse(object.Unauthenticated, "token %s was revoked", g.ID)
	}
	return k.checkLive(e.Grant)
}

// MightPublish reports whether a key, if its signature is genuine, may publish to a bucket. It grants nothing, so an ordinary box can ask.
// A key of our own form that the box has not heard of may have been made a moment ago.
func (k *Keyring) MightPublish(id, bucket string) bool {
	e, known := k.lookup(id)
	if !known {
		return id == rootID || idForm.MatchString(id)
	}
	return !e.Grant.Revoked && e.Grant.MayPublish(bucket) == nil
}

// IsUnheardOf reports whether an ID may be that of a token which was made since this box last had news.
func (k *Keyring) IsUnheardOf(id string) bool {
	if !idForm.MatchString(id) {
		return false
	}
	_, known := k.lookup(id)
	return !known
}

// IDIn is the ID of the token in an Authorization header.
func IDIn(authorization string) string {
	_, token, _ := strings.Cut(authorization, " ")
	return IDOf(strings.TrimSpace(token))
}

// Revoked reports whether this box has heard that a token was revoked. It may not have heard of the token at all.
func (k *Keyring) Revoked(id string) bool { return k.stored(id).WithMakers(k.stored).Revoked }

// HasEnded reports whether this box is sure that a token was revoked, or has expired.
func (k *Keyring) HasEnded(id string) bool {
	err := k.checkLive(k.stored(id).WithMakers(k.stored))
	return err != nil && object.AsRefusal(err).Reason == object.Unauthenticated
}

// IsRevocation reports whether a token's setting, which may be nil, says that it was revoked.
func IsRevocation(setting []byte) bool { return GrantIn(setting).Revoked }

// SecretKey finds the S3 secret for an access key. The grant holds only once a signature has been checked against it.
func (k *Keyring) SecretKey(accessKey string) (string, Grant, error) {
	if k.secret == nil {
		return "", Grant{}, errOrdinary()
	}
	e, known := k.lookup(accessKey)
	if !known || e.Grant.Revoked {
		return "", Grant{}, object.Refuse(object.Unauthenticated, "the access key is not one of this network's, or was revoked")
	}
	if err := k.checkLive(e.Grant); err != nil {
		return "", Grant{}, err
	}
	return derive(k.secret, accessKey).SecretKey, e.Grant, nil
}

// Create makes a token that allows g, and chooses its ID.
func (k *Keyring) Create(ctx context.Context, g Grant) (Keys, error) {
	if k.secret == nil {
		return Keys{}, errOrdinary()
	}
	if err := cmp.Or(g.check(), k.checkMakers(g)); err != nil {
		return Keys{}, err
	}
	g.ID = "TW" + rand.Text()[:idRandomChars]
	g.Revoked = false
	keys := derive(k.secret, g.ID)
	keys.Expires = g.Expires().UTC()
	if err := k.save(ctx, entry{g, sha256.Sum256([]byte(keys.Token))}); err != nil {
		return Keys{}, err
	}
	return keys, nil
}

// Revoke ends a token, its S3 keys and the tokens that it made, at each box as it hears of it. See Spare.
func (k *Keyring) Revoke(ctx context.Context, id string) error {
	e, known := k.lookup(id)
	if !known || e.Hash == [sha256.Size]byte{} {
		return k.revokeUnknown(ctx, id)
	}
	e.Grant.EndsMade = e.Grant.EndsMade || !k.stored(id).Revoked // a repeat must not end those that were left to carry on
	e.Grant.Revoked = true
	if !e.Grant.isLastingAdmin() {
		return k.save(ctx, e)
	}
	value, err := cbor.Marshal(e)
	if err != nil {
		return err
	}
	// Another admin must outlast this one, and may be being revoked at another box. So the ledger tests that it is unchanged.
	for _, other := range k.lastingAdmins(id) {
		otherValue, _ := k.settings.Setting(settingPrefix + other.ID) // before Recheck, which then speaks for it
		if k.Recheck(other) != nil {
			continue
		}
		err := k.settings.SetIf(ctx, settingPrefix+id, value, settingPrefix+other.ID, otherValue)
		if err == nil || object.AsRefusal(err).Reason != object.ConditionFailed {
			return err
		}
	}
	return errLastAdmin(id)
}

// revokeUnknown ends the links of a token whose making a recovery or a restore gave up: they are good until its ID is known to be revoked.
// It still refuses, since the ID may as well be a slip, and the token that was meant be live.
func (k *Keyring) revokeUnknown(ctx context.Context, id string) error {
	if !idForm.MatchString(id) {
		return object.Refuse(object.NotFound, "there is no token %s; see: tidewater token ls", id)
	}
	value, err := cbor.Marshal(entry{Grant: Grant{ID: id, Label: "unknown when it was revoked", Role: Signer, Revoked: true}})
	if err != nil {
		return err
	}
	if !k.Revoked(id) {
		err = k.settings.SetIf(ctx, settingPrefix+id, value, settingPrefix+id, nil)
	}
	switch {
	case err == nil:
		return object.Refuse(object.NotFound, "there is no token %s. In case a recovery gave it up, any link that it signed has been ended; if you meant another, see: tidewater token ls", id)
	case object.AsRefusal(err).Reason == object.ConditionFailed:
		return object.Refuse(object.NotNow, "this box has yet to hear of token %s; try again", id)
	}
	return err
}

// Grants lists every token, revoked ones included.
func (k *Keyring) Grants() []Grant {
	ids := []string{rootID}
	for key := range k.settings.Settings(settingPrefix) {
		if id := strings.TrimPrefix(key, settingPrefix); id != rootID {
			ids = append(ids, id)
		}
	}
	var grants []Grant
	for _, id := range ids {
		if e, known := k.lookup(id); known {
			grants = append(grants, e.Grant)
		}
	}
	slices.SortFunc(grants, func(a, b Grant) int { return cmp.Compare(a.ID, b.ID) })
	return grants
}

func (k *Keyring) lookup(id string) (entry, bool) {
	if value, ok := k.settings.Setting(settingPrefix + id); ok {
		var e entry
		err := cbor.Unmarshal(value, &e)
		e.Grant = e.Grant.WithMakers(k.stored)
		return e, err == nil
	}
	if id == rootID && k.secret != nil {
		grant := Grant{ID: rootID, Label: "made by tidewater init", Role: Admin}
		return entry{grant, sha256.Sum256([]byte(Root(k.secret).Token))}, true
	}
	return entry{}, false
}

func (k *Keyring) save(ctx context.Context, e entry) error {
	value, err := cbor.Marshal(e)
	if err != nil {
		return err
	}
	return k.settings.Set(ctx, settingPrefix+e.Grant.ID, value)
}

func errOrdinary() error {
	return object.Refuse(object.Forbidden, "this is an ordinary box, which takes only observers' tokens; publish and administer through a trusted box")
}
