// Package roster says which boxes belong to the network. It says nothing about which are alive.
package roster

import (
	"cmp"
	"slices"
)

// A Box is a box's name, unique in the network and certified by its authority.
type Box string

// A Site is a place whose boxes share an uplink, and may fail together.
type Site string

// A Member is one enrolled box.
type Member struct {
	Box  Box  `cbor:"1,keyasint"`
	Site Site `cbor:"2,keyasint"`
	// Addr is the host and port at which other boxes reach it.
	Addr string `cbor:"3,keyasint"`
	// Trusted boxes may vote, sign the log and take publishes.
	Trusted bool `cbor:"4,keyasint,omitempty"`
	// DiskBytes is its budget for object bytes.
	DiskBytes int64 `cbor:"5,keyasint,omitempty"`
	// Draining boxes are handing on their floor copies, and take no new ones.
	Draining bool `cbor:"6,keyasint,omitempty"`
	// Metered is its site's Venue's. A Roster sets it, and it is never sent, so no box can claim it.
	Metered bool `cbor:"-" json:"-"`
	// Key is the fingerprint of the box's public key. It keeps a name from being enrolled twice.
	Key [16]byte `cbor:"7,keyasint,omitzero"`
	// Reach is empty if every box can dial Addr.
	Reach PackedReach `cbor:"134,keyasint,omitempty" json:",omitempty"`
}

// A Roster is the members at one moment. It never changes, so it can be shared
// without locks, and a different pointer means different members. Callers must
// not modify the slices that it returns.
type Roster struct {
	members []Member // by site, then by box
	index   map[Box]int
	sites   []Site
	bySite  map[Site][]Member
	trusted []Member

	venues    map[Site]Venue
	unmetered []Member
	// roomForPublishes is worked out once, since every box needs it for every publish.
	roomForPublishes int64
}

// New makes a Roster of members.
func New(members []Member) *Roster {
	return fromSorted(slices.SortedFunc(slices.Values(members), inOrder), nil)
}

// Replace makes another Roster, without some boxes and then with others.
func (r *Roster) Replace(without []Box, with []Member) *Roster {
	leaving := make([]bool, len(r.members))
	for _, box := range without {
		if i, ok := r.index[box]; ok {
			leaving[i] = true
		}
	}
	with = slices.SortedFunc(slices.Values(with), inOrder)
	members := make([]Member, 0, len(r.members)+len(with))
	for i, m := range r.members {
		for ; len(with) > 0 && inOrder(with[0], m) < 0; with = with[1:] {
			members = append(members, with[0])
		}
		if !leaving[i] {
			members = append(members, m)
		}
	}
	return fromSorted(append(members, with...), r.venues)
}

func inOrder(a, b Member) int { return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.Box, b.Box)) }

func fromSorted(members []Member, venues map[Site]Venue) *Roster {
	r := &Roster{members: members, index: make(map[Box]int, len(members)), bySite: map[Site][]Member{}}
	r.venues = venues
	r.unmetered = markMetered(members, venues)
	r.roomForPublishes = r.findRoomForPublishes(nil)
	first := 0
	for i, m := range members {
		r.index[m.Box] = i
		if m.Trusted {
			r.trusted = append(r.trusted, m)
		}
		if i+1 == len(members) || members[i+1].Site != m.Site {
			r.sites = append(r.sites, m.Site)
			r.bySite[m.Site] = members[first : i+1 : i+1]
			first = i + 1
		}
	}
	return r
}

// Members lists every box, by site and then by name.
func (r *Roster) Members() []Member { return r.members }

// Trusted lists the trusted boxes, in the order of Members.
func (r *Roster) Trusted() []Member { return r.trusted }

// Sites lists every site, by name.
func (r *Roster) Sites() []Site { return r.sites }

// In lists a site's boxes, by name.
func (r *Roster) In(site Site) []Member { return r.bySite[site] }

// Lookup finds a box.
func (r *Roster) Lookup(box Box) (Member, bool) {
	i, ok := r.index[box]
	if !ok {
		return Member{}, false
	}
	return r.members[i], true
}
