package object

import (
	"fmt"
	"slices"

	"harborline.example/tidewater/internal/roster"
)

// A Version is a position in the ledger, so it identifies one publish or deletion in the whole network, not just
// within a name. Only the names that change in one step, as a release's do, share one. Zero means none.
type Version uint64

// An UploadID names a publish's bytes from before the ledger has given it a Version.
type UploadID [16]byte

// A Record is the ledger's entry for one version of a name. Only its holders and its Stub ever change.
type Record struct {
	Name    Name    `cbor:"1,keyasint"`
	Version Version `cbor:"2,keyasint,omitempty"`
	// Deleted marks a deletion, which has no bytes.
	Deleted bool  `cbor:"3,keyasint,omitempty"`
	Size    int64 `cbor:"4,keyasint,omitempty"`
	// Root is the Root of the version's ChunkHashes.
	Root   Hash     `cbor:"5,keyasint,omitzero"`
	Upload UploadID `cbor:"6,keyasint,omitzero"`
	// Holders are the boxes that the ledger names for the floor copies: three that should have one, and then any that may still.
	// In a Record that was kept, they may be out of date.
	Holders []roster.Box `cbor:"7,keyasint,omitempty"`
	// Copyset is the one that the version is in. Holders are then its Names, which the catalogue fills in as the record is read.
	Copyset CopysetID `cbor:"112,keyasint,omitempty"`
	// Manifest is set in a large version, and in a link to one. It is never modified.
	Manifest Manifest `cbor:"113,keyasint,omitempty"`

	ContentType string `cbor:"8,keyasint,omitempty"`
	// PublishedUnixMs orders nothing, and nothing is deleted by it.
	PublishedUnixMs int64 `cbor:"9,keyasint,omitempty"`
	// MD5 and Parts make up the ETag that S3 tools expect. Parts is zero unless the upload was multipart.
	MD5   [16]byte `cbor:"10,keyasint,omitzero"`
	Parts int      `cbor:"11,keyasint,omitempty"`
	// Meta holds the publisher's own headers, by lower-case name.
	Meta map[string]string `cbor:"12,keyasint,omitempty"`
	// Previous is the version that was the name's newest just before this one, or zero.
	Previous Version `cbor:"13,keyasint,omitempty"`
	// Stub is set once Previous has been erased, if an earlier version was still kept.
	Stub *Stub `cbor:"61,keyasint,omitempty"`
	// ElapsedMs is the ledger's own time when the record was committed, from which the ledger works out its age.
	ElapsedMs int64 `cbor:"14,keyasint,omitempty"`
	// Tags are S3's, as a query string. TagsKey has any that have replaced them.
	Tags string `cbor:"15,keyasint,omitempty"`
	// Multipart is the S3 upload that made the version, by which a repeat of its completion is recognised.
	// In a version that an S3 undo published, it is a RepeatMark.
	Multipart string `cbor:"16,keyasint,omitempty"`
	// BeganUnixMs is when an S3 upload began. The ledger turns it into Dating.
	BeganUnixMs int64 `cbor:"17,keyasint,omitempty"`
	// Copied is set in the entry of an S3 copy. The ledger uses it for Dating, and doesn't keep it.
	Copied *Source `cbor:"210,keyasint,omitempty"`
	// Dating is nil until the record is committed, and in one from before format 4.
	Dating *Dating `cbor:"60,keyasint,omitempty"`
	// Origin is set if the record only repeats what the bucket's origin said, and so is to be refreshed. A publisher's never is.
	Origin *Origin `cbor:"20,keyasint,omitempty"`
	// Unvetted marks bytes that no publisher has sent: a service wrote them, or they were copied from
	// such bytes or from an origin's. It is kept from the ledger's format 7. See IsUnvetted.
	Unvetted bool `cbor:"220,keyasint,omitempty"`
	// Staged marks a version that is not its name's to read: a file that waits for a release, or a compressed variant.
	Staged bool `cbor:"21,keyasint,omitempty"`
	// StagedBy is the ID of the token that staged a deploy's file. The ledger sets it, from its format 7.
	StagedBy string `cbor:"221,keyasint,omitempty"`
	// Slot is set only in an entry. A staged version joins that staging, and any other completes it.
	Slot Slot `cbor:"114,keyasint,omitzero"`
	// Stored is the staged version that has the bytes, if this record is a release's link to it.
	Stored  Version `cbor:"22,keyasint,omitempty"`
	Encoded Encoded `cbor:"23,keyasint,omitzero"`
	// IdleMs is how long before a deletion its name was last published. An earlier build left it zero.
	IdleMs int64 `cbor:"24,keyasint,omitempty"`
	// NamedAt is the position at which a holder was last added, before format 4. Keys 31 and 32 were in use then too.
	NamedAt Version `cbor:"30,keyasint,omitempty"`
}

