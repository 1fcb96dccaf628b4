package steer

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"harborline.example/tidewater/internal/object"
)

const (
	// MaxNameServers is as many as registries take for one zone.
	MaxNameServers = 13
	// serversTTLS is for the records that name a zone's servers, which change only with a restart.
	serversTTLS = 300
	// ownServerLabel, under a zone, names whichever box is answering, if the operator has named no servers.
	ownServerLabel = "ns"
)

// A NameServer is one of those to which the riders' names are delegated.
type NameServer struct {
	// Host is in lower case, without the final dot.
	Host string
	// IPs are needed if the boxes themselves answer for Host.
	IPs []netip.Addr
}

// ParseNameServers reads the values of a flag, each NAME or NAME=ADDRESS. A name may be repeated, to give it more addresses.
func ParseNameServers(values, domains []string) (servers []NameServer, err error) {
	for _, value := range values {
		name, address, hasAddress := strings.Cut(value, "=")
		host := object.CanonicalHost(name)
		ip, err := netip.ParseAddr(address)
		if !object.IsHostName(host) || hasAddress && (err != nil || !isHosts(ip)) {
			return nil, fmt.Errorf("a name server looks like ns1.example.com or ns1.example.com=203.0.113.5, and %q does not", value)
		}
		isInside := func(domain string) bool { return isWithin(host, object.CanonicalHost(domain)) }
		if !hasAddress && slices.ContainsFunc(domains, isInside) {
			return nil, fmt.Errorf("the boxes answer for %s themselves, so give its address too: %[1]s=ADDRESS", host)
		}
		at := slices.IndexFunc(servers, func(s NameServer) bool { return s.Host == host })
		if at < 0 {
			at = len(servers)
			servers = append(servers, NameServer{Host: host})
		}
		if hasAddress && !slices.Contains(servers[at].IPs, ip.Unmap()) {
			servers[at].IPs = append(servers[at].IPs, ip.Unmap())
		}
		if len(servers) > MaxNameServers || len(servers[at].IPs) > MaxIPs {
			return nil, fmt.Errorf("a zone may have %d name servers, each with %d addresses", MaxNameServers, MaxIPs)
		}
	}
	return servers, nil
}

// isWithin reports whether a name is a domain, or is under it.
func isWithin(host, domain string) bool {
	return strings.HasSuffix(host, domain) && dns.IsSubDomain(domain+".", host+".")
}

// zoneOf gives the apex of the zone that has a name: the nearest of the Domains. A bucket's host name outside those is a zone of its own.
func (r Responder) zoneOf(host string) (zone string, found bool) {
	isDomain := func(name string) bool { return slices.Contains(r.Domains, name) }
	for _, isApex := range []func(string) bool{isDomain, r.IsBucket} {
		for _, label := range dns.Split(host) {
			if isApex(host[label:]) {
				return host[label:], true
			}
		}
	}
	return "", false
}

// serversOf lists a zone's name servers, of which there is at least one.
func (r Responder) serversOf(zone string) []NameServer {
	if len(r.NameServers) > 0 {
		return r.NameServers
	}
	return []NameServer{{Host: ownServerLabel + "." + zone}}
}

// soa is a zone's SOA record. Beside a negative answer, its TTL is that answer's (RFC 2308).
// Nothing transfers the zone, so the serial number never changes, and the other times are merely the usual ones.
func (r Responder) soa(zone string, ttl uint32) dns.RR {
	const hourS = 3600
	return &dns.SOA{
		Hdr:     header(zone+".", dns.TypeSOA, ttl),
		Ns:      r.serversOf(zone)[0].Host + ".",
		Mbox:    "hostmaster." + zone + ".",
		Serial:  1,
		Refresh: 4 * hourS,
		Retry:   hourS,
		Expire:  14 * 24 * hourS,
		Minttl:  ttlS,
	}
}

// addServers answers a question for a zone's NS records.
func (r Responder) addServers(m *dns.Msg, zone string) {
	for _, server := range r.serversOf(zone) {
		name := server.Host + "."
		m.Answer = append(m.Answer, &dns.NS{Hdr: header(m.Question[0].Name, dns.TypeNS, serversTTLS), Ns: name})
		m.Extra = slices.Concat(m.Extra, addressRecords(name, dns.TypeA, server.IPs, serversTTLS), addressRecords(name, dns.TypeAAAA, server.IPs, serversTTLS))
	}
}

func header(name string, kind uint16, ttl uint32) dns.RR_Header {
	return dns.RR_Header{Name: name, Rrtype: kind, Class: dns.ClassINET, Ttl: ttl}
}

// addressRecords makes records of up to maxRecords of the addresses that are of a type.
func addressRecords(name string, kind uint16, ips []netip.Addr, ttl uint32) (records []dns.RR) {
	for _, ip := range ips {
		if kind == dns.TypeA && ip.Is4() {
			records = append(records, &dns.A{Hdr: header(name, kind, ttl), A: ip.AsSlice()})
		} else if kind == dns.TypeAAAA && ip.Is6() {
			records = append(records, &dns.AAAA{Hdr: header(name, kind, ttl), AAAA: ip.AsSlice()})
		}
	}
	return records[:min(len(records), maxRecords)]
}
