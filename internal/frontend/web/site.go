package web

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/private"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/frontend/web/rules"
	"harborline.example/tidewater/internal/object"
)

// A site is what a host name stands for. At a name that is no bucket's, paths begin with a bucket, and only hostSince may be set.
type site struct {
	bucket, index, fallback string
	// rules are nil if the release has none.
	rules           *rules.Rules
	headersMark     string
	hasNotFoundPage bool
	// rerouted is a position since which no rewrite or fallback has changed.
	rerouted object.Version
	// routes is nil if the site has had no release.
	routes *routeHistory
	// hostSince is the position since which the host name has stood for this bucket, or for none.
	hostSince                 object.Version
	fallbackSince, indexSince object.Version
}

// siteAt looks up a Host header. A box that is catching up may not know it yet, so whoever acts on the answer asks again afterwards.
func (fe *Frontend) siteAt(header string) site {
	host := api.HostIn(header)
	bucket, _ := fe.cfg.Catalog.BucketAt(host)
	if bucket == "" {
		return site{hostSince: fe.cfg.Catalog.HostFreed(host)}
	}
	settings := fe.cfg.Catalog.Bucket(bucket)
	parsed := fe.rules.of(bucket, settings.Rules)
	return site{
		bucket:          bucket,
		index:           settings.IndexKey(),
		fallback:        settings.Fallback,
		rules:           parsed.rules,
		headersMark:     parsed.headersMark,
		hasNotFoundPage: settings.Rules != nil && settings.Rules.HasNotFoundPage,
		rerouted:        settings.Rerouted(),
		routes:          fe.routes.of(fe.cfg.Catalog, bucket, &settings),
		hostSince:       settings.HostSince(host),
		fallbackSince:   settings.FallbackSince,
		indexSince:      settings.IndexSince,
	}
}

// siteOf is the site at which a read's path is to be understood.
func (fe *Frontend) siteOf(a *ask) site {
	if a.namesBucket {
		return site{}
	}
	return fe.siteAt(a.host)
}

// name turns a path at the site into an object's name.
func (s site) name(path string) string {
	if s.bucket == "" {
		return path
	}
	return s.bucket + "/" + path
}

// bucketOf is the bucket that a path at the site names.
func (s site) bucketOf(path string) string { return cmp.Or(s.bucket, object.Name(path).Bucket()) }

// route gives the name that a read is of, and the one that answers if that doesn't exist.
func (s site) route(path string, from source) (name string, fallback object.Name) {
	if s.fallback != "" && acceptsHTML(from.Joined("Accept", ",")) {
		fallback = object.Name(s.name(s.fallback))
	}
	return s.document(path), fallback
}

// document is name, but a folder at a host name stands for its index.
func (s site) document(path string) string {
	name := s.name(path)
	if s.bucket != "" && strings.HasSuffix(name, "/") {
		return name + s.index
	}
	return name
}

// acceptsHTML takes no wildcard for an answer: a script that is missing must get 404, and not a page.
func acceptsHTML(accept string) bool {
	weight, _ := weightOf(accept, "text/html")
	return weight > 0
}

// openOrFallBack reads a name or, if that doesn't exist, the fallback, if it has one.
func (fe *Frontend) openOrFallBack(ctx context.Context, a *ask, q api.Query, jar *session.Jar) (answer api.Answer, err error) {
	if a.fallback == "" {
		return fe.cfg.Reader.Open(ctx, q)
	}
	jar.BoundByAddress(&q, a.fallback, a.least)
	jar.BoundByAddress(&q, a.fallback, a.taggedAsPage())
	// A box that can't make sure that a route is no object gives the fallback all the same, marked stale, or a cut would refuse every page.
	if deletion, ok := fe.isRoute(q); ok && !fe.isFallbackTooOld(a, q.Name, deletion) {
		answer, err = fe.openFallback(ctx, a, q, jar, deletion)
		if err == nil && !answer.Stale {
			answer.Stale = !fe.confirmAbsent(ctx, q)
		}
		// The box may have caught up meanwhile.
		if now, ok := fe.isRoute(q); ok && now == deletion && !isNotFound(err) && !errors.Is(err, api.ErrPublished) {
			return answer, err
		}
		discard(&answer)
		a.deletion = 0
	}
	answer, err = fe.cfg.Reader.Open(ctx, q)
	if !isNotFound(err) {
		return answer, err
	}
	absence := object.AsRefusal(err)
	if fe.isFallbackTooOld(a, q.Name, absence.Version) {
		return answer, err
	}
	answer, err = fe.openFallback(ctx, a, q, jar, absence.Version)
	answer.Stale = answer.Stale || absence.Stale
	return answer, err
}

