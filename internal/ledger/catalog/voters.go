package catalog

import (
	"cmp"
	"slices"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// OpForm is put in the log by the one voter of a ledger that is forming. Seats, which are all new, replace its own.
const OpForm Op = 40

// A Seat is a box's place among the voters. A box has one at most. One that
// has been replaced comes back in a new seat, so that Raft sees a new member.
type Seat struct {
	ID  uint64     `cbor:"1,keyasint"`
	Box roster.Box `cbor:"2,keyasint,omitempty"`
	// Learner seats receive the log, and have no vote yet.
	Learner bool `cbor:"3,keyasint,omitempty"`
}

// A VoterSet is who orders the ledger. Its slice is never modified.
type VoterSet struct {
	Seats []Seat `cbor:"1,keyasint"`
	// Leader is the last box to have been elected. It may have died since.
	Leader roster.Box `cbor:"2,keyasint"`
	// Changed is the position of the last change to either.
	Changed object.Version `cbor:"3,keyasint"`
	// Forming means that its one voter has yet to seat three, and that until then the ledger takes only changes to the roster.
	// A ledger that had fewer before Format4 is not forming, and goes on as it did.
	Forming bool `cbor:"64,keyasint,omitempty"`
	// Unled means that the seats are those of an OpForm, and that none of them has been elected yet.
	Unled bool `cbor:"65,keyasint,omitempty"`
}

// Seat finds a seat by its ID.
func (c VoterSet) Seat(id uint64) (Seat, bool) {
	for _, s := range c.Seats {
		if s.ID == id {
			return s, true
		}
	}
	return Seat{}, false
}

// SeatOf finds a box's seat.
func (c VoterSet) SeatOf(box roster.Box) (Seat, bool) {
	for _, s := range c.Seats {
		if s.Box == box {
			return s, true
		}
	}
	return Seat{}, false
}

// Voters lists the boxes that have a vote.
func (c VoterSet) Voters() []roster.Box {
	var boxes []roster.Box
	for _, s := range c.Seats {
		if !s.Learner {
			boxes = append(boxes, s.Box)
		}
	}
	return boxes
}

// changeVoters carries out any of the commands that change the voter set.
func (s *step) changeVoters(c Command) {
	set := &s.VoterSet
	if c.Op == OpForm && (!set.Forming || len(c.Seats) == 0) {
		return
	}
	set.Changed = s.Mark.Position
	set.Unled = c.Op == OpForm
	switch c.Op {
	case OpFound:
		set.Seats = []Seat{c.Seat}
		set.Leader = c.Seat.Box
		s.Stewards = nil
		set.Forming = max(s.Format, c.Format) >= Format4
		s.Dated = false
		if s.Format >= Format5 {
			s.linkUnclaimed()
			s.endStagingsInDoubt()
		}
		if !set.Forming {
			s.Origin = cmp.Or(s.Origin, c.Seat.ID) // a recovery founds a new epoch of the same ledger
		}
	case OpForm:
		set.Seats = c.Seats
		set.Forming = false
		s.Dated = false
		s.Origin = cmp.Or(s.Origin, c.Seats[0].ID)
	case OpLead:
		set.Leader = c.Seat.Box
		s.Dated = false
	case OpSeat:
		set.Seats = append(set.without(c.Seat), c.Seat)
	case OpUnseat:
		was, _ := set.Seat(c.Seat.ID)
		set.Seats = set.without(c.Seat)
		set.Forming = s.Format >= Format4 && !was.Learner && len(set.Seats) == 1
	}
}

func (c VoterSet) without(seat Seat) []Seat {
	return slices.DeleteFunc(slices.Clone(c.Seats), func(s Seat) bool { return s.ID == seat.ID })
}

// IsForTheRoster reports whether a command only says who belongs to the network. A ledger that is forming takes no other.
func (c Command) IsForTheRoster() bool { return c.Op.changesRoster() || c.Op == OpUninvite }
