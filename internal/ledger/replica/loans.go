package replica

import "harborline.example/tidewater/internal/object"

// The build of format 5 answered from loans. A box whose disk says so answers nothing until its
// catalogue has got as far as they did.

// loanOffset is where that build's progress file has its loanRecord, counted from the end of the progressRecord.
const loanOffset = 40

// A loanRecord is kept as it was found, for the next start.
type loanRecord struct {
	Serial   uint64
	Furthest object.Version
}

// Borrowed is the furthest position that this box had answered from under the build of format 5.
func (r *Replica) Borrowed() object.Version { return r.progress.loan.Furthest }
