package steer

import (
	"net/netip"

	"github.com/miekg/dns"
)

// maxUDPBytes is the largest answer that is never fragmented (RFC 9715).
const maxUDPBytes = 1232

// An extension is what a query says by EDNS (RFC 6891).
type extension struct {
	// opt is nil if the query has no EDNS, and option if it names no client subnet (RFC 7871).
	opt    *dns.OPT
	option *dns.EDNS0_SUBNET
	subnet netip.Prefix
}

// readExtension gives the code with which to refuse a query whose EDNS can't be honoured.
func readExtension(query *dns.Msg) (e extension, code int) {
	e.opt = query.IsEdns0()
	if e.opt == nil {
		return e, dns.RcodeSuccess
	}
	for _, record := range query.Extra {
		if opt, isOPT := record.(*dns.OPT); isOPT && (opt != e.opt || opt.Hdr.Name != ".") {
			return e, dns.RcodeFormatError
		}
	}
	if e.opt.Version() != 0 {
		return e, dns.RcodeBadVers
	}
	for _, option := range e.opt.Option {
		named, isSubnet := option.(*dns.EDNS0_SUBNET)
		if !isSubnet {
			continue
		}
		subnet := subnetOf(named)
		if e.option != nil || named.SourceScope != 0 || !subnet.IsValid() || subnet != subnet.Masked() {
			return extension{opt: e.opt}, dns.RcodeFormatError
		}
		e.option = named
		e.subnet = subnet
	}
	return e, dns.RcodeSuccess
}

func subnetOf(option *dns.EDNS0_SUBNET) netip.Prefix {
	const familyIPv6 = 2
	addr, _ := netip.AddrFromSlice(option.Address)
	if option.Family != familyIPv6 {
		addr = addr.Unmap()
	}
	return netip.PrefixFrom(addr, int(option.SourceNetmask))
}

// answerIn adds EDNS to an answer, if the query had it. The answer holds for all clients that share so many bits with the subnet.
func (e extension) answerIn(m *dns.Msg, scopeBits int) {
	if e.opt == nil {
		return
	}
	m.SetEdns0(maxUDPBytes, e.opt.Do())
	if e.option != nil {
		echo := *e.option
		echo.SourceScope = uint8(scopeBits)
		m.IsEdns0().Option = []dns.EDNS0{&echo}
	}
}

// scopeIn is the scope of an answer that depends on the client's site.
// One that is longer than the subnet tells the resolver that more bits would have mattered.
func (e extension) scopeIn(a *atlas) (bits int) {
	if e.subnet.Bits() > 0 && a.divides(e.subnet) {
		return e.subnet.Addr().BitLen()
	}
	return max(0, e.subnet.Bits())
}

// datagramBytes is the most that may be sent by UDP in answer to a query.
func datagramBytes(query *dns.Msg) int {
	opt := query.IsEdns0()
	if opt == nil {
		return dns.MinMsgSize
	}
	return min(maxUDPBytes, max(dns.MinMsgSize, int(opt.UDPSize())))
}
