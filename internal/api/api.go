// Package api is the one read-and-publish interface behind a box's frontends.
// The packages under frontend translate a protocol to this interface, and decide nothing.
//
// Every error is an *object.Refusal, or is to be treated as one by object.AsRefusal.
package api

import (
	"context"
	"io"
	"time"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/buffer"
)

// A Reader chooses the version that a client gets, and finds its bytes.
type Reader interface {
	// Open returns once the first bytes are in hand and verified, so a frontend sends no
	// header that it may have to take back. ctx bounds the whole read, Body included.
	Open(ctx context.Context, q Query) (Answer, error)
}

// A Query asks for a name. With no other field set, it asks for all of the newest version.
type Query struct {
	Name object.Name
	// Version, if set, is the only version that will do.
	Version object.Version
	// MinVersion, if set, is the oldest version that will do.
	MinVersion object.Version
	// SawLost is set if the client has seen the name at a position that this ledger lacks. MinVersion is then at least that,
	// and the name can't be said never to have been published.
	SawLost bool
	// MinPosition, if set, is a position in the ledger. Nothing will do that is older
	// than the name's newest version at or below it.
	MinPosition object.Version
	// Span, if set, says which bytes of a candidate version the client needs: it depends on
	// the version through If-Range, If-None-Match and suffix ranges. It may be called for
	// several candidates. An empty span fetches nothing, and is not demand.
	Span func(object.Record) object.Span
	// Encoding, if set, is the variant that the client prefers. Span must then be of all the bytes, or none.
	Encoding object.Encoding
	// Host is the host name that the request came by, if any.
	Host string
	// IsResolved is set by a door that can resolve its request again, after an Outdated. Excerpt is
	// what it has resolved it by, or nil for the box's own catalogue.
	IsResolved bool
	Excerpt    *object.Excerpt
	// Spent is how long the request had waited when its door resolved it again.
	Spent time.Duration
	// StandsFor are the other names that the door has looked at on the way to this one.
	StandsFor []object.Name
	// RestsOn are those that an origin's reader has. It goes by the box's own catalogue, so an
	// excerpt counts only if they are unchanged.
	RestsOn []object.Name
	// OnePartOfMany is set if the client may want the rest of whichever version it gets. An older
	// version then stands in for all of the newest, or for none of it.
	OnePartOfMany bool
	// Peek asks what a read would answer without reading: it fetches nothing, and is not demand.
	Peek bool
	// OnlySettings is set if all that is wanted is that the box's settings are as new as the client's bounds. Either an answer
	// or NotFound says that they are, and the latter then says nothing of the name.
	OnlySettings bool
	// Patience is how long the client would rather wait than be refused, or broken off, while no copy can be reached.
	Patience time.Duration
	// RefreshBy, if set, is when the read stops waiting for an origin to confirm an overdue copy, and takes that, marked stale.
	RefreshBy time.Time
	// ForCondition, with Peek, says that a write will go by the answer. In a bucket with an origin, it is refused rather than stale.
	ForCondition bool
	// WantsCheck says that the client has asked caches to check their copies. It is heeded where
	// an origin gave no lifetime.
	WantsCheck bool
	// Asked is how the client spelt the name. Only a bucket's origin is told.
	Asked Spelling
	// Interim, if set, is how a patient client is told that its read is in hand.
	Interim Interim
	// Proof matters only in a private bucket.
	Proof Proof
}

// A Spelling is a request for a name, as its client wrote it. It has no bearing on a read of any other name, such as a fallback.
type Spelling struct {
	Name object.Name
	// Path is escaped, and begins after the bucket. Query has none of the box's own parameters.
	Path, Query string
}

// An Interim sends a client a sign of life ahead of its answer. It is called on another goroutine, but only while Open is running.
type Interim interface{ Processing() }

// A Proof is the parts of a request that may show a right to read, as the client sent them.
type Proof struct {
	RawQuery, Authorization, Cookies string
	// Grant is set if the frontend has checked credentials of its own kind.
	Grant *access.Grant
}

