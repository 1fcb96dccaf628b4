package chain

import "crypto/sha256"

// A Signer makes and checks the trusted boxes' signatures.
type Signer interface {
	// Sign fails on an ordinary box.
	Sign(message []byte) ([]byte, error)
	// Verify reports whether one of this network's trusted boxes signed a message.
	Verify(message, signature []byte) bool
}

// A Statement is something that a trusted box can sign. Each kind has its
// own prefix, so that a signature made for one is no good for another.
type Statement []byte

// A Seal is the signature on a Claim.
type Seal []byte

// Committed claims that a history is committed.
func Committed(m Mark) Statement { return append(Statement("tidewater ledger head\x00"), m.Bytes()...) }

// Summarised claims that the backup with this digest is the catalogue that a history leads to.
func Summarised(m Mark, digest [sha256.Size]byte) Statement {
	return append(append(Statement("tidewater ledger snapshot\x00"), m.Bytes()...), digest[:]...)
}

// Checkpointed claims that the manifest with this digest names the catalogue which the history in it leads to.
func Checkpointed(digest [sha256.Size]byte) Statement {
	return append(Statement("tidewater ledger checkpoint\x00"), digest[:]...)
}
