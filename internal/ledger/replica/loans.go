package replica

import "harborline.example/tidewater/internal/object"

// The build of format 5 answered from loans. A box that is upgraded while it has some, and can't
// read them all, answers nothing until its catalogue has got as far as they did.

// loanOffset is where that build's progress file has its loanRecord, counted from the end of the progressRecord.
const loanOffset = 40

// A loanRecord is kept as it was found, for the next start and for a return to that build.
type loanRecord struct {
	Serial   uint64
	Furthest object.Version
}

// Borrowed is the furthest position that this box had answered from under the build of format 5, and the serial number of its last loan.
func (r *Replica) Borrowed() (furthest object.Version, serial uint64) {
	return r.progress.loan.Furthest, r.progress.loan.Serial
}
