package web

import (
	"strings"
	"sync"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/frontend/web/rules"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// An answer at a site shows the client more than a version: it shows where the path leads, which its host name, its rule, the fallback and the index document decide.
// So cookies and tags also keep the position since which the path has led there, and a box that has yet to reach that must refuse.
// It is the position of the last change that bore on that path, so that a box that is cut off goes on serving all the others.

// In a cookie those positions go under names with these endings. No object has one, since names are UTF-8.
const (
	ruleEnding     = "\xfe"
	fallbackEnding = "\xfd"
	indexEnding    = "\xfc"
)

// key is the name under which a cookie keeps something of the site's bucket.
func (s site) key(ending string) object.Name { return object.Name(s.name(ending)) }

// ruleKey is the ending for a path's rule. It is in the path's top folder, so that all the dead links below one raise a single cell.
func ruleKey(path string) string {
	top := strings.IndexByte(path, '/') + 1
	return path[:top] + strings.ReplaceAll(path[top:], "/", ruleEnding) + ruleEnding
}

// A routing has the positions at which what bears on one answer last changed. Whatever doesn't bear on it is zero.
type routing struct{ host, rule, fallback, index object.Version }

func (r routing) since() object.Version { return max(r.host, r.rule, r.fallback, r.index) }

// routingOf is for an answer with a record, or with nil for a 404.
func (a *ask) routingOf(rec *object.Record) (r routing) {
	r.host = a.site.hostSince
	isPage := rec != nil && rec.Name == a.page
	if !isPage || rec.Version < a.site.rerouted { // a later page's own version says more
		r.rule = a.site.routes.since(a.path, isPage)
	}
	if !isPage && !a.isRewritten {
		r.fallback = a.site.fallbackSince
	}
	if a.isFolder || !isPage && a.isRewrittenToFolder {
		r.index = a.site.indexSince
	}
	return r
}

// noteRouting enters a routing in the client's cookie, unless the release that is there covers it.
func (a *ask) noteRouting(shown *session.Versions, r routing) {
	if r.since() == 0 {
		return
	}
	shown.NoteHost(r.host)
	release := shown.Position(a.site.key(""))
	note := func(key string, since object.Version) {
		if since > release {
			shown.Note(a.site.key(key), since)
		}
	}
	note(ruleKey(a.path), r.rule)
	note(fallbackEnding, r.fallback)
	note(indexEnding, r.index)
}

// boundByRouting holds a read back at a box that lacks a routing that the client has seen. position is the box's.
// At any other box it leaves q alone, since a routing says nothing of which versions the client has had.
func (fe *Frontend) boundByRouting(a *ask, l *lookup, position object.Version) {
	if a.site.bucket == "" {
		return
	}
	bound := func(seen object.Version) {
		if seen > position || fe.isRoutingLost(&a.site, seen) {
			l.query.MinPosition = max(l.query.MinPosition, seen)
		}
	}
	bound(a.taggedRouting())
	if l.cookies == "" {
		return
	}
	noted := func(key object.Name) object.Version {
		q := api.Query{Name: key}
		l.jar.Bound(&q)
		return max(q.MinPosition, q.MinVersion)
	}
	bound(l.jar.Host())
	page, known := fe.cfg.Catalog.Newest(a.page)
	isPage := known && !page.Deleted
	// Only a redirect or a deletion can take a file's place, and those are noted by their release and their name.
	if !isPage || a.redirect != nil {
		bound(noted(a.site.key(ruleKey(a.path))))
	}
	if a.redirect != nil {
		return
	}
	if !isPage && !a.isRewritten {
		bound(noted(a.site.key(fallbackEnding)))
	}
	if a.isFolder || !isPage && a.isRewrittenToFolder {
		bound(noted(a.site.key(indexEnding)))
	}
}

// errUnknownHost refuses a client that has read a site at a host name which stands for none at this box.
var errUnknownHost = object.Refuse(object.NotNow, "this client has read a site at this host name, which this box has not heard of, or which was given up when the ledger was recovered; try again, or try another box")

// mayBeAtUnknownSite reports whether a client knows better than the box, which takes its path to begin with a bucket.
// If the path is no name, then whatever version the client has had there can only have been a site's.
func (fe *Frontend) mayBeAtUnknownSite(a *ask, jar *session.Jar, position object.Version) bool {
	if a.site.bucket != "" || a.namesBucket {
		return false
	}
	seen := max(jar.Host(), a.taggedRouting())
	if seen > position || fe.isRoutingLost(&a.site, seen) {
		return true
	}
	least, _ := reply.MinVersion(a.minVersion)
	if max(a.tagged(), least) <= position {
		return false
	}
	_, err := object.ParseName(a.path)
	return err != nil
}

// isRoutingLost reports whether a forced recovery gave a position up, and the site has had no release, host name, fallback or index since.
func (fe *Frontend) isRoutingLost(s *site, seen object.Version) bool {
	history := fe.cfg.Network.History
	if seen == 0 || history == nil || !history.GivenUp(seen) {
		return false
	}
	return max(fe.cfg.Catalog.Bucket(s.bucket).Release, s.hostSince, s.fallbackSince, s.indexSince) < seen
}

// routeHistories keeps the routeHistory of each site that has had a release.
type routeHistories struct{ byBucket sync.Map }

// A routeHistory is a site's _redirects through time. They are fetched and parsed when a read first needs them.
type routeHistory struct {
	// redirects and rerouted are those of the settings that it was made for.
	redirects string
	rerouted  object.Version
	eras      func() []era
}

// An era is a time in which _redirects did not change. Its rules are nil if there were none.
type era struct {
	since object.Version
	rules *rules.Rules
}

func (h *routeHistories) of(catalog api.Catalog, bucket string, settings *object.Bucket) *routeHistory {
	if settings.Release == 0 {
		return nil
	}
	var redirects string
	if settings.Rules != nil {
		redirects = settings.Rules.Redirects
	}
	entry, _ := h.byBucket.Load(bucket)
	known, ok := entry.(*routeHistory)
	if ok && known.redirects == redirects && known.rerouted == settings.Rerouted() {
		return known
	}
	made := &routeHistory{
		redirects: redirects,
		rerouted:  settings.Rerouted(),
		eras:      sync.OnceValue(func() []era { return erasOf(catalog.RedirectsOf(bucket)) }),
	}
	h.byBucket.Store(bucket, made)
	return made
}

// erasOf keeps the order, which is newest first.
func erasOf(history []object.Redirects) (eras []era) {
	for i, redirects := range history {
		if i == 0 || redirects.Text != history[i-1].Text {
			parsed, _ := rules.Parse(object.RuleFiles{Redirects: redirects.Text}, nil) // the deploy has checked them
			eras = append(eras, era{rules: parsed})
		}
		eras[len(eras)-1].since = redirects.Since
	}
	return eras
}

// since is a position from which the rules have done with a path what they do now. isPage says that it has a file, to which rewrites yield.
func (h *routeHistory) since(path string, isPage bool) (since object.Version) {
	if h == nil {
		return 0
	}
	path = "/" + path
	var present rules.Route
	for i, era := range h.eras() {
		var route rules.Route
		if era.rules != nil {
			route = era.rules.Route(path)
		}
		if isPage && route.Status == rules.Rewrite {
			route = rules.Route{}
		}
		if i > 0 && route != present {
			break
		}
		present = route
		since = era.since
	}
	return since
}