// A Source is where a read's first bytes were when the request came.
type Source string

const (
	FromBox    Source = "box"
	FromSite   Source = "site"
	FromRemote Source = "remote"
)

// An Answer is one version, and the bytes asked of it.
type Answer struct {
	Record object.Record
	// Encoding is the variant that the bytes are in, and that Span is of.
	Encoding object.Encoding
	Span     object.Span
	Source   Source
	// Stale is set when the box knows of a newer version that it can't reach, or can't tell.
	Stale bool
	// Age is how much of its lifetime an origin's answer has used.
	Age time.Duration
	// Private is set when no shared cache may keep the answer.
	Private bool
	// First is the start of the span: all of it, for a small object. It is empty for a Peek.
	// It is shared with other readers, so do not modify it.
	First []byte
	// FirstRef keeps First from being reused. Erasing it, once First has been sent, spares the collector.
	FirstRef buffer.Ref
	// Rest is the remainder of the span, or nil if there is none. The caller must close it.
	Rest Body
}

// A Body yields verified bytes in order.
type Body interface {
	// Next returns the next bytes, which must not be modified, or io.EOF after the last.
	// They last only until the next call of Next. After any other error the frontend must break the transfer off.
	Next() ([]byte, error)
	Close()
}

// A Publisher changes what names mean. The frontend has already checked the client's credentials.
// Each call bounds its own time: a whole request takes effect even if its client has left, so ctx may never end.
type Publisher interface {
	// Publish returns once the version is saved: its bytes and record are on three boxes in two sites.
	Publish(ctx context.Context, u Upload) (object.Record, error)
	// Delete records a deletion as the name's newest version. Earlier versions stay.
	Delete(ctx context.Context, name object.Name, c object.Condition) (object.Record, error)
	// Erase gives up one version for good. If that was the name's newest, it returns the
	// deletion that was recorded in its place; otherwise the zero Record.
	Erase(ctx context.Context, name object.Name, v object.Version) (object.Record, error)
}

// An Unanswered is the error of a Publish whose record has gone to the ledger. It may have been committed, or may be yet.
type Unanswered struct {
	Err error
	// Settle returns nil once the record can't commit any more, and this box's catalogue has it if it did.
	Settle func(context.Context) error
}

func (u *Unanswered) Error() string { return u.Err.Error() }

func (u *Unanswered) Unwrap() error { return u.Err }

// A Releaser changes many names of a bucket at once. It is used as a Publisher is.
type Releaser interface {
	// CatchUp returns once the box has everything that was acknowledged before the call, or else refuses.
	CatchUp(context.Context) error
	// Staged returns a name's latest staged versions, newest first.
	Staged(object.Name) []object.Record
	// Deploy makes staged versions the bucket's next release, and returns its number once that is saved.
	// If request is not empty, and is that of a recent release, it changes nothing. Unless replaces is zero, it must be the present release.
	Deploy(ctx context.Context, bucket string, files []object.Version, rules object.SiteRules, request string, replaces object.Version) (object.Version, error)
	// Repeat returns the release that a request has made already, once that is saved, or zero if the box knows of none.
	Repeat(ctx context.Context, bucket, request string) (object.Version, error)
	// Earlier describes the last release that differs from the present one. It refuses if there is none, or the bucket is not settled.
	Earlier(bucket string) (object.Release, error)

	// Package ledger describes the rest.

	Lookup(object.Version) (object.Record, bool)
	Drop(ctx context.Context, name object.Name, link object.Version) error
	LeftOut(bucket string, rollback object.Version) []string
	WasRemovedSince(bucket string, release object.Release) bool
	AwaitSettled(ctx context.Context, bucket string) error
	HasStagings() bool
	OpenStaging(context.Context, object.Staging) error
	AbortStaging(ctx context.Context, bucket string, id object.StagingID) error
	Staging(bucket string, id object.StagingID) (object.Staging, bool)
	Stagings(bucket string) []object.Staging
	Manifest(bucket string, id object.StagingID, keys object.KeyRange, limit int) []object.ReleaseFile
	Amend(ctx context.Context, bucket string, id object.StagingID, keys object.KeyRange, files []object.ReleaseFile) (differed bool, _ error)
	Release(context.Context, object.ReleaseOrder) (object.Version, error)
}

