package follow

import (
	"math/rand/v2"
	"time"

	"harborline.example/tidewater/internal/ledger/proof"
	"harborline.example/tidewater/internal/ledger/replica"
)

// signStatement states what a trusted box knows for certain, in answer to a challenge that arrived
// at some time. It gives none if it knows nothing.
func signStatement(r *replica.Replica, b *beats, challenge proof.Challenge, arrived time.Time) proof.Proof {
	proven, position := b.latest(r)
	if proven.IsZero() {
		return proof.Proof{}
	}
	statement := proof.Statement{
		Origin:    r.Origin(),
		Clock:     rand.Uint64(),
		Position:  position,
		Complete:  proven.Sub(arrived),
		Challenge: challenge,
	}
	seal, err := r.Signer.Sign(statement.Statement())
	if err != nil {
		return proof.Proof{}
	}
	return proof.Proof{Statement: statement, Seal: seal}
}

// examineProof gives the moment at which a proof shows a replica to have been complete. It is zero
// unless a trusted box signed it, of this ledger, in answer to the round, and the replica has the
// entries that it names.
func examineProof(r *replica.Replica, p proof.Proof, sent *round) time.Time {
	statement := p.Statement
	isOfUse := p.Answers(sent.folded) && statement.Origin == r.Origin() && r.Position() >= statement.Position
	if !isOfUse || !r.Signer.Verify(statement.Statement(), p.Seal) {
		return time.Time{}
	}
	return statement.CompleteAt(sent.drawn)
}
