// Package proof lets a box that is not trusted pass on the word that there is no newer entry,
// without being believed.
//
// A box sends a random Challenge up the tree, and a trusted box signs a Statement: so long before
// this challenge reached me, nothing beyond this position was committed. Each box on the way folds
// many challenges into one, as in Roughtime, so the trusted box signs once for each child. Delay on
// the way, honest or not, can only make a statement look older. A statement is of no use to a box
// that did not ask for it, so none can be played back.
package proof

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
)

// A Challenge is a value that nobody could have known before it was drawn. The zero value is none.
type Challenge [sha256.Size]byte

// Fold makes one challenge of a batch. Whoever has it had it after every one of them was drawn.
func Fold(batch []Challenge) Challenge {
	joined := make([]byte, 0, len(batch)*sha256.Size)
	for _, challenge := range batch {
		joined = append(joined, challenge[:]...)
	}
	return sha256.Sum256(joined)
}

// A Statement is a trusted box's word on how far a ledger has got.
type Statement struct {
	// Origin says which ledger.
	Origin uint64 `cbor:"1,keyasint"`
	// Clock names the scale of the two readings below. It is drawn afresh for each statement, so
	// that nobody compares the readings of two.
	Clock uint64 `cbor:"2,keyasint"`
	// Position covered everything that was committed when that clock read Complete.
	Position object.Version `cbor:"3,keyasint"`
	Complete time.Duration  `cbor:"4,keyasint"`
	// Challenge had reached the signer when the clock read Challenged.
	Challenge  Challenge     `cbor:"5,keyasint,omitzero"`
	Challenged time.Duration `cbor:"6,keyasint,omitempty"`
}

// driftDivisor bounds how two monotonic clocks differ, at one part in so many. That is twenty
// times what NTP slews one by.
const driftDivisor = 100

// CompleteAt gives a moment at which Position covered everything committed, on the clock of the box
// that drew the challenge. It is never after the drawing, so that an answer which lay in a buffer
// through a pause says nothing of the time since.
func (s Statement) CompleteAt(drawn time.Time) time.Time {
	age := max(0, s.Challenged-s.Complete)
	return drawn.Add(-age - age/driftDivisor)
}

// Statement is what is signed.
func (s Statement) Statement() []byte {
	statement, _ := binary.Append([]byte("tidewater ledger freshness\x00"), binary.BigEndian, s) // it fails only for fields of no fixed size
	return statement
}

// A Proof is a signed statement. The zero value is none.
type Proof struct {
	Statement Statement `cbor:"1,keyasint"`
	Seal      []byte    `cbor:"2,keyasint"`
	// Path has the batches by which a challenge became the statement's, the first that it joined first.
	Path [][]Challenge `cbor:"3,keyasint,omitempty"`
}

// Answers reports whether the statement's challenge was made from this one. It doesn't check the seal.
func (p Proof) Answers(challenge Challenge) bool {
	if challenge == (Challenge{}) {
		return false
	}
	for _, batch := range p.Path {
		if !slices.Contains(batch, challenge) {
			return false
		}
		challenge = Fold(batch)
	}
	return challenge == p.Statement.Challenge
}

// Through turns the answer to a folded batch into an answer to each of its challenges.
func (p Proof) Through(batch []Challenge) Proof {
	p.Path = slices.Concat([][]Challenge{batch}, p.Path)
	return p
}