// A Purger has what a bucket has pulled from its origin checked with it. It is used as a Publisher is.
type Purger interface {
	Purge(ctx context.Context, bucket, prefix string) error
}

// A Census asks the holders of some versions whether they still have them. Each call bounds its own time.
type Census interface {
	// BelowFloor returns those for which three boxes in two sites did not vouch, having read their copies again.
	BelowFloor(ctx context.Context, versions []object.Version) map[object.Version]bool
	// BelowFloorOfMany is BelowFloor for a part of a large release. Copies that were made within a day are only looked at.
	BelowFloorOfMany(ctx context.Context, versions []object.Version) map[object.Version]bool
	// Unreachable returns those for which no box vouched.
	Unreachable(ctx context.Context, versions []object.Version) map[object.Version]bool
}

// TrustedHolders are the trusted boxes, one of which must have a version before it is acknowledged. Publish sees to that itself.
// A request that acknowledges versions which an earlier one recorded must ask, since that may have failed.
type TrustedHolders interface {
	// Withheld has a first copy made of each version that lacks one. It returns those that still need one.
	Withheld(ctx context.Context, versions []object.Version) map[object.Version]bool
}

// ErrWithheld refuses to acknowledge a version of which the trusted holders could make no copy.
func ErrWithheld(v object.Version) error {
	return object.Refuse(object.NotNow, "version %d was recorded, but no trusted box could get a copy of it: publish it again", v)
}

// An Upload is a version on its way in.
type Upload struct {
	Name object.Name
	// Size is the length of Body, or -1 if the client didn't say.
	Size int64
	// Body is read to io.EOF before anything is committed, so an error from it
	// (a cut-off upload, a wrong checksum) publishes nothing. A Refusal is passed on as it is.
	Body        io.Reader
	Condition   object.Condition
	ContentType string
	Meta        map[string]string
	// Parts and PartsMD5 are set for an S3 multipart upload, whose ETag is not the MD5 of its bytes.
	Parts    int
	PartsMD5 [16]byte
	// Tags, Multipart, BeganUnixMs and Copied are as in object.Record.
	Tags, Multipart string
	BeganUnixMs     int64
	Copied          *object.Source
	// Origin is set for bytes from the bucket's origin.
	Origin *object.Origin
	// Unvetted is as in object.Record.
	Unvetted bool
	// KnownRoot, unless zero, is the Root of a version that has the same bytes. A large version takes
	// it, since its own would depend on how it was cut.
	KnownRoot object.Hash
	// Compressible is set if the origin would have compressed the bytes, whatever their type.
	Compressible bool
	// Staged saves the version without making it the name's newest. IsEncoded says that it is a compressed variant.
	Staged, IsEncoded bool
	// Slot is as in object.Record.
	Slot object.Slot
	// Encoded names the version's own compressed variants.
	Encoded object.Encoded
	// Joined, if set, takes the place of Body. PartsMD5 is then set, whatever Parts is.
	Joined *Joined
	// Instead, if set, is called when Body has ended. If it gives an upload, the bytes are saved as that one's.
	Instead func(Digests) (*Upload, error)
	// Permit, if set, is called when the bytes are safe, just before the commit. It may wait. An error publishes nothing.
	Permit func() error
	// Patience is how much longer than usual the saved bytes are kept for their commit, since Permit may wait that long.
	Patience time.Duration
	// Waited is how long the upload stood in line before its body could be read.
	Waited time.Duration
}

// ErrRerouted refuses a read whose least version can only be met by the position at which its bucket's origin was taken away.
var ErrRerouted = object.Refuse(object.NotNow, "since its origin was taken away, this URL stands for an older object than the least version asked for; ask again without that")
