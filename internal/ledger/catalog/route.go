package catalog

import "harborline.example/tidewater/internal/object"

// RoutesHold reports whether each of a request's routes is right by this catalogue.
func (c *Catalog) RoutesHold(routes []object.Route) bool {
	return c.mirror().buckets.routesHold(routes)
}

func (index *bucketIndex) routesHold(routes []object.Route) bool {
	for _, route := range routes {
		owner := index.byHost.get(route.Host)
		if !route.Holds(owner, index.byName.get(owner)) {
			return false
		}
	}
	return true
}
