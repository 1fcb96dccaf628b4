// Package private decides who may read a private bucket: its publishers, and whoever has a signed link.
//
// Links are signed with the authority's key, which only trusted boxes have, so any box can check one and no ordinary box can make one.
package private

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/object"
)

// rememberedLinks is how many links a box keeps verified: one for each connection that it can hold.
// A signature takes longer to verify than a whole hit to serve.
const rememberedLinks = 12_000

// An Authority makes and checks the trusted boxes' signatures.
type Authority interface {
	Sign(message []byte) ([]byte, error)
	Verify(message, signature []byte) bool
}

// Config is what a Gate is made of.
type Config struct {
	// IsPrivate must be at least as new as any record that the box has shown.
	IsPrivate func(object.Name) bool
	// Position is the ledger's. It moves with anything that could end a proof, but for the passing of time.
	Position func() object.Version
	// Fresh, if set, reports whether the box has lately heard all that was committed.
	Fresh func(context.Context) bool
	// Regained, if set, refuses while the box lacks settings that it once knew.
	Regained func(context.Context) error
	// Ledger, if set, is asked about a token that the box has not heard of.
	Ledger api.Confirmer
	// Shown, if set, is what any excerpts from beyond a position have said of a bucket.
	Shown     func(bucket string, beyond object.Version) object.Shown
	Authority Authority
	Clock     access.Clock
	Keyring   *access.Keyring
	// HTTPS is set if the box is read that way, so that browsers send a link's cookie no other.
	HTTPS bool
}

// A Gate is one box's means of making and checking links. A nil Gate takes every bucket for public.
type Gate struct {
	cfg      Config
	verified *lru.Cache[string, link]
	// revoked lists, in order, the tokens that an excerpt says are revoked.
	revoked []string
	// asOf is that excerpt's position.
	asOf object.Version
}

// New makes a Gate.
func New(cfg Config) *Gate {
	verified, _ := lru.New[string, link](rememberedLinks) // fails only for a size below one
	return &Gate{cfg: cfg, verified: verified}
}

// In is the Gate for a request that is resolved by an excerpt, or g itself if that is nil.
func (g *Gate) In(x *object.Excerpt) *Gate {
	if g == nil || x == nil {
		return g
	}
	in := &Gate{cfg: g.cfg, verified: g.verified, revoked: x.Terms.Revoked, asOf: x.AsOf}
	in.cfg.IsPrivate = x.IsPrivate
	return in
}

// Recheck refuses a grant whose token has been revoked, as far as the box or its excerpt knows.
func (g *Gate) Recheck(grant access.Grant) error {
	if g.isRevoked(grant.ID) {
		return object.Refuse(object.Unauthenticated, "token %s was revoked", grant.ID)
	}
	return g.cfg.Keyring.Recheck(grant)
}

func (g *Gate) isRevoked(id string) bool {
	_, isListed := slices.BinarySearch(g.revoked, id)
	return isListed || g.cfg.Keyring.Revoked(id)
}

// IsPrivate reports whether a name is: by its bucket, or by a writable prefix. "BUCKET/" stands for a whole bucket.
func (g *Gate) IsPrivate(name object.Name) bool { return g != nil && g.cfg.IsPrivate(name) }

// Sign makes the query string of a link, on behalf of a publisher or a signer of its bucket. It ends no later than their token.
func (g *Gate) Sign(by access.Grant, prefix string, lifetime time.Duration) (query string, expires time.Time, err error) {
	prefix, err = checkPrefix(prefix)
	if err != nil {
		return "", expires, err
	}
	if err := by.MaySign(object.Name(prefix).Bucket()); err != nil {
		return "", expires, err
	}
	if lifetime <= 0 {
		return "", expires, object.Refuse(object.Malformed, "a link must last for some time, such as 90s or 2h")
	}
	if _, current := g.cfg.Clock.Date(); !current {
		return "", expires, object.Refuse(object.NotNow, "this box has not heard the date from the voters since its machine booted; try again, or try another box")
	}
	l := link{prefix: prefix, expires: g.cfg.Clock.Now().Add(lifetime), signer: by.ID}
	if by.ExpiresUnixMs != 0 && l.expires.After(by.Expires()) {
		l.expires = by.Expires()
	}
	text, err := l.sign(g.cfg.Authority)
	return Parameter + "=" + text, l.expires, err
}

// Admit refuses unless the name is public, or the proof covers it. It never looks at whether the name exists.
func (g *Gate) Admit(name object.Name, p api.Proof) error {
	if g.IsPrivate(name) {
		// The box may just have caught up, and the token have ended only after the bucket opened.
		if _, err := g.admit(name, p); err != nil && g.IsPrivate(name) {
			return err
		}
	}
	_, err := g.admitAsShown(name, p)
	return err
}

