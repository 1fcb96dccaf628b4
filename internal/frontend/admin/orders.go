package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/audit"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/identity"
)

const (
	// lastCopyWait is how long a revocation waits for last copies to be made again.
	lastCopyWait = 15 * time.Second
	lastCopyPoll = 2 * time.Second
)

func (fe *Frontend) tokens(*http.Request) (any, error) { return fe.cfg.Keyring.Grants(), nil }

// A TokenOrder makes a token. That ends after any ValidForMs, and no later than its maker's.
type TokenOrder struct {
	access.Grant
	ValidForMs *int64 `json:"valid_for_ms,omitempty"`
}

func (fe *Frontend) createToken(r *http.Request) (any, error) {
	var order TokenOrder
	if err := decode(r, &order); err != nil {
		return nil, err
	}
	maker, err := fe.cfg.Keyring.Bearer(r.Header.Get("Authorization"))
	if err != nil {
		return nil, err
	}
	grant := order.Within(maker)
	switch {
	case order.ExpiresUnixMs != 0:
		return nil, object.Refuse(object.Malformed, "expiry goes by the ledger's time, so give valid_for_ms, and no date")
	case order.ValidForMs == nil:
		return fe.cfg.Keyring.Create(r.Context(), grant)
	case *order.ValidForMs <= 0 || *order.ValidForMs > math.MaxInt64/int64(time.Millisecond):
		return nil, object.Refuse(object.Malformed, "a token can't last for %d ms; leave valid_for_ms out for one that never expires", *order.ValidForMs)
	case fe.cfg.Ledger.Status().Upgrading:
		return nil, object.Refuse(object.ConditionFailed, "no token can expire until the upgrade is over, since the earlier release would take it for ever; see: tidewater status")
	}
	return fe.cfg.Keyring.CreateFor(r.Context(), grant, time.Duration(*order.ValidForMs)*time.Millisecond)
}

func (fe *Frontend) audit(r *http.Request) (any, error) {
	span, err := sinceIn(r)
	if err != nil {
		return nil, err
	}
	if fe.cfg.Ledger.Status().Upgrading {
		return nil, object.Refuse(object.ConditionFailed, "the audit trail begins when the upgrade is over; see: tidewater status")
	}
	_ = fe.cfg.Ledger.CatchUp(r.Context()) // for an order that another box has just acknowledged; out of touch, the answer is marked
	var sinceUnixMs int64
	if span > 0 {
		sinceUnixMs = fe.cfg.Ledger.Now().Add(-span).UnixMilli()
	}
	return audit.Describe(fe.cfg.Ledger.Orders(sinceUnixMs), fe.cfg.Keyring.Grants()), nil
}

func (fe *Frontend) revokeToken(r *http.Request) (any, error) {
	keyring := fe.cfg.Keyring
	by := access.IDIn(r.Header.Get("Authorization"))
	id := r.PathValue("id")
	err := keyring.Spare(r.Context(), by, id)
	if err == nil {
		err = keyring.Revoke(r.Context(), id)
	}
	if err == nil && fe.cfg.Ledger.Status().Upgrading {
		err = keyring.SpellOutRevocations(caller.Itself(r.Context())) // the token may have revoked itself
	}
	if err != nil {
		return nil, err
	}
	return nil, keyring.CheckSuccessors(by, id)
}

func (fe *Frontend) retentionRules(*http.Request) (any, error) {
	rules := map[string]json.RawMessage{}
	for key, rule := range fe.cfg.Ledger.Settings(ledger.RetentionKey("")) {
		rules[strings.TrimPrefix(key, ledger.RetentionKey(""))] = rule
	}
	return rules, nil
}

// retain sets a bucket's rule. A rule with no limits is no rule: every version is kept.
func (fe *Frontend) retain(r *http.Request) (any, error) {
	bucket := r.PathValue("bucket")
	if err := object.CheckBucket(bucket); err != nil {
		return nil, err
	}
	var rule ledger.Retention
	if err := decode(r, &rule); err != nil {
		return nil, err
	}
	if rule.KeepVersions < 0 || rule.KeepDays < 0 {
		return nil, object.Refuse(object.Malformed, "keep_versions and keep_days can't be negative")
	}
	if rule == (ledger.Retention{}) {
		return nil, fe.cfg.Ledger.Set(r.Context(), ledger.RetentionKey(bucket), nil)
	}
	value, err := json.Marshal(rule)
	if err != nil {
		return nil, err
	}
	return nil, fe.cfg.Ledger.Set(r.Context(), ledger.RetentionKey(bucket), value)
}

