package steer

import (
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

const (
	// MaxIPs is enough for a box with two networks, each by IPv4 and IPv6.
	MaxIPs = 4
	// maxURLBytes allows the longest host name, with a scheme and a port.
	maxURLBytes = 300
	// maxAddressBytes bounds what is decoded of another box's answer. The largest good Address fits.
	maxAddressBytes = 640
)

// An Address is where riders reach a box.
type Address struct {
	URL string       `cbor:"1,keyasint" json:"url"`
	IPs []netip.Addr `cbor:"2,keyasint,omitempty" json:"-"`
	// Floats are some of the site's floating addresses that it holds.
	Floats []netip.Addr `cbor:"3,keyasint,omitempty" json:"-"`
	// Certified is the host names that riders may ask for there.
	Certified object.Certified `cbor:"9,keyasint,omitempty" json:"-"`
}

// check refuses an address that no operator could have given a box. Another box's word is repeated
// to riders, and that box may be stolen, so it is the one that repeats it that keeps to the limits.
func (a Address) check() error {
	if !IsBaseURL(a.URL) {
		return fmt.Errorf("%.80q is no base URL", a.URL)
	}
	if len(a.IPs) > MaxIPs || len(a.Floats) > MaxIPs {
		return fmt.Errorf("%d addresses are over the limit of %d", max(len(a.IPs), len(a.Floats)), MaxIPs)
	}
	for _, ip := range a.IPs {
		if !isHosts(ip) {
			return fmt.Errorf("%v is no host's address", ip)
		}
	}
	return nil
}

// in drops any floating address that is not the venue's. Riders prefer those, so a box that made one up would get them all.
func (a Address) in(v roster.Venue) Address {
	a.Floats = slices.DeleteFunc(slices.Clone(a.Floats), func(ip netip.Addr) bool { return !slices.Contains(v.Floats, ip) })
	return a
}

// isHosts reports whether an address could be one machine's.
func isHosts(ip netip.Addr) bool { return ip.IsValid() && !ip.IsUnspecified() && !ip.IsMulticast() }

// Host is that of the URL, in canonical form.
func (a Address) Host() string {
	u, err := url.Parse(a.URL)
	if err != nil {
		return ""
	}
	return object.CanonicalHost(u.Hostname())
}

// urlAt is the URL, with an address in place of its host.
func (a Address) urlAt(ip netip.Addr) string {
	u, err := url.Parse(a.URL)
	if err != nil {
		return ""
	}
	u.Host = strings.TrimSuffix(net.JoinHostPort(ip.String(), u.Port()), ":")
	return u.String()
}

// IsBaseURL reports whether a rider's client could put an object's name after s.
func IsBaseURL(s string) bool {
	u, err := url.Parse(s)
	return err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Host != "" && u.User == nil && u.RawQuery == "" && len(s) <= maxURLBytes
}
