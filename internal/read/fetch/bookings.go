package fetch

import (
	"encoding/binary"
	"time"

	"harborline.example/tidewater/internal/read/fetch/machine"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// tellMates sends a notice to the site's other boxes. It dials none.
func (f *Fetcher) tellMates(notice peer.Message) {
	for _, mate := range f.Catalog.Roster().In(f.self.Site) {
		if mate.Box != f.self.Box && f.Net.Link(mate.Box).Warm {
			f.Net.Send(mate.Box, notice)
		}
	}
}

// book tells the site-mates of a Booking. It is all in the tag: two times of four bytes, in
// microseconds, and a flag.
func (f *Fetcher) book(b machine.Booking) {
	notice := peer.Message{Kind: peer.KindBooking, Class: peer.Urgent}
	binary.BigEndian.PutUint32(notice.Tag[:], uint32(b.RTT.Microseconds()))
	binary.BigEndian.PutUint32(notice.Tag[4:], uint32(b.Wire.Microseconds()))
	if b.IsSoon {
		notice.Tag[8] = 1
	}
	f.tellMates(notice)
}

func (f *Fetcher) booked(from roster.Member, m peer.Message) {
	b := machine.Booking{
		RTT:    time.Duration(binary.BigEndian.Uint32(m.Tag[:])) * time.Microsecond,
		Wire:   time.Duration(binary.BigEndian.Uint32(m.Tag[4:])) * time.Microsecond,
		IsSoon: m.Tag[8] != 0,
	}
	if from.Site == f.self.Site {
		f.mu.Lock() // it makes no room, so it needs no step
		defer f.mu.Unlock()
		f.machine.Booked(b, f.now())
	}
}
