package web

import (
	"cmp"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/frontend/resolve"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// pageRecords bounds the work for one request of a listing.
const pageRecords = 1000

// headerPosition tells a client that has seen a later version of a name that the listing may lack it.
const headerPosition = "Tidewater-Position"

// headerCurrent is on a listing that has all that was acknowledged before its request. It may be marked stale too, after a recovery.
const headerCurrent = "Tidewater-Current"

// An entry is a record as clients see it.
type entry struct {
	Name        object.Name    `json:"name"`
	Version     object.Version `json:"version"`
	Deleted     bool           `json:"deleted,omitempty"`
	Bytes       int64          `json:"bytes"`
	ETag        string         `json:"etag,omitempty"`
	ContentType string         `json:"content_type,omitempty"`
	Published   time.Time      `json:"published"`
}

func (fe *Frontend) entryOf(rec object.Record) entry {
	e := entry{
		Name:      rec.Name,
		Version:   rec.Version,
		Deleted:   rec.Deleted,
		Bytes:     rec.Size,
		Published: time.UnixMilli(rec.PublishedUnixMs).UTC(),
	}
	if !rec.Deleted {
		e.ETag = tagOf(fe.cfg.Network, &rec).String()
		e.ContentType = rec.Type()
	}
	return e
}

// A page is part of a listing. Next, unless empty, is the ?after= that continues it.
type page struct {
	Objects []entry `json:"objects"`
	Next    string  `json:"next,omitempty"`
}

// serveListing answers /-/list/{prefix} and /-/versions/{name}. Anyone may read a name that they
// know, but finding names takes a token, so that content can be published before it is announced.
func (fe *Frontend) serveListing(w http.ResponseWriter, r *http.Request, path string) error {
	kind, subject, _ := strings.Cut(strings.TrimPrefix(path, "-/"), "/")
	if kind != "list" && kind != "versions" {
		return object.Refuse(object.NotFound, "nothing is at /%s; the box's own paths are /-/boxes, /-/list/, /-/versions/ and /-/run/", path)
	}
	if !isGetOrHead(r.Method) {
		reply.WrongMethod(w, "GET, HEAD")
		return nil
	}
	if err := fe.cfg.Catalog.CaughtUp(r.Context()); err != nil {
		return err
	}
	fresh := fe.cfg.Catalog.Fresh(r.Context()) // after a start or a pause, hear of revoked tokens first
	grant, err := fe.authenticate(r)
	if err != nil {
		return err
	}
	// The names are the box's own, so its own settings must allow them, and so must any newer.
	newest := fe
	if !fresh {
		newest, err = fe.newestFor(r, object.Name(subject).Bucket())
	}
	if err != nil {
		return err
	}
	if newest != fe && !strings.Contains(subject, "/") {
		return object.ErrTooFarBehind // an excerpt has the settings of one bucket
	}
	check := func(bucket string) error {
		return cmp.Or(fe.mayList(grant, r.Host, bucket), newest.mayList(grant, r.Host, bucket))
	}
	isCurrent := fresh
	if fresh { // which allows for being some seconds behind
		_, unconfirmed := api.Confirm(r.Context(), fe.cfg.Catalog)
		isCurrent = unconfirmed == nil
	}
	p := page{Objects: []entry{}}
	position := fe.cfg.Catalog.Position() // first, so that the page has everything up to it
	if kind == "versions" {
		err = fe.listVersions(&p, subject, r.URL.Query())
	} else {
		fe.listNames(&p, subject, r.URL.Query(), func(bucket string) bool { return check(bucket) == nil })
	}
	// Afterwards, since the box hears that a bucket is private, or a token revoked, no later than of the secrets that follow.
	if strings.Contains(subject, "/") {
		err = cmp.Or(check(object.Name(subject).Bucket()), err)
	}
	if newest != fe {
		err = cmp.Or(newest.cfg.Gate.Recheck(grant), err)
	}
	err = cmp.Or(fe.cfg.Keyring.Recheck(grant), err)
	if isCurrent {
		w.Header().Set(headerCurrent, "1")
	}
	if !isCurrent || api.IsListingInDoubt(fe.cfg.Catalog, object.Name(subject).Bucket()) {
		w.Header().Set(reply.HeaderStale, "1")
	}
	if err == nil {
		w.Header().Set(headerPosition, reply.Decimal(position))
		reply.JSON(w, http.StatusOK, p)
	}
	return err
}

// mayList refuses to give a bucket's names, unless to its publishers or, if all of it is public, to an observer.
func (fe *Frontend) mayList(grant access.Grant, host, bucket string) error {
	at := fe.resolveAs(resolve.Named, host, bucket+"/")
	if at.IsForeign {
		return api.ErrForeign(bucket)
	}
	if grant.MayObserve() == nil && !fe.cfg.Gate.IsPrivate(at.Target.Name) {
		return nil
	}
	return grant.MayPublish(bucket)
}

func (fe *Frontend) listNames(p *page, prefix string, query url.Values, visible func(bucket string) bool) {
	list := fe.cfg.Catalog.List
	if query.Has("queries") {
		list = fe.cfg.Purger.ListWithQueries
	}
	records := api.ListVisible(list, prefix, query.Get("after"), pageRecords, visible)
	for _, rec := range records {
		if !rec.Deleted {
			p.Objects = append(p.Objects, fe.entryOf(rec))
		}
	}
	if len(records) == pageRecords {
		p.Next = string(records[pageRecords-1].Name)
	}
}

func (fe *Frontend) listVersions(p *page, subject string, query url.Values) error {
	name, err := object.ParseName(subject)
	if err != nil {
		return err
	}
	below := uint64(math.MaxUint64)
	if after := query.Get("after"); after != "" {
		below, err = strconv.ParseUint(after, 10, 64)
		if err != nil {
			return object.Refuse(object.Malformed, "?after= must be a version number, not %q", after)
		}
	}
	for rec, ok := fe.cfg.Catalog.Before(name, object.Version(below)); ok; rec, ok = fe.cfg.Catalog.Before(name, rec.Version) {
		p.Objects = append(p.Objects, fe.entryOf(rec))
		if len(p.Objects) == pageRecords {
			p.Next = reply.Decimal(rec.Version)
			break
		}
	}
	return nil
}
