package roster

import (
	"net/netip"
	"strconv"
	"strings"
)

// A Reach says how to get to a box whose Addr is not enough. On a routed network every box's is zero.
type Reach struct {
	// Hidden boxes take no connection from outside their site, as behind NAT.
	Hidden bool
	// Local is the host and port at which site-mates reach it, if that is not Addr.
	Local string
	// Observed is the IP address that a hidden box's connections come from. The ledger's leader vouches for it.
	Observed string
	// NATRelays are boxes that can be dialled, and to which a hidden box stays connected. The nearer is first. There may be fewer than two.
	NATRelays [2]Box
	// NATRelayMs are its round trips to them, as it measured them when it chose them.
	NATRelayMs [2]int
}

// A PackedReach is a Reach in one string, which keeps a Member small and comparable: its fields in order, with spaces between.
type PackedReach string

const hiddenWord = "hidden"

// Pack is the inverse of Unpack.
func (r Reach) Pack() PackedReach {
	first := ""
	if r.Hidden {
		first = hiddenWord
	}
	fields := []string{first, r.Local, r.Observed}
	for i, natRelay := range r.NATRelays {
		if natRelay != "" {
			fields = append(fields, string(natRelay), strconv.Itoa(r.NATRelayMs[i]))
		}
	}
	return PackedReach(strings.TrimRight(strings.Join(fields, " "), " "))
}

// Unpack makes a Reach of any string.
func (p PackedReach) Unpack() Reach {
	var fields [7]string
	rest := string(p)
	for i := range fields {
		fields[i], rest, _ = strings.Cut(rest, " ")
	}
	r := Reach{Hidden: strings.HasPrefix(fields[0], hiddenWord), Local: fields[1], Observed: fields[2]}
	for i := 0; i < len(r.NATRelays) && fields[3+2*i] != ""; i++ {
		r.NATRelays[i] = Box(fields[3+2*i])
		ms, _ := strconv.ParseUint(fields[4+2*i], 10, 16) // nonsense reads as zero, or as the most
		r.NATRelayMs[i] = int(ms)
	}
	return r
}

// OnlyLocal leaves out all that only other sites need.
func (p PackedReach) OnlyLocal() PackedReach {
	if p == "" {
		return p
	}
	return Reach{Local: p.Unpack().Local}.Pack()
}

// Hidden reports whether the box takes no connection from outside its site.
func (m Member) Hidden() bool { return strings.HasPrefix(string(m.Reach), hiddenWord) }

// IsBehindNAT reports whether the box is hidden, or is dialled by a port forward.
func (m Member) IsBehindNAT() bool { return m.Reach != "" }

// PublicIP is the address by which other sites know the box: the one that it was observed at if it is hidden, and otherwise that of Addr.
// It is not valid if that is unknown, or is a host name. On a private routed network it is a private address.
func (m Member) PublicIP() netip.Addr {
	if reach := m.Reach.Unpack(); reach.Hidden {
		ip, _ := netip.ParseAddr(reach.Observed)
		return ip
	}
	addr, _ := netip.ParseAddrPort(m.Addr)
	return addr.Addr().Unmap()
}
