package steer

import (
	"net/netip"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/roster"
)

// maxClaimants bounds the sites that are asked about one address. More than that share a carrier's NAT.
const maxClaimants = 3

// A rider is what a caller's address says of where it is.
type rider struct {
	// site is empty if it is in none.
	site roster.Site
	// isOnPrivateNetwork says that it came without crossing the Internet, so it reaches the private addresses that this box does.
	isOnPrivateNetwork bool
}

// isPrivate reports whether an address can't be reached from the Internet.
func isPrivate(ip netip.Addr) bool {
	carriersNAT := netip.PrefixFrom(netip.AddrFrom4([4]byte{100, 64}), 10) // RFC 6598
	return !ip.IsGlobalUnicast() || ip.IsPrivate() || carriersNAT.Contains(ip.Unmap())
}

// only is the range that has one address.
func only(ip netip.Addr) netip.Prefix { return netip.PrefixFrom(ip.Unmap(), ip.Unmap().BitLen()) }

// riderAt places a caller. One with a private address that no site claims is taken for one of this box's own site.
func (d *Directory) riderAt(from netip.Prefix) rider {
	r := rider{site: d.siteAt(from), isOnPrivateNetwork: isPrivate(from.Addr())}
	if r.isOnPrivateNetwork && (r.site == "" || d.selfInRoster().Hidden()) { // behind NAT, another site's claim is to other machines
		r.site = d.cfg.Net.Self().Site
	}
	return r
}

// siteAt finds the site that has a subnet. The roster keeps the address at which a dead box was last observed, so a site's living boxes overrule it.
func (d *Directory) siteAt(subnet netip.Prefix) roster.Site {
	a := d.atlas()
	c := a.claimOn(subnet)
	network := networkOf(subnet.Addr())
	claimants := a.observedAt[network]
	if c.ground != observed || len(claimants) > maxClaimants {
		return c.site
	}
	claimants = slices.DeleteFunc(slices.Clone(claimants), func(site roster.Site) bool { return a.isSplit[site] && d.hasLeft(site, network) })
	if len(claimants) != 1 {
		return ""
	}
	return claimants[0]
}

// hasLeft reports whether a site has ready boxes, and none of them is in a network.
func (d *Directory) hasLeft(site roster.Site, network netip.Prefix) (hasLeft bool) {
	for _, b := range d.boxesFor(rider{site: site}) {
		if b.Site == site && network.Contains(b.publicIP) {
			return false
		}
		hasLeft = hasLeft || b.Site == site && b.publicIP.IsValid()
	}
	return hasLeft
}

// riderBehind places the client of a resolver that has named its subnet. A private subnet
// says nothing unless a site claims it, and nothing if it is from behind a venue's NAT.
func (d *Directory) riderBehind(resolver netip.Addr, subnet netip.Prefix) rider {
	a := d.atlas()
	saysNothing := isPrivate(subnet.Addr()) && (a.claimOn(subnet).site == "" || a.claimOn(only(resolver)).ground == observed)
	if subnet.Bits() <= 0 || saysNothing {
		return d.riderAt(only(resolver))
	}
	return d.riderAt(subnet)
}

// reaches reports whether the rider could connect to one of a box's addresses.
func (r rider) reaches(b Box, ip netip.Addr) bool {
	return b.Site == r.site || !isPrivate(ip) || r.isOnPrivateNetwork && !b.isBehindNAT
}

// addressesOf lists those of a box's addresses that the rider reaches.
func (r rider) addressesOf(b Box) []netip.Addr {
	return slices.DeleteFunc(slices.Clone(b.IPs), func(ip netip.Addr) bool { return !r.reaches(b, ip) })
}

// floatsOf is addressesOf for the floating addresses that a box holds.
func (r rider) floatsOf(b Box) []netip.Addr {
	return slices.DeleteFunc(slices.Clone(b.Floats), func(ip netip.Addr) bool { return !r.reaches(b, ip) })
}

// urlOf gives a URL that would lead the rider to a box, or "". Where a name leads is not known, so
// that is doubted only for a box behind NAT. A URL with one of the box's addresses may take another, or a floating one.
func (r rider) urlOf(b Box, from netip.Addr) string {
	reached := r.addressesOf(b)
	ip, err := netip.ParseAddr(b.hostName)
	if err != nil {
		if b.Site == r.site || !b.isHidden || len(reached) > 0 {
			return b.URL
		}
		return ""
	}
	isOfFamily := sameFamilyAs(from)
	floats := r.floatsOf(b)
	float := slices.IndexFunc(floats, isOfFamily)
	ofFamily := slices.IndexFunc(reached, isOfFamily)
	// A certificate may be for the URL's own address alone, so by HTTPS that is kept if it can be.
	isHTTPS := strings.HasPrefix(b.URL, "https:")
	isBest := isOfFamily(ip) || ofFamily < 0 || isHTTPS
	canSwap := slices.Contains(b.IPs, ip) && len(reached) > 0
	switch {
	case float >= 0 && !isHTTPS && slices.Contains(b.IPs, ip):
		return b.urlAt(floats[float])
	case r.reaches(b, ip) && (isBest || !canSwap):
		return b.URL
	case canSwap:
		return b.urlAt(reached[max(ofFamily, 0)])
	}
	return ""
}

// boxesFor lists ready boxes: those of a rider's site, then this site's, and then the nearest sites'. The caller must not modify the list.
func (d *Directory) boxesFor(r rider) []Box {
	if r.site == d.cfg.Net.Self().Site || len(d.cfg.Roster().In(r.site)) == 0 {
		return d.Boxes()
	}
	theirs := d.boxesOfOther(r.site)
	if len(theirs) == 0 {
		return d.Boxes()
	}
	return slices.Concat(theirs, slices.DeleteFunc(slices.Clone(d.Boxes()), func(b Box) bool { return b.Site == r.site }))
}
