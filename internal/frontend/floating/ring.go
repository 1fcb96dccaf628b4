package floating

import (
	"net/netip"
	"slices"

	"harborline.example/tidewater/internal/roster"
)

// A ring is a site's boxes in order of name, and its floating addresses in order. Each address has a home on the ring,
// and belongs to the first box, from its home on, that is able to hold it. So a box need hear only from those just before it.
type ring struct {
	boxes     []roster.Member
	addresses []netip.Addr
}

// homes gives each address's place among the boxes. Each family is spread evenly by itself, since a rider may have only one.
func (r ring) homes() map[netip.Addr]int {
	homes := map[netip.Addr]int{}
	for _, isOther := range []func(netip.Addr) bool{netip.Addr.Is6, netip.Addr.Is4} {
		family := slices.DeleteFunc(slices.Clone(r.addresses), isOther)
		for i, address := range family {
			homes[address] = i * len(r.boxes) / len(family)
		}
	}
	return homes
}

// A share is what falls to one box.
type share struct {
	// isHome has its addresses, each with whether the box is its home, and not a stand-in.
	isHome map[netip.Addr]bool
	// watched are the boxes on whose word that depends.
	watched []roster.Box
}

// shareOf works out a box's share, from the addresses that each box is known to be able to hold.
func (r ring) shareOf(self roster.Box, ableTo func(roster.Box) []netip.Addr) share {
	s := share{isHome: map[netip.Addr]bool{}}
	own := slices.IndexFunc(r.boxes, func(m roster.Member) bool { return m.Box == self })
	if own < 0 {
		return s
	}
	homes := r.homes()
	undecided := map[netip.Addr]int{}
	for _, address := range ableTo(self) {
		if home, isFloating := homes[address]; isFloating {
			undecided[address] = home
		}
	}
	for at := own; len(undecided) > 0; at = (at + len(r.boxes) - 1) % len(r.boxes) {
		if at != own {
			s.watched = append(s.watched, r.boxes[at].Box)
			for _, address := range ableTo(r.boxes[at].Box) {
				delete(undecided, address)
			}
		}
		for address, home := range undecided {
			if home == at {
				s.isHome[address] = at == own
				delete(undecided, address)
			}
		}
	}
	return s
}
