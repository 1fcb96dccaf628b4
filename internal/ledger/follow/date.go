package follow

import (
	"math/rand/v2"
	"time"

	"harborline.example/tidewater/internal/roster"
)

// A box whose machine has booted behind a cut can't have the date from a leader. It takes a trusted box's, at first hand or signed.

// A toldDate is a replica.Date that is current. The zero value is none.
type toldDate struct {
	UnixMs int64 `cbor:"1,keyasint"`
	LagMs  int64 `cbor:"2,keyasint"`
}

// lacksDate reports whether this box has no current date, and has given a leader time to bring one.
func (f *Follower) lacksDate() bool {
	return f.replica.Lease.Silence() >= overdueAge && !f.date().Current
}

func (f *Follower) tellDate() toldDate {
	d := f.date()
	if !d.Current || !f.net.Self().Trusted {
		return toldDate{}
	}
	return toldDate{UnixMs: d.Earliest.UnixMilli(), LagMs: d.Lag.Milliseconds() + 1}
}

// takeDate takes what a box has answered to a question that was put at some time.
func (f *Follower) takeDate(from roster.Member, told toldDate, asked time.Time) {
	if from.Trusted && told.UnixMs != 0 {
		f.borrowDate(told, asked)
	}
}

func (f *Follower) borrowDate(told toldDate, asked time.Time) {
	f.replica.BorrowDate(told.UnixMs, time.Duration(told.LagMs)*time.Millisecond, asked)
}

// anyTrustedMate picks a trusted box of this site that is no suspect, if there is one.
func (p *prober) anyTrustedMate() roster.Box {
	self := p.net.Self()
	mates := p.replica.Catalog.Roster().In(self.Site)
	for _, i := range rand.Perm(len(mates)) {
		if m := mates[i]; m.Trusted && m.Box != self.Box && !p.isSuspect(m.Box) {
			return m.Box
		}
	}
	return ""
}
