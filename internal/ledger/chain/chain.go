// Package chain is the ledger's committed history: entries that are hash-chained, under
// a head that a trusted box has signed. Any box can pass it on, and none can alter it.
package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"

	"harborline.example/tidewater/internal/object"
)

// A term is a lineage above a count. The lineage is drawn when a ledger is founded, and a signed head has its term, so a head
// says whose ledger it is of. To a build from before lineages a term is only a number, and a ledger that one founded has zero.
const (
	countBits   = 40 // two thousand million restarts, at 512 terms each
	lineageBits = 23
)

// FirstTerm is the term that opens an epoch after a history: of a new lineage if that is empty, and otherwise of its own.
func FirstTerm(after Mark) uint64 {
	lineage := after.Term >> countBits
	if after.Position == 0 {
		lineage = 1 + rand.Uint64N(1<<lineageBits-1)
	}
	return lineage<<countBits | 1
}

// Disowns reports whether a term is certainly of another ledger than this history's. A term with no lineage
// may be any ledger's, since a recovery by an earlier build drops it.
func (m Mark) Disowns(term uint64) bool {
	lineage := term >> countBits
	return m.Position != 0 && lineage != 0 && lineage != m.Term>>countBits
}

// An Entry is one committed step. Its Position and Term are its index and term in Raft's log.
type Entry struct {
	_        struct{} `cbor:",toarray"`
	Position object.Version
	Term     uint64
	Command  []byte
}

// A Mark stands for a whole history, up to and including Position. The zero Mark is the empty history.
type Mark struct {
	Position object.Version    `cbor:"1,keyasint"`
	Term     uint64            `cbor:"2,keyasint"`
	Hash     [sha256.Size]byte `cbor:"3,keyasint"`
}

// Then returns the mark of the history with one more entry.
func (m Mark) Then(e Entry) Mark {
	h := sha256.New()
	h.Write(Mark{Position: e.Position, Term: e.Term, Hash: m.Hash}.Bytes())
	h.Write(e.Command)
	next := Mark{Position: e.Position, Term: e.Term}
	h.Sum(next.Hash[:0])
	return next
}

// Bytes is the form of the mark that is hashed and signed.
func (m Mark) Bytes() []byte {
	const positionAndTermBytes = 8 + 8
	b := make([]byte, 0, positionAndTermBytes+sha256.Size)
	b = binary.BigEndian.AppendUint64(b, uint64(m.Position))
	b = binary.BigEndian.AppendUint64(b, m.Term)
	return append(b, m.Hash[:]...)
}

// A Run is consecutive entries, with a trusted box's word that they are committed.
type Run struct {
	Entries []Entry `cbor:"1,keyasint"`
	// Head is the mark after the last entry.
	Head Mark `cbor:"2,keyasint"`
	Seal Seal `cbor:"3,keyasint"`
}

// ErrDiverged means that a run's entries do not lead from the history at hand to its head.
var ErrDiverged = errors.New("these entries do not continue this box's ledger")

// Beyond returns the part of the run that continues a history, which has no entries if
// nothing is new. It checks the hashes, and leaves the Seal to a Signer.
func (r Run) Beyond(from Mark) (Run, error) {
	if r.Head.Position <= from.Position {
		return Run{}, nil
	}
	for len(r.Entries) > 0 && r.Entries[0].Position <= from.Position {
		r.Entries = r.Entries[1:]
	}
	for _, e := range r.Entries {
		from = from.Then(e)
	}
	if from != r.Head {
		return Run{}, ErrDiverged
	}
	return r, nil
}
