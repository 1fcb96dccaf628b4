package replica

import "harborline.example/tidewater/internal/object"

// latestLoan is what the Progress has of the loans that the box has kept. They are beyond its position, and are lost with its disk too.
type latestLoan struct {
	Serial   uint64
	Furthest object.Version
}

// NotedLoans implements borrowed.Register.
func (r *Replica) NotedLoans() (serial uint64, furthest object.Version) {
	f := r.progress
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.loan.Serial, f.loan.Furthest
}

// NoteLoan implements borrowed.Register. A box that can't record its progress goes on without, and says so at its next entry.
func (r *Replica) NoteLoan(serial uint64, asOf object.Version) {
	f := r.progress
	_ = f.update(func() { f.loan = latestLoan{Serial: serial, Furthest: max(f.loan.Furthest, asOf)} })
}