func isNotFound(err error) bool { return err != nil && object.AsRefusal(err).Reason == object.NotFound }

// isRoute reports whether the catalogue has no object of a name, and gives its deletion, if any. Only an origin may know better.
// So may a client, if it has seen the name at a position that was given up.
// A link that covers the fallback and not the route must not learn whether the route exists.
func (fe *Frontend) isRoute(q api.Query) (deletion object.Version, ok bool) {
	catalog := fe.cfg.Catalog
	newest, known := catalog.Newest(q.Name)
	isLostPage := q.SawLost && newest.Version < q.MinVersion
	if known && !newest.Deleted || isLostPage {
		return 0, false
	}
	deletion = newest.Version
	if !known {
		deletion = catalog.Forgotten(q.Name)
	}
	return deletion, catalog.Bucket(q.Name.Bucket()).Origin == "" && fe.cfg.Gate.Admit(q.Name, q.Proof) == nil
}

// isFallbackTooOld reports whether a client has asked for a least version that its page's deletion has, and the fallback lacks.
// No retry would help, so it gets the deletion. So does one that may have seen the page under the fallback's number, as in one release.
func (fe *Frontend) isFallbackTooOld(a *ask, page object.Name, deletion object.Version) bool {
	least := a.least
	if least == 0 || least > deletion {
		return false
	}
	fallback, _ := fe.cfg.Catalog.Newest(a.fallback)
	return fallback.Version < least || fallback.Version == least && fe.isDeleted(page)
}

// isDeleted tells a deletion from the version that is given for every name that has no record.
func (fe *Frontend) isDeleted(name object.Name) bool {
	newest, _ := fe.cfg.Catalog.Newest(name)
	return newest.Deleted
}

// confirmAbsent makes as sure that a name doesn't exist as a 404 does. It may have been published a moment ago.
func (fe *Frontend) confirmAbsent(ctx context.Context, q api.Query) bool {
	q.Patience = 0
	q.Peek = true
	q.Span = func(object.Record) object.Span { return object.Span{} }
	_, err := fe.cfg.Reader.Open(ctx, q)
	return isNotFound(err)
}

// openFallback opens what stands in for q's name, and shows the client that name's deletion.
func (fe *Frontend) openFallback(ctx context.Context, a *ask, q api.Query, jar *session.Jar, deletion object.Version) (api.Answer, error) {
	a.deletion = deletion
	jar.Shown.Note(q.Name, deletion)

	// What the client has seen at this address may have been of either name, so it bounds the ledger's position.
	q.StandsFor = q.Name
	q.Name = a.fallback
	q.MinPosition = max(q.MinPosition, q.MinVersion)
	q.MinVersion = a.least
	q.SawLost = false
	q.Span = a.span()
	jar.Bound(&q)
	return fe.cfg.Reader.Open(ctx, q)
}

// fallbackHeaders has caches check a fallback at each use. A life that was meant for the file at the path would hide that
// file when it came, and the fallback's own would outlast the rule that leads to it.
// What the path's owner or the file's forbids them stays forbidden.
func fallbackHeaders(a *ask, standIn *object.Record) []rules.Header {
	said := standIn.Meta[object.MetaCacheControl]
	all := slices.Clip(a.headers)
	if a.site.rules != nil {
		all = append(all, a.site.rules.Headers("/"+standIn.Name.Key())...)
	}
	for _, h := range all {
		if private.SpeaksToCaches(h.Name) {
			said += "," + h.Value
		}
	}
	said = strings.ToLower(said)
	control := "no-cache"
	if strings.Contains(said, "no-store") {
		control = "no-store"
	}
	if strings.Contains(said, "private") {
		control = "private, " + control
	}
	if strings.Contains(said, "no-transform") {
		control += ", no-transform"
	}
	return append(without(a.headers, speaksOfLifetime), rules.Header{Name: "Cache-Control", Value: control})
}