// AwaitToken is api.AwaitToken, for an Authorization header.
func (g *Gate) AwaitToken(ctx context.Context, authorization string) error {
	if g == nil || g.cfg.Ledger == nil {
		return nil
	}
	return api.AwaitToken(ctx, g.cfg.Ledger, g.cfg.Keyring, access.IDIn(authorization))
}

// AdmitOnceHeard is Admit for a refusal that is to be sent. The token may have been made a moment ago.
func (g *Gate) AdmitOnceHeard(ctx context.Context, name object.Name, p api.Proof) error {
	if g.Admit(name, p) == nil {
		return nil
	}
	return cmp.Or(g.AwaitToken(ctx, p.Authorization), g.Admit(name, p))
}

// admitAsShown refuses whoever another request's excerpt, newer than the gate's view, would keep
// out. isPrivate is whether that has made the name private.
func (g *Gate) admitAsShown(name object.Name, p api.Proof) (isPrivate bool, err error) {
	isPrivate, revoked := g.shown(name)
	if !isPrivate && (len(revoked) == 0 || !g.IsPrivate(name)) {
		return false, nil
	}
	newer := &Gate{cfg: g.cfg, verified: g.verified, revoked: revoked}
	if _, err := newer.admit(name, p); err != nil {
		return false, object.ErrTooFarBehind
	}
	return isPrivate, nil
}

// shown is what excerpts that are newer than the gate's view have said of a name, and of tokens.
func (g *Gate) shown(name object.Name) (isPrivate bool, revoked []string) {
	shown := g.Shown(name.Bucket())
	return shown.Settings != nil && shown.Settings.IsPrivate(name), shown.Revoked
}

// Shown is what excerpts that are newer than the gate's view have said of a bucket.
func (g *Gate) Shown(bucket string) object.Shown {
	if g == nil || g.cfg.Shown == nil {
		return object.Shown{}
	}
	return g.cfg.Shown(bucket, max(g.asOf, g.cfg.Position()))
}

// MayAdmit reports whether a proof has anything for which admit could let a read in.
func MayAdmit(p api.Proof) bool {
	_, hasLink := inQuery(p.RawQuery)
	return hasLink || p.Grant != nil || p.Authorization != "" || strings.Contains(p.Cookies, cookiePrefix)
}

// admit also reports whether it was a link that covered the name. What a request says outright counts before its cookies.
func (g *Gate) admit(name object.Name, p api.Proof) (byLink bool, err error) {
	if text, found := inQuery(p.RawQuery); found {
		return true, g.check(name, text)
	}
	if p.Grant != nil {
		return false, cmp.Or(g.Recheck(*p.Grant), p.Grant.MayPublish(name.Bucket()))
	}
	if p.Authorization != "" {
		grant, err := g.cfg.Keyring.Bearer(p.Authorization)
		if err != nil {
			return false, err
		}
		return false, cmp.Or(g.Recheck(grant), grant.MayPublish(name.Bucket()))
	}
	err = object.Refuse(object.Unauthenticated, "this part of bucket %s is private: a read needs a token, or a link from: tidewater sign", name.Bucket())
	for text := range inCookies(p.Cookies, name) {
		err = g.check(name, text)
		if err == nil {
			break
		}
	}
	return true, err
}

func (g *Gate) linkOf(text string) (link, bool) {
	l, ok := g.verified.Get(text)
	if ok {
		return l, true
	}
	l, ok = verify(g.cfg.Authority, text)
	if ok {
		g.verified.Add(strings.Clone(text), l)
	}
	return l, ok
}

func (g *Gate) checkExpiry(expires time.Time) error {
	if g.cfg.Clock.Now().Before(expires) {
		return nil
	}
	if date, current := g.cfg.Clock.Date(); !current && date.Before(expires) {
		return api.ErrUndated
	}
	return object.Refuse(object.Forbidden, "the link expired at %s; ask for a new one", expires.UTC().Format(time.RFC3339))
}

func (g *Gate) check(name object.Name, text string) error {
	l, ok := g.linkOf(text)
	switch {
	case !ok:
		return object.Refuse(object.Forbidden, "the link's signature is not one of this network's; was it copied whole?")
	case !strings.HasPrefix(string(name), l.prefix):
		return object.Refuse(object.Forbidden, "the link is only for names that begin with %s", l.prefix)
	}
	if err := g.checkExpiry(l.expires); err != nil {
		return err
	}
	switch {
	case g.isRevoked(l.signer):
		return object.Refuse(object.Forbidden, "the token that made this link has been revoked; ask for a new link")
	case !g.cfg.Clock.Latest().Before(l.expires):
		return api.ErrUndated
	}
	return nil
}

// CacheControl keeps an answer out of shared caches, and has a browser show its link again before each use.
const CacheControl = "private, no-cache"

// SpeaksToCaches reports whether a header, named in canonical form, could have a shared cache keep a private answer.
func SpeaksToCaches(name string) bool {
	return strings.HasSuffix(name, "Cache-Control") || name == "Surrogate-Control" || name == "X-Accel-Expires"
}

