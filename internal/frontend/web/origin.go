package web

import (
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/private"
	"harborline.example/tidewater/internal/httpd/intake"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

const purgePrefix = "-/purge/"

// A Purger also finds what a bucket has pulled that no plain listing shows.
type Purger interface {
	api.Purger
	// ListWithQueries is Catalog.List, with the keys too of which only answers to queries are kept.
	ListWithQueries(prefix, after string, limit int) []object.Record
}

// servePurge answers /-/purge/{bucket}/{prefix}.
func (fe *Frontend) servePurge(w http.ResponseWriter, r *http.Request, path string) error {
	if r.Method != http.MethodPost {
		reply.WrongMethod(w, http.MethodPost)
		return nil
	}
	ctx, grant, err := fe.authenticateWriter(r)
	if err != nil {
		return err
	}
	bucket, prefix, _ := strings.Cut(strings.TrimPrefix(path, purgePrefix), "/")
	err = errors.Join(object.CheckPurge(bucket, prefix), grant.MayPublish(bucket))
	if err != nil {
		return err
	}
	if _, err := object.ParsePrefix(bucket+"/"+prefix, object.NamesIn(fe.cfg.Catalog.List)); err != nil {
		return err
	}
	pass, err := fe.admit(w, r, grant, intake.Upload{})
	if err != nil {
		return err
	}
	defer pass.Leave()
	err = fe.cfg.Purger.Purge(ctx, bucket, prefix)
	if err != nil {
		return err
	}
	w.Header().Set(reply.HeaderVersion, reply.Decimal(fe.cfg.Catalog.Position())) // by which a client tells a box from any other server
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// ownParameters begins the names of the box's parameters, but for a link's and "version".
const ownParameters = "tidewater-"

// forOrigin is put before a parameter in an origin's redirect that a box would take for its own, such as "version=1.2".
const forOrigin = ownParameters + "origin-"

// tellOrigin adds to a query how the reader spelt its name. It always does, since a box that is behind may hear of the origin only as it reads.
func (fe *Frontend) tellOrigin(a *ask, q *api.Query) {
	hasOrigin := a.site.HasOrigin || a.site.Bucket == "" && fe.cfg.Catalog.Bucket(q.Name.Bucket()).Origin != ""
	q.Asked = api.Spelling{Name: q.Name, Path: a.escapedKey(), Query: a.originsQuery()}
	if hasOrigin && q.Version == 0 && !q.SawLost {
		// A tag may be of another of the key's answers, if the bucket has begun to ignore queries.
		q.MinPosition = max(q.MinPosition, q.MinVersion)
		q.MinVersion = a.least
	}
}

// escapedKey is the request's path from after its bucket.
func (a *ask) escapedKey() string {
	slashes := 1
	if a.site.Bucket == "" {
		slashes++
	}
	if a.namesBucket {
		slashes += strings.Count(signedPrefix, "/") + 1
	}
	key := a.rawPath
	for range slashes {
		_, key, _ = strings.Cut(key, "/")
	}
	return key
}

func (a *ask) isOwnParameter(name string) bool {
	return name == private.Parameter || strings.HasPrefix(name, ownParameters) || name == "version" && a.site.Bucket == ""
}

// originsQuery is the request's, less the box's own parameters.
func (a *ask) originsQuery() string {
	query := withoutParameters(a.rawQuery, func(name string) bool { return a.isOwnParameter(name) && !strings.HasPrefix(name, forOrigin) })
	return strings.ReplaceAll(strings.TrimPrefix(query, forOrigin), "&"+forOrigin, "&")
}

// withoutParameters leaves the rest of a query as it was spelt.
func withoutParameters(query string, unwanted func(name string) bool) string {
	if query == "" {
		return ""
	}
	return strings.Join(slices.DeleteFunc(strings.Split(query, "&"), func(parameter string) bool {
		name, _, _ := strings.Cut(parameter, "=")
		return parameter == "" || unwanted(name)
	}), "&")
}

// isDeniedByOrigin reports whether a refusal stands for the deletion of a file that the origin no longer gives to everyone.
func isDeniedByOrigin(refusal *object.Refusal) bool {
	return refusal.Reason == object.Forbidden && refusal.Version != 0
}

// passRedirectOn answers a read as the bucket's origin did.
func passRedirectOn(w http.ResponseWriter, add adder, a *ask, name object.Name, refusal *object.Refusal) {
	to := refusal.Redirect
	location := to.Location
	if !to.InBucket && a.site.Bucket == "" && strings.HasPrefix(location, "/") && !strings.HasPrefix(location, "//") {
		outside := *refusal
		outside.Detail += " to a path above its URL, which here would be another bucket's"
		reply.Problem(w, &outside)
		return
	}
	if to.InBucket {
		location = a.placeInBucket(name.Bucket(), location)
	}
	if refusal.Version != 0 {
		add(reply.HeaderVersion, reply.Decimal(refusal.Version))
	}
	if refusal.Stale {
		add(reply.HeaderStale, "1")
	}
	add("Location", reply.URI(location))
	add("Cache-Control", "private, no-cache")
	add("Content-Length", "0")
	w.WriteHeader(a.redirectStatus(to.Status))
}

// placeInBucket gives a URL below a bucket as this reader would ask for it, with its link if it came by one.
func (a *ask) placeInBucket(bucket, below string) string {
	below = a.markOriginsParameters(below)
	link := private.LinkIn(a.rawQuery)
	if mayClimbOut(below) {
		link = ""
	}
	switch {
	case a.namesBucket:
		return "/" + signedPrefix + url.PathEscape(cmp.Or(link, private.Parameter+"=")) + "/" + bucket + "/" + below
	case a.site.Bucket == "":
		return "/" + bucket + "/" + withParameter(below, link)
	case strings.HasPrefix(below, "/"):
		return "/./" + withParameter(below, link) // two slashes would begin another host's name
	}
	return "/" + withParameter(below, link)
}

// markOriginsParameters keeps a box from taking any in an origin's URL for its own.
func (a *ask) markOriginsParameters(target string) string {
	end := strings.IndexByte(target+"#", '#')
	path, query, _ := strings.Cut(target[:end], "?")
	parameters := strings.Split(query, "&")
	for i, parameter := range parameters {
		if name, _, _ := strings.Cut(parameter, "="); a.isOwnParameter(name) {
			parameters[i] = forOrigin + parameter
		}
	}
	return withParameter(path+target[end:], strings.Join(parameters, "&"))
}

// mayClimbOut reports whether a browser may take a URL below a bucket out of it. It resolves escaped dots, and backslashes, which Go doesn't.
func mayClimbOut(below string) bool {
	path := below[:strings.IndexAny(below+"#", "?#")]
	path = strings.NewReplacer("%2e", ".", "%2E", ".", `\`, "/").Replace(path)
	return slices.Contains(strings.Split(path, "/"), "..")
}

// withParameter puts a parameter, unless it is empty, first in a URL's query.
func withParameter(target, parameter string) string {
	if parameter == "" {
		return target
	}
	end := strings.IndexAny(target+"#", "?#")
	if query, has := strings.CutPrefix(target[end:], "?"); has {
		return target[:end] + "?" + parameter + "&" + query
	}
	return target[:end] + "?" + parameter + target[end:]
}
