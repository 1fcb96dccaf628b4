package follow

import (
	"math/rand/v2"
	"time"

	"harborline.example/tidewater/internal/roster"
)

// A box whose machine has booted behind a cut can't have the date from a leader. It takes a trusted
// box's, at first hand or signed. An ordinary site-mate may lie, so its date can only end links.

// rumourTime ends the asking of ordinary site-mates, so a site that has all rebooted falls quiet.
const rumourTime = time.Minute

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
	if !d.Current {
		return toldDate{}
	}
	return toldDate{UnixMs: d.Earliest.UnixMilli(), LagMs: d.Lag.Milliseconds() + 1}
}

// takeDate takes what a box has answered to a question that was put at some time.
func (f *Follower) takeDate(from roster.Member, told toldDate, asked time.Time) {
	if told.UnixMs == 0 {
		return
	}
	if from.Trusted {
		f.borrowDate(told, asked)
	} else if from.Site == f.net.Self().Site {
		lag := time.Duration(told.LagMs) * time.Millisecond
		f.replica.HearRumouredDate(time.UnixMilli(told.UnixMs).Add(lag + time.Since(asked)))
	}
}

func (f *Follower) borrowDate(told toldDate, asked time.Time) {
	f.replica.BorrowDate(told.UnixMs, time.Duration(told.LagMs)*time.Millisecond, asked)
}

// mateToAskForDate picks a box of this site that is no suspect, if there is one. It prefers a
// trusted one, and picks an ordinary one only within rumourTime of this box's start.
func (p *prober) mateToAskForDate() (ordinary roster.Box) {
	self := p.net.Self()
	mates := p.replica.Catalog.Roster().In(self.Site)
	for _, i := range rand.Perm(len(mates)) {
		m := mates[i]
		if m.Box == self.Box || p.isSuspect(m.Box) {
			continue
		}
		if m.Trusted {
			return m.Box
		}
		if p.replica.Lease.Awake() < rumourTime {
			ordinary = m.Box
		}
	}
	return ordinary
}
