package api

import (
	"strings"

	"harborline.example/tidewater/internal/object"
)

// Hosts is the part of the ledger that knows the buckets' host names.
type Hosts interface {
	// BucketAt finds the bucket that has a host name, which must be in lower case and without a port.
	BucketAt(host string) (name string, ok bool)
}

// BucketAtHost is the bucket whose host name is in a Host header, or "" if it is no bucket's.
func BucketAtHost(hosts Hosts, header string) string {
	bucket, _ := hosts.BucketAt(HostIn(header))
	return bucket
}

// HostIn gives the name in a Host header, spelt as settings hold it.
func HostIn(header string) string {
	host, _, _ := strings.Cut(header, ":")
	return object.CanonicalHost(host)
}

// CheckHost refuses to serve a bucket at another bucket's host name, where a browser would give its pages the other's
// cookies. A box that is catching up may not know the name yet, so call it again after anything that may have waited.
func CheckHost(hosts Hosts, header, bucket string) error {
	owner := BucketAtHost(hosts, header)
	if owner == "" || owner == bucket {
		return nil
	}
	return object.Refuse(object.NotFound, "this host name serves only its own bucket; ask for bucket %q at another", bucket)
}
