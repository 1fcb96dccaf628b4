package s3

import (
	"maps"
	"strings"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/frontend/resolve"
	"harborline.example/tidewater/internal/object"
)

// serveByOneView serves a request. A read begins again, by another view, if its box turns out to be
// behind, or catches up and then has other settings.
func (c *call) serveByOneView() (err error) {
	unserved := *c
	for range api.MaxResolutions {
		err = c.serve()
		outdated := api.AsOutdated(err)
		if outdated == nil {
			break
		}
		maps.DeleteFunc(c.w.Header(), func(name string, _ []string) bool {
			return strings.HasPrefix(name, "Access-Control-") || name == "Vary"
		})
		*c = unserved
		c.excerpt = outdated.Excerpt
		c.Catalog = api.ViewOf(c.Catalog, c.excerpt)
	}
	return err
}

// resolve says what the request is of. No site's rules hold at this port.
func (c *call) resolve() (r resolve.Result) {
	q := resolve.Request{Way: resolve.Named, Host: api.HostIn(c.r.Host), Path: strings.TrimPrefix(c.r.URL.Path, "/")}
	r.Resolve(c.Catalog, nil, q, resolve.Client{})
	return r
}

// checkResolved refuses a read that has found a version, or none, if its settings have changed meanwhile.
func (c *call) checkResolved(found object.Version) error {
	if c.resolved.MayBeOutdated(c.Catalog, found) && !c.resolved.IsAtSameSite(new(c.resolve())) {
		return &api.Outdated{Excerpt: c.excerpt}
	}
	return nil
}