// ModuleTags are the Tags that stand for Unvetted in a .wasm from before the ledger's format 7.
const ModuleTags = "written-by=service"

// IsUnvetted reports whether a stranger may have chosen the record's bytes, which are therefore never
// run. Whatever publishes a record's bytes again must pass this on.
func (r *Record) IsUnvetted() bool { return r.Unvetted || r.Origin != nil || r.Tags == ModuleTags }

// TagsPrefix begins every TagsKey.
const TagsPrefix = "tags/"

// TagsKey is the ledger's setting for a version's later tags. The ledger deletes it with the version.
func (r *Record) TagsKey() string {
	name := Sum([]byte(r.Name)) // the name itself may be as long as a key
	return fmt.Sprintf(TagsPrefix+"%d/%x", r.Version, name[:16])
}

// An Origin is how to refresh a record.
type Origin struct {
	// LifetimeMs is how long after it was published.
	LifetimeMs int64 `cbor:"1,keyasint,omitempty"`
	// ETag and LastModified are the origin's own.
	ETag         string `cbor:"2,keyasint,omitempty"`
	LastModified string `cbor:"3,keyasint,omitempty"`
	// Purged is the latest purge of the name that was known before the origin was asked. Any later one calls for a refresh.
	Purged Version `cbor:"4,keyasint,omitempty"`
	// EncodedBytes counts toward the bucket's quota, in the entries that have it. Set it no more: not every build reads it.
	EncodedBytes int64 `cbor:"5,keyasint,omitempty"`
	// Server is a hash of the URL of the origin that gave the answer. An earlier build left it zero.
	Server uint64 `cbor:"6,keyasint,omitempty"`
	// IsShareable is set from the ledger's format 5 on. Before that, an answer that set a cookie was published if it had a max-age.
	IsShareable bool `cbor:"7,keyasint,omitempty"`
	// ToCDNs are the caching directives that readers are not sent. They too are kept from format 5 on.
	ToCDNs string `cbor:"8,keyasint,omitempty"`
}

// A Condition is what must be true of a name's newest record for a write to go ahead.
// The ledger tests it at the write's own position. The zero Condition always holds.
type Condition struct {
	// Absent requires that the name has no version, or is deleted.
	Absent bool `cbor:"1,keyasint,omitempty"`
	// Present requires that the name has a version and is not deleted.
	Present bool `cbor:"2,keyasint,omitempty"`
	// OneOf, unless empty, requires that the name is present at one of these versions.
	OneOf []Version `cbor:"3,keyasint,omitempty"`
	// Below, unless zero, requires that the name has no record this new, not even a deletion.
	Below Version `cbor:"4,keyasint,omitempty"`
	// Sender, if set, is the client that the write must not outlive: it gives the write its Fence. It stays at its own box.
	Sender Sender `cbor:"-"`
}

// Never is the condition that no name meets. A write that has it is refused, and so is any later try of the same request.
func Never() Condition { return Condition{Absent: true, Present: true} }

// Holds reports whether the condition is met. newest is the zero Record for a name never published.
func (c Condition) Holds(newest Record) bool {
	present := newest.Version != 0 && !newest.Deleted
	switch {
	case c.Absent && present:
		return false
	case c.Present && !present:
		return false
	case c.Below != 0 && newest.Version >= c.Below:
		return false
	}
	return len(c.OneOf) == 0 || present && slices.Contains(c.OneOf, newest.Version)
}

// A Span is Length bytes of an object, from Offset.
type Span struct{ Offset, Length int64 }

// End is the offset just past the span.
func (s Span) End() int64 { return s.Offset + s.Length }
