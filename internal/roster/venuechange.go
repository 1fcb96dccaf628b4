package roster

import (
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
)

// A VenueChange names the settings of a site that are to change. A speed of zero, or an empty list, takes that setting away.
type VenueChange struct {
	UplinkMbit *float64        `json:"uplink_mbit,omitempty"`
	Metered    *bool           `json:"metered,omitempty"`
	Riders     *[]netip.Prefix `json:"riders,omitempty"`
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
