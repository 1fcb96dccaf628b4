package web

import (
	"context"
	"net/http"
	"sync"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/frontend/resolve"
	"harborline.example/tidewater/internal/object"
)

// by is the Frontend for a request that is resolved by an excerpt, or fe itself if that is nil.
// It has no other catalogue, so nothing in its answer can be of the box's own.
func (fe *Frontend) by(x *object.Excerpt) *Frontend {
	if x == nil {
		return fe
	}
	by := *fe
	by.excerpt = x
	by.cfg.Catalog = api.ViewOf(fe.cfg.Catalog, x)
	by.cfg.Gate = fe.cfg.Gate.In(x)
	by.releases = fe.excerptReleases
	return &by
}

// resolveAs resolves a request whose path leads to its name in a way that needs no client.
func (fe *Frontend) resolveAs(way resolve.Way, header, path string) (r resolve.Result) {
	r.Resolve(fe.cfg.Catalog, fe.releases, resolve.Request{Way: way, Host: api.HostIn(header), Path: path}, resolve.Client{})
	return r
}

// siteAt is what a Host header stands for. It is for counting and shedding, which decide no answer.
func (fe *Frontend) siteAt(header string) resolve.Site {
	return fe.resolveAs(resolve.Literal, header, "").Site
}

// resolved marks a query as one whose door will resolve it again if it must.
func (fe *Frontend) resolved(q *api.Query, header string) {
	q.Host = api.HostIn(header)
	q.IsResolved = true
	q.Excerpt = fe.excerpt
}

// checkView is api.CheckView at the host name in a Host header.
func (fe *Frontend) checkView(ctx context.Context, header string, name object.Name, proof api.Proof) error {
	q := api.Query{Name: name, Proof: proof}
	fe.resolved(&q, header)
	return api.CheckView(ctx, fe.cfg.Reader, &q)
}

// newestFor is the Frontend that has the newest settings of a bucket that this box can get.
func (fe *Frontend) newestFor(r *http.Request, bucket string) (*Frontend, error) {
	proof := api.Proof{Authorization: first(r.Header, "Authorization")}
	by := fe
	var err error
	for range api.MaxResolutions {
		err = by.checkView(r.Context(), r.Host, object.Name(bucket+"/"), proof)
		outdated := api.AsOutdated(err)
		if outdated == nil {
			break
		}
		by = fe.by(outdated.Excerpt)
	}
	return by, err
}

// parsedReleases keeps the latest release of each site, so that no read but the first parses its rules.
type parsedReleases struct {
	// isOfExcerpts is set if each view knows only some of a release's files.
	isOfExcerpts bool
	byBucket     sync.Map
}

// Of goes by the rules' text too, since two histories may have one number for different releases.
func (p *parsedReleases) Of(view resolve.View, bucket string, number object.Version, stored *object.SiteRules) *resolve.Release {
	var text object.RuleFiles
	if stored != nil {
		text = stored.RuleFiles
	}
	entry, _ := p.byBucket.Load(bucket)
	known, ok := entry.(*resolve.Release)
	if !ok || known.Number != number || known.Text != text {
		known = resolve.ParseRelease(view, bucket, number, stored)
		p.byBucket.Store(bucket, known)
	}
	if p.isOfExcerpts {
		known = new(*known)
		known.Has = view.IsInRelease
	}
	return known
}
