package object

import (
	"strings"
	"time"
)

// A Staging holds the staged versions of one unfinished upload: a deploy's files, or a large
// version's parts. The ledger has it, so it outlives any box, and any trusted box can go on with it.
type Staging struct {
	ID StagingID `cbor:"1,keyasint"`
	// Name is what the upload will become. A deploy's has a bucket and no key.
	Name Name        `cbor:"2,keyasint"`
	Kind StagingKind `cbor:"3,keyasint,omitempty"`
	// LeaseMs is how long it may go unused. Zero stands for DefaultLease.
	LeaseMs int64 `cbor:"4,keyasint,omitempty"`
	// Note is its opener's own. Every box can read it.
	Note        []byte `cbor:"5,keyasint,omitempty"`
	BeganUnixMs int64  `cbor:"6,keyasint,omitempty"`

	// The ledger keeps the rest.

	// Members counts the versions that it holds, and Bytes adds up their sizes.
	Members int64 `cbor:"7,keyasint,omitempty"`
	Bytes   int64 `cbor:"8,keyasint,omitempty"`
	// Touched is the position of its last use, and TouchedMs the ledger's time then.
	Touched   Version `cbor:"9,keyasint,omitempty"`
	TouchedMs int64   `cbor:"10,keyasint,omitempty"`
	// Amended counts the keys that a deploy has given a saved file, or dropped, and had not uploaded.
	Amended int64 `cbor:"11,keyasint,omitempty"`
}

// A StagingID tells a Staging from its bucket's others. It has only ASCII letters and digits, as crypto/rand.Text has.
type StagingID string

// A StagingKind says which door opened a Staging.
type StagingKind uint8

// The numbers are in the ledger.
const (
	StagingDeploy StagingKind = iota + 1
	StagingPut
	StagingMultipart
)

const (
	// DefaultLease lets an upload be resumed the next morning, and MaxLease after a holiday.
	DefaultLease = 24 * time.Hour
	MaxLease     = 7 * DefaultLease
	// MaxNoteBytes has room for a version's headers.
	MaxNoteBytes      = 16 << 10
	maxStagingIDBytes = 64
)

// A Slot is a place in a Staging. Labels sort as bytes, and have at most MaxKeyBytes.
type Slot struct {
	Staging StagingID `cbor:"1,keyasint"`
	Label   string    `cbor:"2,keyasint,omitempty"`
}

// A StagedMember is a version that a Staging holds.
type StagedMember struct {
	Label  string
	Record Record
}

// Check refuses a malformed ID.
func (id StagingID) Check() error {
	isOther := func(r rune) bool { return (r < '0' || r > '9') && (r < 'a' || r > 'z') && (r < 'A' || r > 'Z') }
	if id == "" || len(id) > maxStagingIDBytes || strings.ContainsFunc(string(id), isOther) {
		return Refuse(Malformed, "an upload's id must be 1 to %d letters and digits", maxStagingIDBytes)
	}
	return nil
}

// Check refuses a malformed Slot. The zero one, which is no place, passes.
func (s Slot) Check() error {
	if s == (Slot{}) {
		return nil
	}
	if len(s.Label) > MaxKeyBytes {
		return Refuse(TooLarge, "a label in an upload may have at most %d bytes", MaxKeyBytes)
	}
	return s.Staging.Check()
}

// Check refuses a Staging that can't be opened.
func (s *Staging) Check() error {
	if s.LeaseMs < 0 || s.LeaseMs > MaxLease.Milliseconds() {
		return Refuse(Malformed, "an upload may wait for at most %v", MaxLease)
	}
	if len(s.Note) > MaxNoteBytes {
		return Refuse(TooLarge, "an upload's headers may have at most %d bytes", MaxNoteBytes)
	}
	if err := s.ID.Check(); err != nil {
		return err
	}
	if s.Name.Key() == "" {
		return CheckBucket(s.Name.Bucket())
	}
	return CheckStoredName(s.Name)
}

// ErrNoStaging refuses the use of a Staging that is not open.
var ErrNoStaging = Refuse(NotFound, "that upload has been completed or given up, or was never begun")
