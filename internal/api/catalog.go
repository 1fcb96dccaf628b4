package api

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/object"
)

// A Catalog is this box's copy of the ledger, for listings. Only what takes a context may wait on the network.
type Catalog interface {
	Hosts
	// CaughtUp refuses while nothing may be answered from the catalogue, not even as stale.
	CaughtUp(ctx context.Context) error
	// Regained is the part of CaughtUp that refuses while the catalogue lacks entries that the box once had.
	Regained(ctx context.Context) error
	// WithCatchUpTime is context.WithTimeout for a wait for entries, but does not count the time that the box's disk takes over them.
	WithCatchUpTime(context.Context, time.Duration) (context.Context, context.CancelFunc)
	// Now is the date, as far as possible by the voters' clocks and not this box's. Signatures expire by it.
	Now() time.Time
	// Latest is the latest that the date may be, if this box's own clock is wrong. Otherwise it is Now.
	Latest() time.Time
	// Date is the voters' date. Until it is current it is only a lower bound, and Now may be a wrong clock's.
	Date() (date time.Time, current bool)
	// Forgotten is the version to give with a 404 for a name that has no record.
	Forgotten(object.Name) object.Version
	// ForgottenSize is at least that of any version that a name had before it was last forgotten.
	ForgottenSize(object.Name) int64
	// WasCompleted reports whether a multipart upload that began after a position has been published, if that is still known.
	WasCompleted(name object.Name, uploadID string, since object.Version) (was, isKnown bool)
	// OutcomeOf finds what became of a marked write.
	OutcomeOf(write object.ReceiptID) (_ object.WriteOutcome, isSettled bool)
	// RefuseMarked makes the refusal of one try of a marked write the outcome of all, unless they have one. It gives the outcome that stands.
	RefuseMarked(context.Context, *object.WriteMark, object.Reason) (object.WriteOutcome, error)
	// Fresh reports whether the box has caught up with the ledger lately.
	Fresh(ctx context.Context) bool
	// AwaitFresh is Fresh for a write. It waits out an election, or the moment after a heal.
	AwaitFresh(ctx context.Context) bool
	// IsUnconfirmed reports whether a recovery, which no operator has confirmed, may have given up what followed a position.
	IsUnconfirmed(object.Version) bool
	// Position is how far the box has got in the ledger.
	Position() object.Version
	// Bucket is a bucket's settings. It is cheap enough for every read.
	Bucket(name string) object.Bucket
	// HostFreed is a position since which a host name that is no bucket's has been so, or zero if it never was one's.
	HostFreed(host string) object.Version
	// RulesSince is the release in which a bucket's _headers or _redirects last changed, or zero.
	RulesSince(bucket string) object.Version
	// IsInRelease reports whether a staged version is a name's file in its bucket's present release.
	IsInRelease(name object.Name, stored object.Version) bool
	// HeadersOf is the text of the _headers that one of a bucket's releases had, if that is still known.
	HeadersOf(bucket string, release object.Version) (text string, known bool)
	// Newest is a name's newest record, which may be a deletion.
	Newest(object.Name) (object.Record, bool)
	// Before is a name's newest unreleased record below a version.
	Before(object.Name, object.Version) (object.Record, bool)
	// At finds one of a name's unreleased versions.
	At(object.Name, object.Version) (object.Record, bool)
	// LatestNumber is a version's own number, or that of its latest repeat by an S3 undo.
	LatestNumber(object.Name, object.Version) object.Version
	// List is the newest record of each name that has the prefix and sorts after after, deletions included.
	List(prefix, after string, limit int) []object.Record
}

// ErrUndated refuses a request that is good but for its date, while the box can't tell whether that has passed.
var ErrUndated = access.ErrUndated

// AwaitSettings is a door's first step, before it looks at a token or a bucket's settings. After a start or a pause it waits briefly
// for news. It refuses if the box has lost settings that it once knew, as with an old or empty disk.
func AwaitSettings(ctx context.Context, catalog Catalog) error {
	ctx = context.WithoutCancel(ctx) // a client may send a whole write, and leave
	catalog.Fresh(ctx)
	return catalog.Regained(ctx)
}

// IsListingInDoubt reports whether a recovery, which no operator has confirmed, may have given up
// names that a bucket's listing would have. What is in lost+found is adopted anew after one.
func IsListingInDoubt(catalog Catalog, bucket string) bool {
	return bucket != object.LostFound && catalog.IsUnconfirmed(0)
}
