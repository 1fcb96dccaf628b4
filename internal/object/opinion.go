package object

import (
	"encoding/binary"
	"slices"
)

// An Opinion is a trusted box's word, to a box that is behind, on whether the entries that it lacks bear on reads of one name.
type Opinion int

const (
	NoOpinion Opinion = iota
	Unchanged
	Changed
)

// A Loan is what a trusted box's catalogue says of one name, for a box that is behind to go by until its own has caught up.
// It is kept apart from the borrower's catalogue, which stays a prefix of the ledger.
type Loan struct {
	// AsOf is the lender's position, and Newest the name's newest record there, or the zero Record.
	AsOf   Version `cbor:"1,keyasint"`
	Newest Record  `cbor:"2,keyasint,omitzero"`
	// Staged are the versions that have Newest's bytes, in each encoding, if it doesn't have them itself.
	Staged []Record `cbor:"3,keyasint,omitempty"`
	// Private is the bucket's setting.
	Private bool `cbor:"4,keyasint,omitempty"`
	// Terms is a digest of all else that bears on a read of the name. A loan is good only at a box whose own terms are the same.
	Terms Hash `cbor:"5,keyasint"`
	// Unbroken, if set, is an earlier version of the name from which every one up to Newest is kept, and none is a deletion.
	Unbroken Version `cbor:"6,keyasint,omitempty"`
	// AfterErasure, if set, is a version of the name whose predecessor has been erased. Nothing earlier may stand in for it.
	AfterErasure Version `cbor:"7,keyasint,omitempty"`
	// HistorySpan is the one in which Newest was written, as far as that version.
	HistorySpan HistorySpan `cbor:"8,keyasint,omitzero"`
	// Spanned are all those after the borrower's position, as far as AsOf. They show which of a client's positions are another ledger's.
	Spanned []HistorySpan `cbor:"106,keyasint,omitempty"`
	// BucketNames, if set, has a checksum of every name in the bucket, deleted ones too. It goes with a page that stands in for missing names.
	BucketNames []uint32 `cbor:"107,keyasint,omitempty"`
	// HasRival is set if a site has another page for the same clean URL. Which of them answers there goes by the release's files, of which a loan tells nothing.
	HasRival bool `cbor:"140,keyasint,omitempty"`
}

// ListName adds one to BucketNames.
func (l *Loan) ListName(name Name) { l.BucketNames = append(l.BucketNames, checksum(name)) }

// RulesOut reports whether a loan shows that the lender had no record of another name in its bucket.
func (l *Loan) RulesOut(name Name) bool {
	return len(l.BucketNames) > 0 && !slices.Contains(l.BucketNames, checksum(name))
}

func checksum(name Name) uint32 {
	sum := Sum([]byte(name))
	return binary.BigEndian.Uint32(sum[:])
}

// A HistorySpan is some of the positions that one leader wrote, from its first. It says which ledger they are of.
type HistorySpan struct {
	ID      uint64  `cbor:"1,keyasint"`
	From    Version `cbor:"2,keyasint"`
	Through Version `cbor:"3,keyasint"`
}

// TokenPrefix begins the ledger's settings that hold tokens. They bear on every read of a private bucket.
const TokenPrefix = "token/"

// ErrTooFarBehind refuses a read at a box that has been told of a change which bears on it, and has not got that in time.
var ErrTooFarBehind = Refuse(NotNow, "this box is too far behind to know the newest version; try again, or try another box")
