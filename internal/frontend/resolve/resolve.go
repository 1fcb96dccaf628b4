// Package resolve says what a request is of: its bucket, its name, and the settings and rules that
// say who may have it and with which headers. Every door asks here, once for each request.
//
// It is pure. A view of the catalogue at one position and a request go in, and a Result comes out.
// Package read/version then chooses among the name's versions, by the same view.
package resolve

import (
	"reflect"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/frontend/web/site"
	"harborline.example/tidewater/internal/object"
)

// A View is a catalogue: the box's own, or a trusted box's excerpt. api.Catalog explains the
// methods. The box's own moves on, so a door that has waited asks whether its Result MayBeOutdated.
type View interface {
	Position() object.Version
	BucketAt(host string) (name string, ok bool)
	HostFreed(host string) object.Version
	Bucket(name string) object.Bucket
	RulesSince(bucket string) object.Version
	IsInRelease(name object.Name, stored object.Version) bool
	Newest(object.Name) (object.Record, bool)
	Forgotten(object.Name) object.Version
	IsUnconfirmed(object.Version) bool
}

// A Way is how a request's path leads to a name.
type Way int

const (
	// Literal takes the path for a key at a site's host name, as a publisher's write does.
	Literal Way = iota
	// Read goes by a site's index, clean URLs, rules and fallback.
	Read
	// Call is for a method that only a service can answer. It goes by a site's rules alone.
	Call
	// Named paths begin with their bucket at any host name: S3's, signed ones and listings'.
	Named
)

// A Request is what a client has asked for.
type Request struct {
	Way Way
	// Host is in lower case, with no port. Path is unescaped, and has no first slash.
	Host, Path string
	// RawPath and RawQuery are as the client sent them. Only reads need them.
	RawPath, RawQuery string
}

// A Client is what a Read's path depends on besides. Other ways need none.
type Client struct {
	// WantsPage reports whether it takes HTML.
	WantsPage func() bool
	// IsHidden reports whether it lacks the right to a name.
	IsHidden func(object.Name) bool
	// Lost is the version of a name that it has seen at a position that was given up, or zero.
	Lost func(object.Name) object.Version
}

// A Result is what a request is of, at one position.
type Result struct {
	Position object.Version
	// Host is what the host name stands for. Its _headers hold by any way, or a signed path would
	// be a way round the site's policy. Site is where the path is understood: the same, unless it is Named.
	Host, Site Site
	// Target has the name that answers and its newest version, or else the rule that does.
	Target site.Target
	// Settings are those of the target's bucket. They say who may read it.
	Settings object.Bucket
	// IsForeign is set if a Named path is in another bucket than its host name's. Nothing is served.
	IsForeign bool
	// IsInDoubt is set if a recovery may have given up a name that the path has passed over.
	IsInDoubt bool
}

// Resolve fills in a zero Result, which is large, and is on a hit's stack. releases may be nil for
// a door that applies no rules.
func (r *Result) Resolve(view View, releases Releases, q Request, client Client) {
	r.Position = view.Position()
	r.findHost(view, releases, q.Host)
	if q.Way != Named {
		r.Site = r.Host
	}
	if bucket := r.Site.BucketOf(q.Path); bucket != r.Host.Bucket {
		r.Settings = view.Bucket(bucket)
		r.IsForeign = r.Host.Bucket != ""
	}
	if q.mayBeKeptApart(r.Site.Index) {
		r.Site.QueriesSince = r.Settings.QueriesSince
		r.Site.Since = max(r.Site.Since, r.Site.QueriesSince)
	}
	switch q.Way {
	case Read:
		r.Target = r.lead(view, q.Path, client)
		r.IsInDoubt = restsOnDoubt(view, r.Target.Passed)
	case Call:
		r.Target = r.Site.ResolveWrite(q.Path)
	default:
		r.Target = site.Target{Name: object.Name(r.Site.Name(q.Path)), Since: r.Site.Since}
	}
}

// Route is what a write by this result assumes.
func (r *Result) Route() object.Route { return object.RouteAt(r.Host.Host, r.Host.Bucket) }

// MayBeOutdated reports whether a view has moved on since a result, given the version that the
// read has found. An entry's records can be read a moment before the position moves.
func (r *Result) MayBeOutdated(view View, found object.Version) bool {
	return max(view.Position(), found) != r.Position
}

// IsAtSameSite reports whether two results of one request have the same host, rules and settings.
func (r *Result) IsAtSameSite(other *Result) bool {
	return r.Host == other.Host && r.Site == other.Site && r.IsInDoubt == other.IsInDoubt && reflect.DeepEqual(r.Settings, other.Settings)
}

// mayBeKeptApart reports whether an origin's answer to a URL may have another record than its key's.
func (q *Request) mayBeKeptApart(index string) bool {
	namesIndex := index != "" && strings.HasSuffix(q.Path, index)
	return q.RawQuery != "" || namesIndex || strings.ContainsAny(q.RawPath, "%+;")
}

// lead says where a read's path leads, as far as its client may be told.
func (r *Result) lead(view View, path string, client Client) site.Target {
	at := &r.Site
	target := at.Resolve(path, client.WantsPage, func(name object.Name) site.File { return look(view, name, client) })
	target.Passed = slices.DeleteFunc(target.Passed, func(f site.File) bool { return client.IsHidden(f.Name) })
	if target.Kind == site.Call {
		return target
	}
	// A file that services write hides no service's path, or a caller could make it do so.
	if _, isCall := target.Route.Call(at.Bucket); isCall || target.Kind == site.Slash {
		call, isCall := at.CallBy(at.Route(path))
		if isCall && r.Settings.Powers.IsWritable(target.Name.Key()) {
			return call
		}
	}
	if target.Kind == site.Own || target.Kind == site.Redirect {
		return target
	}
	// A link that covers the fallback and not the route must not learn whether the route exists.
	// Reading that refuses it.
	own := at.Own(path)
	if client.IsHidden(own.Name) {
		return own
	}
	// A rule that leads to a hidden name is refused, whether or not that exists.
	if rewritten, isRewritten := at.Rewritten(&target); isRewritten && client.IsHidden(rewritten.Name) {
		return rewritten
	}
	return target
}

// look finds a name. It exists too if the client has seen it at a position that was given up. One
// that the client may not read has never existed, so nothing in an answer can depend on it.
func look(view View, name object.Name, client Client) site.File {
	rec, known := view.Newest(name)
	if client.IsHidden(name) { // by settings that are at least as new as the record
		return site.File{Name: name}
	}
	f := site.File{Name: name, Version: rec.Version}
	if known && !rec.Deleted {
		f.Exists = true
		f.Stored = rec.Stored
		f.IsPulled = rec.Origin != nil
		return f
	}
	f.Exists = rec.Version < client.Lost(name)
	f.IsDeleted = known && !f.Exists
	if !known {
		f.Version = view.Forgotten(name)
	}
	return f
}

func restsOnDoubt(view View, passed []site.File) bool {
	return len(passed) > 0 && view.IsUnconfirmed(0) && slices.ContainsFunc(passed, func(f site.File) bool {
		newest, _ := view.Newest(f.Name)
		return view.IsUnconfirmed(newest.Version)
	})
}
