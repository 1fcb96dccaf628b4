package steer

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"harborline.example/tidewater/internal/roster"
)

// ipv6LinkBits is the prefix that the hosts of one IPv6 network share, as those behind one NAT share an IPv4 address.
const ipv6LinkBits = 64

// A ground is why a range of addresses is taken to be a site's. A later one overrules an earlier.
type ground int

const (
	// advertised is a box's own word for its address, and that box may be stolen.
	advertised ground = iota + 1
	// observed is the address from which the ledger's leader saw a box behind NAT.
	observed
	// declared is an operator's --riders.
	declared
)

// A rangeOwner is a site's title to a range. It has no site if several have the same, as behind one carrier's NAT.
type rangeOwner struct {
	site   roster.Site
	ground ground
}

// An atlas says which addresses are which site's, in one roster.
type atlas struct {
	of     *roster.Roster
	claims map[netip.Prefix]rangeOwner
	// ranges are the keys of claims, by their first addresses, and lengths their distinct lengths, shortest first.
	ranges  []netip.Prefix
	lengths []int
	// observedAt has the sites whose boxes were observed in each network, and isSplit those whose boxes are listed in more than one.
	observedAt map[netip.Prefix][]roster.Site
	isSplit    map[roster.Site]bool
}

// networkOf is the range that a host shares with those behind the same router.
func networkOf(ip netip.Addr) netip.Prefix {
	network, _ := ip.Prefix(min(ip.BitLen(), ipv6LinkBits))
	return network
}

func (d *Directory) atlas() *atlas {
	members := d.cfg.Roster()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.lastAtlas == nil || d.lastAtlas.of != members {
		d.lastAtlas = newAtlas(members)
	}
	return d.lastAtlas
}

func newAtlas(members *roster.Roster) *atlas {
	a := &atlas{of: members, claims: map[netip.Prefix]rangeOwner{}, observedAt: map[netip.Prefix][]roster.Site{}, isSplit: map[roster.Site]bool{}}
	for site, venue := range members.Venues() {
		for _, riders := range venue.Riders {
			a.add(riders, rangeOwner{site: site, ground: declared})
		}
	}
	first := map[roster.Site]netip.Prefix{}
	for _, m := range members.Members() {
		ip := m.PublicIP()
		if !ip.IsValid() {
			continue
		}
		network := networkOf(ip)
		first[m.Site] = cmp.Or(first[m.Site], network)
		if first[m.Site] != network {
			a.isSplit[m.Site] = true
		}
		switch {
		case m.Hidden():
			a.add(network, rangeOwner{site: m.Site, ground: observed})
			a.observedAt[network] = slices.Compact(append(a.observedAt[network], m.Site)) // the members are in order of site
		case !isPrivate(ip): // or a thief could name another venue's resolver, and be sent all of that venue's riders
			a.add(network, rangeOwner{site: m.Site, ground: advertised})
		}
	}
	a.ranges = slices.SortedFunc(maps.Keys(a.claims), netip.Prefix.Compare)
	slices.Sort(a.lengths)
	a.lengths = slices.Compact(a.lengths)
	return a
}

func (a *atlas) add(addresses netip.Prefix, c rangeOwner) {
	rival := a.claims[addresses]
	if rival.ground == c.ground && rival.site != c.site {
		c.site = ""
	}
	if c.ground >= rival.ground {
		a.claims[addresses] = c
		a.lengths = append(a.lengths, addresses.Bits())
	}
}

// claimOn finds the narrowest claim to the whole of a subnet. A box's own word counts only if there is no other.
// A subnet that merely has a site's address in it has that site's neighbours too, who can't reach its private addresses.
func (a *atlas) claimOn(subnet netip.Prefix) (best rangeOwner) {
	for _, bits := range a.lengths {
		if bits > subnet.Bits() {
			break
		}
		wider, _ := subnet.Addr().Prefix(bits)
		c := a.claims[wider]
		if c.ground > advertised || c.ground == advertised && best.ground <= advertised {
			best = c
		}
	}
	return best
}

// divides reports whether some site claims only a part of a subnet.
func (a *atlas) divides(subnet netip.Prefix) bool {
	next, isClaimed := slices.BinarySearchFunc(a.ranges, subnet, netip.Prefix.Compare)
	if isClaimed {
		next++
	}
	return next < len(a.ranges) && subnet.Contains(a.ranges[next].Addr())
}
