package roster

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
)

const (
	// An uplink's speed is between these, in Mbit/s. At the least, one chunk takes a second. The most catches a speed that was given in bits.
	leastUplinkMbit = 0.5
	mostUplinkMbit  = 1e6
	// MaxRiderRanges bounds what every box keeps for one site.
	MaxRiderRanges = 64
	// MaxFloats is one of each family for every box of the largest stadium.
	MaxFloats = 300
)

// A VenueChange names the settings of a site that are to change. A speed of zero, or an empty list, takes that setting away.
type VenueChange struct {
	UplinkMbit *float64        `json:"uplink_mbit,omitempty"`
	Metered    *bool           `json:"metered,omitempty"`
	Riders     *[]netip.Prefix `json:"riders,omitempty"`
	Floats     *[]netip.Addr   `json:"floats,omitempty"`
}

// Apply gives a site's venue after the change, or says what is wrong with that.
func (c VenueChange) Apply(v Venue) (Venue, error) {
	if c.UplinkMbit != nil {
		v.UplinkMbit = *c.UplinkMbit
	}
	if c.Metered != nil {
		v.Metered = *c.Metered
	}
	if c.Riders != nil {
		v.Riders = slices.Compact(slices.SortedFunc(slices.Values(*c.Riders), netip.Prefix.Compare))
	}
	if c.Floats != nil {
		v.Floats = slices.Compact(slices.SortedFunc(slices.Values(*c.Floats), netip.Addr.Compare))
	}
	return v, v.check()
}

func (v Venue) check() error {
	isPlausible := v.UplinkMbit >= leastUplinkMbit && v.UplinkMbit <= mostUplinkMbit
	if v.UplinkMbit != 0 && !isPlausible {
		return fmt.Errorf("an uplink's speed is from %v to %.0f Mbit/s, or 0 to have it measured, and %v is neither", leastUplinkMbit, mostUplinkMbit, v.UplinkMbit)
	}
	if len(v.Riders) > MaxRiderRanges {
		return fmt.Errorf("a site's riders may have %d ranges, and not %d", MaxRiderRanges, len(v.Riders))
	}
	for _, riders := range v.Riders {
		switch {
		case !riders.IsValid() || riders.Addr().Is4In6():
			return fmt.Errorf("a range of riders is written like 203.0.113.0/24 or 2001:db8::/48, and %q is not one", riders)
		case riders.Bits() == 0:
			return fmt.Errorf("%s is everybody, and would send outsiders to the site's private addresses", riders)
		case riders != riders.Masked():
			return fmt.Errorf("%s is not the start of its range: write %s, or %s/%d for that address alone", riders, riders.Masked(), riders.Addr(), riders.Addr().BitLen())
		}
	}
	return checkFloats(v.Floats)
}

func checkFloats(floats []netip.Addr) error {
	if len(floats) > MaxFloats {
		return fmt.Errorf("a site may have %d floating addresses, and not %d", MaxFloats, len(floats))
	}
	for _, address := range floats {
		if !address.IsGlobalUnicast() || address.Is4In6() || address.Zone() != "" {
			return fmt.Errorf("a floating address is a spare one of the site's network, such as 192.168.1.20, and %q can't be that", address)
		}
	}
	return nil
}

// CheckFloats refuses a site an address that one of its boxes has, which might be down and so not answer for it.
func (r *Roster) CheckFloats(site Site, floats []netip.Addr) error {
	for _, m := range r.In(site) {
		listed, _ := netip.ParseAddrPort(cmp.Or(m.Reach.Unpack().Local, m.Addr)) // not valid if it has a host name
		if slices.Contains(floats, listed.Addr()) {
			return fmt.Errorf("%v is the address of %s, and a floating address must be a spare one", listed.Addr(), m.Box)
		}
	}
	return nil
}

// CheckRiders refuses a site a range that another has. One range may lie inside another's, and the narrower then wins.
func (r *Roster) CheckRiders(site Site, ranges []netip.Prefix) error {
	for other, v := range r.venues {
		for _, riders := range ranges {
			if other != site && slices.Contains(v.Riders, riders) {
				return fmt.Errorf("%s is the range of %s's riders: take it from that site first", riders, other)
			}
		}
	}
	return nil
}
