package follow

import (
	"sync"
	"time"

	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/object"
)

// sameBeat is how far apart two reports may put one beat, since each errs by its own journey.
const sameBeat = replica.RenewEvery / 4

// beats is what a box knows of the leader's beats, beside its lease. The zero value has seen none.
type beats struct {
	mu sync.Mutex
	// arrived is when a new one was last told of, however old it was by then.
	arrived time.Time
	// challenged is when this box last asked for proof of one.
	challenged time.Time
	// position is how far the replica was when it was first seen to have the one at proven.
	proven   time.Time
	position object.Version
}

// latest gives the last beat that is proven here, and the least position known to cover it. The
// boxes below get that position with the beat, so its proof need bring them no entries.
func (b *beats) latest(r *replica.Replica) (time.Time, object.Version) {
	b.mu.Lock()
	defer b.mu.Unlock()
	proven := r.Lease.Proven() // before the position, which must cover it
	position := r.Position()
	if !proven.Equal(b.proven) || position < b.position {
		b.proven = proven
		b.position = position
	}
	return b.proven, b.position
}

// adoptFreshness takes on a box's beat, if this box has everything that the other had. The lease
// believes an ordinary box only a little beyond what is proven.
func (f *Follower) adoptFreshness(r report) {
	if r.asOf.IsZero() || f.replica.Position() < r.position {
		return
	}
	if r.asOf.Sub(f.replica.Lease.Heard()) > sameBeat {
		f.beats.mu.Lock()
		f.beats.arrived = time.Now()
		f.beats.mu.Unlock()
	}
	f.replica.Lease.Hear(r.asked, r.asOf, r.proven)
}

// hasTimelyBeat reports whether the last beat that was told of, proven or not, is not yet overdue.
func (f *Follower) hasTimelyBeat() bool { return time.Since(f.replica.Lease.Heard()) < overdueAge }

// beatsAreComing reports whether beats still reach this box, in time or over late links.
func (f *Follower) beatsAreComing() bool {
	if f.hasTimelyBeat() {
		return true
	}
	f.beats.mu.Lock()
	defer f.beats.mu.Unlock()
	return time.Since(f.beats.arrived) < overdueAge
}

// lacksBeat reports whether a box has missed beats that this one has.
func (f *Follower) lacksBeat(r report) bool {
	lease := f.replica.Lease
	return lease.Within(replica.LeaseTime) && r.asOf.Add(overdueAge).Before(lease.AsOf())
}

// needsProof reports whether a box has told of a beat that is well beyond what is proven here.
func (f *Follower) needsProof(r report) bool {
	isOfUse := !r.asOf.IsZero() && f.replica.Position() >= r.position
	return isOfUse && r.asOf.Sub(f.replica.Lease.Proven()) > maxUnproven
}

// askForProof has the parent challenged, unless the last such challenge may still be on its way.
func (f *Follower) askForProof() {
	f.beats.mu.Lock()
	isDue := time.Since(f.beats.challenged) >= f.waits.patience()
	if isDue {
		f.beats.challenged = time.Now()
	}
	f.beats.mu.Unlock()
	if isDue {
		f.joinRound("", poll{})
	}
}
