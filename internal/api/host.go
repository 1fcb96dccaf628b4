package api

import (
	"context"
	"strings"
	"time"

	"harborline.example/tidewater/internal/object"
)

// hostConfirmWait is how long a box tries to make sure whose a host name is. It is as long as for a name that doesn't exist.
const hostConfirmWait = 1500 * time.Millisecond

// Hosts is the part of the ledger that knows the buckets' host names.
type Hosts interface {
	// BucketAt finds the bucket that has a host name, which must be in lower case and without a port.
	BucketAt(host string) (name string, ok bool)
	// Confirm returns once the box has everything that was committed before the call, or enough holds, or with ctx's error.
	Confirm(ctx context.Context, enough func() bool) error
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
	return ErrForeign(bucket)
}

// ErrForeign refuses a path that names a bucket at another's host name.
func ErrForeign(bucket string) error {
	return object.Refuse(object.NotFound, "this host name serves only its own bucket; ask for bucket %q at another", bucket)
}

var errHostUnsure = object.Refuse(object.NotNow, "this host name was another bucket's, and this box can't tell whether it still is; try again, or try another box")

// ConfirmHost is CheckHost for a read. It makes sure before it gives a 404, since the host name may have been freed or
// moved, and the client been served there by another box.
func ConfirmHost(ctx context.Context, hosts Hosts, header, bucket string) error {
	if CheckHost(hosts, header, bucket) == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, hostConfirmWait)
	defer cancel()
	err := hosts.Confirm(ctx, func() bool { return CheckHost(hosts, header, bucket) == nil })
	if err != nil {
		return errHostUnsure
	}
	return CheckHost(hosts, header, bucket)
}
