package resolve

import (
	"cmp"
	"encoding/hex"
	"strings"

	"harborline.example/tidewater/internal/frontend/web/rules"
	"harborline.example/tidewater/internal/frontend/web/site"
	"harborline.example/tidewater/internal/object"
)

// A release's rules are in the ledger, in the entry that makes the release. So a box has them
// whenever it has the release. They hold at the bucket's host names, which they have to themselves.

// MarkBytes is how much of a hash stands for a _headers file in an ETag.
const MarkBytes = 4

// A Site is what a host name stands for, with what a door needs of it beside its paths.
type Site struct {
	site.Site
	// HostSince is the position since which the host name has stood for this bucket, or for none.
	// SettingsSince is Since without the rules.
	HostSince, SettingsSince object.Version
	// QueriesSince is where the record that answers the read's URL may last have changed. It counts in Since.
	QueriesSince object.Version
	// HeadersMark stands for the text of _headers, and is empty if there is none.
	HeadersMark string
	// SetsEncoding is set if that may give some path a Content-Encoding.
	SetsEncoding bool
}

// BucketOf is the bucket that a path at the site names.
func (s *Site) BucketOf(path string) string { return cmp.Or(s.Bucket, object.Name(path).Bucket()) }

// A Release is a site's, with its rules parsed.
type Release struct {
	site.Release
	Text         object.RuleFiles
	RulesSince   object.Version
	HeadersMark  string
	SetsEncoding bool
}

// Releases gives what ParseRelease would, and may remember it.
type Releases interface {
	Of(view View, bucket string, number object.Version, stored *object.SiteRules) *Release
}

// ParseRelease takes a release's number and its rules, which may be nil.
func ParseRelease(view View, bucket string, number object.Version, stored *object.SiteRules) *Release {
	stored = cmp.Or(stored, new(object.SiteRules))
	made := &Release{Text: stored.RuleFiles, RulesSince: view.RulesSince(bucket), HeadersMark: MarkOf(stored.Headers)}
	made.SetsEncoding = strings.Contains(strings.ToLower(stored.Headers), "content-encoding")
	made.Number = number
	made.HasNotFoundPage = stored.HasNotFoundPage
	made.Has = view.IsInRelease
	if stored.RuleFiles != (object.RuleFiles{}) {
		made.Rules = rules.Stored(stored.RuleFiles)
	}
	return made
}

// MarkOf stands for the text of a _headers file.
func MarkOf(headers string) string {
	if headers == "" {
		return ""
	}
	sum := object.Sum([]byte(headers))
	return hex.EncodeToString(sum[:MarkBytes])
}

// findHost looks a host name up. It leaves its bucket's settings in the result.
func (r *Result) findHost(view View, releases Releases, host string) {
	s := &r.Host
	s.Host = host
	s.Bucket, _ = view.BucketAt(host)
	if s.Bucket == "" {
		s.HostSince = view.HostFreed(host)
		s.Since = s.HostSince
		return
	}
	r.Settings = view.Bucket(s.Bucket)
	settings := &r.Settings
	s.Index = settings.IndexKey()
	s.Fallback = settings.Fallback
	s.HasOrigin = settings.Origin != ""
	s.HostSince = settings.HostSince(host)
	s.SettingsSince = max(s.HostSince, settings.FallbackSince, settings.IndexSince)
	s.Since = s.SettingsSince
	if settings.Release != 0 && releases != nil {
		release := releases.Of(view, s.Bucket, settings.Release, settings.Rules)
		s.Release = &release.Release
		s.Since = max(s.Since, release.RulesSince)
		s.HeadersMark = release.HeadersMark
		s.SetsEncoding = release.SetsEncoding
	}
}
