package api

import (
	"context"

	"harborline.example/tidewater/internal/object"
)

// HeaderIdempotencyKey marks the tries of one request, so that only one of them takes effect.
const HeaderIdempotencyKey = "Idempotency-Key"

// A Routing goes with a call to which a site's rule has led, so that one release's rule runs no later release's module.
type Routing struct {
	Release object.Version
	// URI is the path and query that the client sent, before the rule changed them.
	URI string
	// HasNoRule is set if the path leads to no service now. The call is then only answered if it is the retry of one that a rule led.
	HasNoRule bool
	// IsOutdated is set, in place of an answer, once this box has such a later release, or for a call with no rule that is no retry.
	// Nothing has run, and the request has its whole body.
	IsOutdated bool
}

// UnknownService stands for the one that answered a retry's first try, in a bucket where that is no longer to be found.
func UnknownService(bucket string) object.Name { return object.Name(bucket + "/.wasm") }

// RouteOf is the route of a call to one of a bucket's services, at the host name in a Host header.
func (r *Routing) RouteOf(hosts Hosts, header, bucket string) object.Route {
	if r.Release != 0 {
		return object.Route{Host: HostIn(header), Bucket: bucket, Release: r.Release}
	}
	if BucketAtHost(hosts, header) != bucket {
		bucket = ""
	}
	return object.RouteAt(HostIn(header), bucket)
}

type routingKey struct{}

// WithRouting attaches a Routing to a call's context.
func WithRouting(ctx context.Context, r *Routing) context.Context {
	return context.WithValue(ctx, routingKey{}, r)
}

// RoutingOf finds a call's Routing. One that no rule has led to has no release.
func RoutingOf(ctx context.Context) *Routing {
	if r, ok := ctx.Value(routingKey{}).(*Routing); ok {
		return r
	}
	return new(Routing)
}