func (fe *Frontend) revokeBox(r *http.Request) (any, error) {
	box := roster.Box(r.PathValue("box"))
	force := r.URL.Query().Get("force") == "true"
	if fe.cfg.Ledger.Revoked(box) { // the earlier order may have got 503, and be on too few disks
		return nil, fe.cfg.Ledger.Revoke(r.Context(), box)
	}
	if !fe.isLetIn(box) {
		return nil, fe.revokeUnknown(r.Context(), box, force)
	}
	if box == fe.cfg.Self.Box {
		return nil, object.Refuse(object.Malformed, "a box can't revoke itself; ask another trusted box")
	}
	if force {
		return nil, fe.cfg.Ledger.Revoke(r.Context(), box)
	}
	var deadline time.Time
	err := fe.cfg.Ledger.RevokeIf(r.Context(), box, func() error {
		err := fe.checkLastCopies(r.Context(), box, &deadline)
		_, refusal := fe.admit(access.Grant.MayAdminister, r) // again, since that may have taken minutes
		return cmp.Or(refusal, err)
	})
	if err != nil && !errors.Is(err, ledger.ErrUnsaved) && !fe.isLetIn(box) {
		return nil, fe.cfg.Ledger.Revoke(r.Context(), box) // another order has revoked it meanwhile
	}
	return nil, err
}

// isLetIn reports whether a box is on the roster, or has left it without being revoked.
func (fe *Frontend) isLetIn(box roster.Box) bool {
	_, enrolled := fe.cfg.Ledger.Roster().Lookup(box)
	return enrolled || slices.Contains(fe.cfg.Ledger.Unrevoked(), box)
}

// revokeUnknown shuts out a box whose join the ledger may have lost, and which would enrol itself again. It still refuses,
// since the name may as well be a slip, and the box that was meant be in.
func (fe *Frontend) revokeUnknown(ctx context.Context, box roster.Box, force bool) error {
	if !force || identity.CheckLabel("name", string(box)) != nil || !fe.cfg.Ledger.Recovered() {
		return object.Refuse(object.NotFound, "there is no box %q; see: tidewater status", box)
	}
	if err := fe.cfg.Ledger.Revoke(ctx, box); err != nil {
		return err
	}
	return object.Refuse(object.NotFound, "there is no box %q. In case a recovery gave its join up, that name has been shut out; if you meant another, see: tidewater status", box)
}

func (fe *Frontend) finishUpgrade(r *http.Request) (any, error) {
	return nil, fe.cfg.Ledger.FinishUpgrade(r.Context())
}

func (fe *Frontend) dismissForks(r *http.Request) (any, error) {
	return nil, fe.cfg.Ledger.DismissForks(r.Context())
}

// A JoinToken may come with the order to end it. The ledger has no list of them, so only the token itself shows that its ID is no slip.
type JoinToken struct {
	Token string `json:"token"`
}

func (fe *Frontend) uninvite(r *http.Request) (any, error) {
	id := r.PathValue("id")
	if r.ContentLength != 0 {
		var given JoinToken
		if err := decode(r, &given); err != nil {
			return nil, err
		}
		token, err := identity.ParseToken(given.Token)
		if err != nil || token.ID() != id || fe.cfg.CheckJoinToken(given.Token) != nil {
			return nil, object.Refuse(object.Malformed, "this network takes no such join token, so nothing was revoked; see that it was copied exactly")
		}
	}
	return nil, fe.cfg.Ledger.Uninvite(r.Context(), id)
}

// A DiskAllowance is the largest disk that a box is believed to have.
type DiskAllowance struct {
	Bytes int64 `json:"bytes"`
}

func (fe *Frontend) allowDisk(r *http.Request) (any, error) {
	var allowance DiskAllowance
	if err := decode(r, &allowance); err != nil {
		return nil, err
	}
	return nil, fe.cfg.Ledger.AllowDisk(r.Context(), roster.Box(r.PathValue("box")), allowance.Bytes)
}

// checkLastCopies refuses to part with a box if some version would go with it, since a revocation can't be undone.
// It first gives repair a while, which is all that it takes when boxes are revoked in a row. A box that can't yet say what it has gets as long.
// That while ends at deadline, which the first check sets once it has looked, since a look may take minutes.
func (fe *Frontend) checkLastCopies(ctx context.Context, box roster.Box, deadline *time.Time) error {
	if !deadline.IsZero() && time.Now().After(*deadline) {
		return object.Refuse(object.NotNow, "%s was not revoked, because other boxes kept being revoked first; try again", box)
	}
	last, err := fe.cfg.LastCopies(ctx, box)
	if deadline.IsZero() {
		*deadline = time.Now().Add(lastCopyWait)
	}
	for (err != nil || last > 0) && time.Now().Before(*deadline) && sleep.For(ctx, lastCopyPoll) {
		last, err = fe.cfg.LastCopies(ctx, box)
	}
	if err != nil || last == 0 {
		return err
	}
	const advice = "wait for their repair, or drain it; if it is stolen or gone for good, give them up with --force"
	return object.Refuse(object.ConditionFailed, "%s was not revoked, because it has the last copy of %d versions; %s", box, last, advice)
}

func (fe *Frontend) fsck(r *http.Request) (any, error) {
	grant, err := fe.cfg.Keyring.Bearer(r.Header.Get("Authorization"))
	if err != nil {
		return nil, err
	}
	result, err := fe.cfg.Check(r.Context())
	result.FirstLost = slices.DeleteFunc(result.FirstLost, func(v LostVersion) bool { return fe.cfg.Gate.MaySee(grant, v.Name) != nil })
	result.Box = fe.cfg.Self.Box
	return result, err
}
