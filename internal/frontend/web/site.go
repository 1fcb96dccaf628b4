package web

import (
	"cmp"
	"strings"
	"sync"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/frontend/web/rules"
	"harborline.example/tidewater/internal/frontend/web/site"
	"harborline.example/tidewater/internal/object"
)

// A release's rules are in the ledger, in the entry that makes the release. So a box has them whenever it has
// the release, and needs no other box to apply them. They hold at the bucket's host names, which they have to themselves.

// A hosted is a site, with what the frontend needs of it beside its paths.
type hosted struct {
	site.Site
	// hostSince is the position since which the host name has stood for this bucket, or for none. settingsSince is Since without the rules.
	hostSince, settingsSince object.Version
	// queriesSince is where the record that answers the read's URL may last have changed. It counts in Since.
	queriesSince object.Version
	// headersMark stands for the text of _headers, and is empty if there is none.
	headersMark string
	// setsEncoding is set if that may give some path a Content-Encoding.
	setsEncoding bool
}

// siteAt looks up a Host header. A box that is catching up may not know it yet, so whoever acts on the answer asks again afterwards.
func (fe *Frontend) siteAt(header string) (s hosted) {
	s.Host = api.HostIn(header)
	s.Bucket, _ = fe.cfg.Catalog.BucketAt(s.Host)
	if s.Bucket == "" {
		s.hostSince = fe.cfg.Catalog.HostFreed(s.Host)
		s.Since = s.hostSince
		return s
	}
	settings := fe.cfg.Catalog.Bucket(s.Bucket)
	s.Index = settings.IndexKey()
	s.Fallback = settings.Fallback
	s.HasOrigin = settings.Origin != ""
	s.hostSince = settings.HostSince(s.Host)
	s.settingsSince = max(s.hostSince, settings.FallbackSince, settings.IndexSince)
	s.Since = s.settingsSince
	if settings.Release != 0 {
		release := fe.releases.of(fe.cfg.Catalog, s.Bucket, &settings)
		s.Release = &release.Release
		s.Since = max(s.Since, release.rulesSince)
		s.headersMark = release.headersMark
		s.setsEncoding = release.setsEncoding
	}
	return s
}

// siteOf is the site at which a read's path is to be understood.
func (fe *Frontend) siteOf(a *ask) (s hosted) {
	if !a.namesBucket {
		s = fe.siteAt(a.host)
	}
	if a.mayBeKeptApart(s.Index) {
		s.queriesSince = fe.cfg.Catalog.Bucket(s.bucketOf(a.path)).QueriesSince
		s.Since = max(s.Since, s.queriesSince)
	}
	return s
}

// mayBeKeptApart reports whether an origin's answer to a URL may have another record than its key's.
func (a *ask) mayBeKeptApart(index string) bool {
	namesIndex := index != "" && strings.HasSuffix(a.path, index)
	return a.rawQuery != "" || namesIndex || strings.ContainsAny(a.rawPath, "%+;")
}

// bucketOf is the bucket that a path at the site names.
func (s *hosted) bucketOf(path string) string { return cmp.Or(s.Bucket, object.Name(path).Bucket()) }

// parsedReleases keeps the latest release of each site, so that no read but the first parses its rules.
type parsedReleases struct{ byBucket sync.Map }

// A parsedRelease is ready for use.
type parsedRelease struct {
	site.Release
	text         object.RuleFiles
	rulesSince   object.Version
	headersMark  string
	setsEncoding bool
}

// of goes by the rules' text too, since two histories may have one number for different releases.
func (p *parsedReleases) of(catalog api.Catalog, bucket string, settings *object.Bucket) *parsedRelease {
	stored := cmp.Or(settings.Rules, &noRules)
	entry, _ := p.byBucket.Load(bucket)
	known, ok := entry.(*parsedRelease)
	if ok && known.Number == settings.Release && known.text == stored.RuleFiles {
		return known
	}
	made := &parsedRelease{text: stored.RuleFiles, rulesSince: catalog.RulesSince(bucket), headersMark: markOf(stored.Headers)}
	made.setsEncoding = strings.Contains(strings.ToLower(stored.Headers), "content-encoding")
	made.Number = settings.Release
	made.HasNotFoundPage = stored.HasNotFoundPage
	made.Files = sync.OnceValue(func() []object.Version { return catalog.FilesOf(bucket) })
	if stored.RuleFiles != (object.RuleFiles{}) {
		made.Rules = rules.Stored(stored.RuleFiles)
	}
	p.byBucket.Store(bucket, made)
	return made
}

var noRules object.SiteRules
