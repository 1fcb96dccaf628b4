package object

import "cmp"

// A Route is what a write took its request's host name to stand for. The ledger tests it at the
// write's own position, since the box that took the request may have been behind.
type Route struct {
	// Bucket is empty if the host name was no bucket's.
	Host   string `cbor:"1,keyasint"`
	Bucket string `cbor:"2,keyasint,omitempty"`
	// Release is set if one of that release's rules led the request to a service.
	Release Version `cbor:"3,keyasint,omitempty"`
}

// RouteAt is the route of a request at a host name that stands for a bucket, or for none. It is
// zero at an address, which no bucket can have.
func RouteAt(host, bucket string) Route {
	if !IsHostName(host) {
		return Route{}
	}
	return Route{Host: host, Bucket: bucket}
}

// Holds reports whether a route is still right, given the bucket that now has its host name, if
// any, and that bucket's settings.
func (r Route) Holds(owner string, settings Bucket) bool {
	if owner != r.Bucket {
		return false
	}
	return r.Release == 0 || settings.Rules != nil && cmp.Or(settings.Rules.Since, settings.Release) <= r.Release
}

// ErrRouteChanged refuses a write whose Route no longer holds.
var ErrRouteChanged = Refuse(NotNow, "this host name now stands for another bucket, or has other rules, so nothing was written; try again")