// Uncacheable overrides whatever a service has said to caches.
func Uncacheable(h http.Header) {
	noStore := strings.Contains(h.Get("Cache-Control"), "no-store")
	maps.DeleteFunc(h, func(name string, _ []string) bool { return SpeaksToCaches(name) })
	if noStore {
		h.Set("Cache-Control", "private, no-store")
	} else {
		h.Set("Cache-Control", CacheControl)
	}
}

// MaySee refuses to tell a token's bearer anything about a private bucket's names, unless it could read them.
func (g *Gate) MaySee(by access.Grant, name object.Name) error {
	if isShownPrivate, _ := g.shown(name); !isShownPrivate && !g.IsPrivate(name) {
		return nil
	}
	return by.MayPublish(name.Bucket())
}

// MayReadAll reports whether a bucket has private names, and a proof covers all of them.
func (g *Gate) MayReadAll(bucket string, p api.Proof) bool {
	all := object.Name(bucket + "/")
	if !g.IsPrivate(all) {
		return false
	}
	return g.Admit(all, p) == nil
}

// A ModuleTest tells a service's module, which a link calls and never fetches. The record answers a read that was spelt so.
type ModuleTest func(context.Context, object.Record, api.Spelling) (bool, error)

// Guard is the Reader for every frontend: one that forgets to pass a request's proof on reads nothing private.
func (g *Gate) Guard(next api.Reader, isModule ModuleTest) api.Reader {
	return &guard{Gate: g, next: next, isModule: isModule}
}

type guard struct {
	*Gate
	next     api.Reader
	isModule ModuleTest
}

// reconsider is for a read that has been refused. The bucket may be public by now, or the token new, so a box that has just started
// first waits for news. If it is still out of touch, it tries for an excerpt, and then has the client look past its refusal.
func (g *guard) reconsider(ctx context.Context, q *api.Query) error {
	isFresh := g.cfg.Fresh == nil || g.cfg.Fresh(ctx)
	if g.cfg.Regained != nil {
		if err := g.cfg.Regained(ctx); err != nil {
			return err
		}
	}
	if q.IsResolved && (!isFresh || q.Excerpt != nil) {
		// All of a bucket's names get one answer, so a client that has no right can't learn that one has changed.
		// An excerpt that the door has already will do as well.
		about := *q
		if q.Excerpt == nil || !slices.Contains(q.Excerpt.Topic.Names(), q.Name) {
			about.Name = object.Name(q.Name.Bucket() + "/")
		}
		if err := api.CheckView(ctx, g.next, &about); err != nil {
			return err
		}
	}
	err := g.AdmitOnceHeard(ctx, q.Name, q.Proof)
	if err == nil && q.IsResolved && q.Proof.Authorization != "" { // the door took the bucket's names for hidden
		return &api.Outdated{Excerpt: q.Excerpt}
	}
	if err == nil || isFresh || object.AsRefusal(err).Reason == object.NotNow {
		return err
	}
	refusal := *object.AsRefusal(err)
	refusal.Stale = true
	return &refusal
}

func (g *guard) Open(ctx context.Context, q api.Query) (answer api.Answer, err error) {
	if q.Excerpt != nil {
		g = &guard{Gate: g.In(q.Excerpt), next: g.next, isModule: g.isModule}
	}
	var byLink bool
	var refusal error
	wasAdmitted := false
	admittedAt := object.Version(0)
	if g.cfg.IsPrivate(q.Name) {
		admittedAt = g.cfg.Position()
		byLink, refusal = g.admit(q.Name, q.Proof)
		wasAdmitted = refusal == nil
	}
	if refusal != nil {
		if err := g.reconsider(ctx, &q); err != nil {
			return answer, err
		}
	}
	answer, err = g.next.Open(ctx, q)
	if api.AsOutdated(err) != nil {
		return answer, err
	}
	isShownPrivate, overruled := g.admitAsShown(q.Name, q.Proof)
	// An excerpt's setting is newer than any that this box has passed through meanwhile.
	if !g.cfg.IsPrivate(q.Name) && !answer.Private && !isShownPrivate && overruled == nil {
		return answer, err
	}
	// A box that is behind catches up during a read. With a secret it may hear of the setting, of a revocation, or of the date.
	if !wasAdmitted || g.cfg.Position() != admittedAt {
		byLink, refusal = g.admit(q.Name, q.Proof)
	}
	if overruled != nil {
		refusal = overruled
	}
	if refusal == nil && err == nil && byLink {
		var module bool
		module, refusal = g.isModule(ctx, answer.Record, q.Asked)
		if module {
			refusal = object.Refuse(object.Forbidden, "a link calls a service, at /-/run/%s, and does not fetch its module", q.Name)
		}
	}
	if refusal != nil {
		if answer.Rest != nil {
			answer.Rest.Close()
		}
		return api.Answer{}, refusal
	}
	answer.Private = true
	return answer, err
}
