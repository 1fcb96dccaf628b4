package rules

import "time"

// A Side is where a request came from, as a copy sees it.
type Side uint8

const (
	FromClient Side = iota // attached to this box
	FromMate               // another box of this site
	FromSite               // another site
)

// A Use is one request for one chunk.
type Use struct {
	Side Side
	// Starts is the share of a read's start that the chunk is, or zero further into the read.
	Starts float64
	// For another site: its round trip to here, and how long its next best copy would have taken.
	Instead, Otherwise time.Duration
}

// Demand is the recent use of one piece at one box. It outlives the bytes, so that a piece
// which was not worth keeping after one read may be after two.
type Demand struct {
	Starts  Tally // reads begun in this site
	Clients Tally // those of them begun by this box's own clients
	bytes   Tally // served to this site
	abroad  Tally // the Cost that other sites were spared
	// LastRead is when it was last used, or when the news came for which it was fetched ahead.
	LastRead time.Duration
}

// Add counts a use.
func (d *Demand) Add(u Use, bytes int64, now time.Duration, s Scales) {
	d.LastRead = now
	if u.Side == FromSite {
		d.abroad.Add(u.Starts*float64(max(0, WaitCost(u.Otherwise)-WaitCost(u.Instead))), now, s)
		return
	}
	d.Starts.Add(u.Starts, now, s)
	d.bytes.Add(float64(bytes), now, s)
	if u.Side == FromClient {
		d.Clients.Add(u.Starts, now, s)
	}
}

// Expect credits a piece that is fetched ahead with its chance of being read.
func (d *Demand) Expect(p Pull, now time.Duration, s Scales) {
	d.LastRead = max(d.LastRead, p.Heard)
	d.bytes.Add(p.Chance*float64(p.Bytes), now, s)
	d.abroad.Add(p.Chance*float64(WaitCost(p.Delay)), now, s)
}

// supersededShare of its demand is left to a version that has a successor. That makes it the first
// to go from a full disk, but keeps it on any other, to be served if the successor is out of reach.
const supersededShare = 1.0 / 16

// Supersede notes that the readers have gone on to a newer version.
func (d *Demand) Supersede() {
	for _, t := range [...]*Tally{&d.Starts, &d.Clients, &d.bytes, &d.abroad} {
		t.sum *= supersededShare
	}
}

// Worth is the Cost that a copy has lately saved, for each byte of disk that it takes.
type Worth float64

// LeastRent is the rent on a disk with room to spare. One read from another site clears it.
// A second copy inside a site needs a second read, unless it is tiny.
const LeastRent Worth = 1.5 * siteCostPerByte

// dissolveShare of the LeastRent is where a copy goes even from an empty disk. It is far
// below the worth at which one is cloned, so that none flickers.
const dissolveShare = 1.0 / 16

// Worth is what a copy of this many bytes is worth, if without it each read would make the trip.
func (d *Demand) Worth(trip Trip, bytes int64, now time.Duration, s Scales) Worth {
	saved := trip.Saved(int64(d.bytes.At(now, s)), d.Starts.At(now, s)) + Cost(d.abroad.At(now, s))
	return Worth(float64(saved) / float64(max(1, bytes)))
}

// ShouldClone is the clone rule: bytes that a read brought are kept if they can pay the rent,
// which is the worth of the copy that they would push out.
func ShouldClone(worth, rent Worth) bool { return worth >= max(rent, LeastRent) }

// A Parting is why a copy dissolves.
type Parting uint8

const (
	Stays     Parting = iota
	Idle              // nobody has read it for too long
	Worthless         // it no longer pays even the least rent
	Outbid            // a worthier copy needs its room
	MakesWay          // a floor copy needs its room
	Released          // its version was released
)

func (p Parting) String() string {
	return [...]string{
		"it stays", "nobody has read it for the idle time", "it no longer pays the least rent",
		"it was the poorest copy on a full disk", "a floor copy needed its room", "its version was released",
	}[p]
}

// Review is the dissolve rule for a disk that isn't short of room. It looks two reviews
// ahead, so that an idle copy is gone by the idle time and not soon after.
func (d *Demand) Review(trip Trip, bytes int64, now time.Duration, s Scales) Parting {
	switch {
	case now-d.LastRead >= s.Idle-2*s.Review():
		return Idle
	case d.Worth(trip, bytes, now, s) < dissolveShare*LeastRent:
		return Worthless
	}
	return Stays
}
