package follow

import (
	"math/rand/v2"
	"sync"
	"time"

	"harborline.example/tidewater/internal/ledger/proof"
	"harborline.example/tidewater/internal/ledger/replica"
)

// A freshnessProof keeps a box's proof of freshness: a trusted box signs its own, and any other passes on the best that it was given.
type freshnessProof struct {
	replica *replica.Replica
	trusted bool
	// The box's monotonic clock is read from began.
	began time.Time

	mu sync.Mutex
	// clock names that clock, and clocks has been learnt, since resumed: when the machine last came out of a suspension.
	clock   uint64
	clocks  proof.Clocks
	resumed time.Time
	// best shows that the ledger was complete at bestAt.
	best   proof.Proof
	bestAt time.Time
}

func newFreshnessProof(r *replica.Replica, trusted bool) *freshnessProof {
	return &freshnessProof{replica: r, trusted: trusted, clock: rand.Uint64(), began: time.Now()}
}

// current is the proof to give to any box that polls this one.
func (n *freshnessProof) current() proof.Proof {
	n.mu.Lock()
	defer n.mu.Unlock()
	proven := n.replica.Lease.Proven()
	if n.trusted && proven.After(n.bestAt) {
		n.best = n.seal(n.stateLocked(proof.Challenge{}, n.began))
		n.bestAt = proven
	}
	return n.best
}

// sign states what this box knows for certain, in answer to a challenge that arrived at some time. It gives none if it knows nothing.
func (n *freshnessProof) sign(challenge proof.Challenge, arrived time.Time) proof.Proof {
	n.mu.Lock()
	statement, isKnown := n.stateLocked(challenge, arrived)
	n.mu.Unlock() // before the signature, or every poll would queue behind all the challenges
	return n.seal(statement, isKnown)
}

func (n *freshnessProof) stateLocked(challenge proof.Challenge, arrived time.Time) (_ proof.Statement, isKnown bool) {
	n.forgetIfSuspendedLocked()
	proven := n.replica.Lease.Proven() // after the clock's name, which must hold for it, and before the position, which must cover it
	return proof.Statement{
		Origin:     n.replica.Origin(),
		Clock:      n.clock,
		Position:   n.replica.Position(),
		Complete:   proven.Sub(n.began),
		Challenge:  challenge,
		Challenged: arrived.Sub(n.began),
	}, !proven.IsZero()
}

func (n *freshnessProof) seal(statement proof.Statement, isKnown bool) proof.Proof {
	if !isKnown {
		return proof.Proof{}
	}
	seal, err := n.replica.Signer.Sign(statement.Statement())
	if err != nil {
		return proof.Proof{}
	}
	return proof.Proof{Statement: statement, Seal: seal}
}

// isGenuine reports whether a trusted box signed a proof, of this ledger.
func (n *freshnessProof) isGenuine(p proof.Proof) bool {
	return p.Statement.Origin == n.replica.Origin() && n.replica.Signer.Verify(p.Statement.Statement(), p.Seal)
}

// calibrate learns the signer's clock from a proof, and reports whether that was a genuine answer to the challenge.
func (n *freshnessProof) calibrate(p proof.Proof, challenge proof.Challenge, drawn time.Time) bool {
	if !p.Answers(challenge) || !n.isGenuine(p) {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.forgetIfSuspendedLocked()
	if !drawn.Before(n.resumed) {
		n.clocks.Calibrate(p.Statement, drawn)
	}
	return true
}

// forgetIfSuspendedLocked drops what is known of other clocks once they have run on without this box's.
// What they read meanwhile would seem recent, and a stolen box could play it back. So would
// what this box's clock read before, to a box that learns it afterwards, so it takes a new name.
func (n *freshnessProof) forgetIfSuspendedLocked() {
	resumed := n.replica.Lease.Resumed()
	if !resumed.Equal(n.resumed) {
		n.resumed = resumed
		n.clock = rand.Uint64()
		n.clocks = proof.Clocks{}
	}
}

// examine gives the moment at which a proof shows this box to have been complete. It is zero unless that is news.
func (n *freshnessProof) examine(p proof.Proof) time.Time {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.forgetIfSuspendedLocked()
	complete := n.clocks.Place(p.Statement)
	isNews := complete.After(n.replica.Lease.Proven()) && n.replica.Position() >= p.Statement.Position
	if !isNews || !n.isGenuine(p) {
		return time.Time{}
	}
	if complete.After(time.Now()) { // one clock has stood still, as when a host stops a guest and all its clocks
		n.clocks.Forget(p.Statement.Clock)
		return time.Time{}
	}
	return complete
}

// keep has a proof passed on from now on, if it is the best yet.
func (n *freshnessProof) keep(p proof.Proof, complete time.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.trusted && complete.After(n.bestAt) {
		n.best = proof.Proof{Statement: p.Statement, Seal: p.Seal}
		n.bestAt = complete
	}
}
