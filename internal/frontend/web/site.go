package web

import (
	"cmp"
	"context"
	"strings"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/frontend/web/rules"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// A site is what a host name stands for. The zero site is that of any other name, at which paths begin with a bucket.
type site struct {
	bucket, index, fallback string
	// rules are nil if the release has none.
	rules           *rules.Rules
	hasNotFoundPage bool
}

// siteAt looks up a Host header. A box that is catching up may not know it yet, so whoever acts on the answer asks again afterwards.
func (fe *Frontend) siteAt(header string) site {
	bucket := api.BucketAtHost(fe.cfg.Catalog, header)
	if bucket == "" {
		return site{}
	}
	settings := fe.cfg.Catalog.Bucket(bucket)
	return site{
		bucket:          bucket,
		index:           settings.IndexKey(),
		fallback:        settings.Fallback,
		rules:           fe.rules.of(bucket, settings.Rules),
		hasNotFoundPage: settings.Rules != nil && settings.Rules.HasNotFoundPage,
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

// openOrFallBack reads a name or, if that doesn't exist, the fallback.
func (fe *Frontend) openOrFallBack(ctx context.Context, a *ask, q api.Query, seen *session.Versions) (answer api.Answer, err error) {
	// What the client has seen at this address may have been of either name, so it bounds the ledger's position.
	other := q
	other.Name = a.fallback
	other.MinPosition = max(q.MinPosition, q.MinVersion)
	other.MinVersion, _ = reply.MinVersion(a.minVersion)
	seen.Bound(&other)

	// The catalogue's word is enough that a route is no object. To make sure, as a 404 does, would put the
	// ledger on the path of every page, and refuse them all in a cut. Only an origin may know better.
	// A link that covers the fallback and not the route must not learn whether the route exists.
	var newest object.Record
	isRoute := func() (known bool) {
		newest, known = fe.cfg.Catalog.Newest(q.Name)
		absent := !known || newest.Deleted
		return absent && fe.cfg.Catalog.Bucket(q.Name.Bucket()).Origin == "" && fe.cfg.Gate.Admit(q.Name, q.Proof) == nil
	}
	if isRoute() {
		answer, err = fe.cfg.Reader.Open(ctx, other)
		// The box may have caught up meanwhile.
		if isRoute() {
			seen.Note(q.Name, newest.Version)
			return answer, err
		}
		discard(&answer)
	}
	answer, err = fe.cfg.Reader.Open(ctx, q)
	if err != nil && object.AsRefusal(err).Reason == object.NotFound {
		seen.Note(q.Name, object.AsRefusal(err).Version)
		return fe.cfg.Reader.Open(ctx, other)
	}
	return answer, err
}
