package steer

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

const (
	// ttlS and maxAge together are how long a resolver may go on giving out a dead box.
	ttlS = 1
	// maxRecords fit the smallest datagram, so no rider's answer is truncated or is much use for amplifying a flood.
	maxRecords = 8
)

// A Responder is the authoritative server of the riders' host names, which lead to ready boxes. It resolves nothing else.
// Its names are in lower case, without the final dot.
type Responder struct {
	Directory *Directory
	// Domains lead to any box. A name under one of them may be a single box's.
	Domains []string
	// IsBucket reports whether a name is a bucket's, and BucketHosts lists all such names.
	IsBucket    func(host string) bool
	BucketHosts func() []string
	// HTTP3Port is the port at which a name is served over HTTP/3, or zero. It may be nil.
	HTTP3Port func(host string) uint16
	// NameServers may be empty. Each zone's one server is then this box, at Listening, or else at its riders' addresses.
	NameServers []NameServer
	Listening   netip.Addr
	// Challenges may be nil.
	Challenges Challenges
}

func (r Responder) answer(query *dns.Msg, resolver netip.Addr) *dns.Msg {
	m := new(dns.Msg).SetReply(query)
	m.Compress = true
	edns, code := readExtension(query)
	scopeBits := 0
	switch {
	case code != dns.RcodeSuccess:
		m.Rcode = code
	case query.Opcode != dns.OpcodeQuery:
		m.Rcode = dns.RcodeNotImplemented
	case len(query.Question) != 1:
		m.Rcode = dns.RcodeFormatError
	default:
		isTailored := r.resolve(m, r.Directory.riderBehind(resolver, edns.subnet))
		if isTailored {
			scopeBits = edns.scopeIn(r.Directory.atlas())
		}
	}
	edns.answerIn(m, scopeBits)
	return m
}

// resolve answers the question in m, and reports whether a rider elsewhere might have had another answer.
func (r Responder) resolve(m *dns.Msg, asker rider) (isTailored bool) {
	q := m.Question[0]
	host := object.CanonicalHost(q.Name)
	zone, found := r.zoneOf(host)
	if !found || q.Qclass != dns.ClassINET || q.Qtype == dns.TypeAXFR || q.Qtype == dns.TypeIXFR {
		m.Rcode = dns.RcodeRefused
		return false
	}
	m.Authoritative = true
	switch {
	case q.Qtype == dns.TypeA || q.Qtype == dns.TypeAAAA || q.Qtype == dns.TypeANY:
		r.addAddresses(m, host, zone, asker)
		return m.Rcode == dns.RcodeSuccess
	case q.Qtype == dns.TypeTXT && strings.HasPrefix(host, challengeLabel):
		r.addChallenges(m, host, zone)
	case q.Qtype == dns.TypeHTTPS:
		r.addHTTPS(m, host, zone)
	case q.Qtype == dns.TypeSOA && host == zone:
		m.Answer = []dns.RR{r.soa(zone, serversTTLS)}
	case q.Qtype == dns.TypeNS && host == zone:
		r.addServers(m, zone)
	default:
		r.deny(m, host, zone, ttlS)
	}
	return false
}

func (r Responder) addAddresses(m *dns.Msg, host, zone string, asker rider) {
	q := m.Question[0]
	ips, ttl := r.addressesOf(host, zone, asker)
	rand.Shuffle(len(ips), func(i, j int) { ips[i], ips[j] = ips[j], ips[i] })
	if q.Qtype == dns.TypeANY { // one type is enough (RFC 8482)
		q.Qtype = dns.TypeAAAA
		if slices.ContainsFunc(ips, netip.Addr.Is4) {
			q.Qtype = dns.TypeA
		}
	}
	m.Answer = addressRecords(q.Name, q.Qtype, ips, ttl)
	switch {
	case len(m.Answer) > 0:
	case len(ips) > 0:
		r.deny(m, host, zone, ttlS)
	case r.leadsToAnyBox(host) && len(r.Directory.Boxes()) == 0:
		// Not an empty answer, which the resolver would believe: it should ask another box.
		m.Rcode = dns.RcodeServerFailure
		m.Authoritative = false
	default:
		// A resolver would repeat this to all of its clients, whatever the scope (RFC 7871, section 7.4), and others may reach the box.
		r.deny(m, host, zone, 0)
	}
}

func (r Responder) leadsToAnyBox(host string) bool {
	return slices.Contains(r.Domains, host) || r.IsBucket(host)
}

func (r Responder) addressesOf(host, zone string, asker rider) (ips []netip.Addr, ttl uint32) {
	server := slices.IndexFunc(r.NameServers, func(s NameServer) bool { return s.Host == host && len(s.IPs) > 0 })
	if server >= 0 {
		return slices.Clone(r.NameServers[server].IPs), serversTTLS
	}
	if r.leadsToAnyBox(host) {
		return certifiedIPs(r.Directory.boxesFor(asker), asker, host), ttlS
	}
	box, isReady := r.boxNamed(host, zone)
	if !isReady && len(r.NameServers) == 0 && host == r.serversOf(zone)[0].Host {
		box = r.Directory.self()
		if isHosts(r.Listening) && asker.reaches(box, r.Listening) {
			box.IPs = []netip.Addr{r.Listening}
		}
	}
	return oneOfEachFamily(asker.addressesOf(box)), ttlS
}

// boxNamed finds the ready box that has a name. None may have one in a bucket's own zone.
func (r Responder) boxNamed(host, zone string) (Box, bool) {
	if !slices.Contains(r.Domains, zone) {
		return Box{}, false
	}
	return r.Directory.Named(host)
}

// deny says that a name has no record of the type that was asked for, or doesn't exist.
func (r Responder) deny(m *dns.Msg, host, zone string, ttl uint32) {
	if !r.exists(host, zone) {
		// That includes a box that isn't ready. A client that is failing over has others to try, and must not wait
		// while its resolver asks around. The box may be ready in a moment, so this is not to be cached.
		m.Rcode = dns.RcodeNameError
		ttl = 0
	}
	m.Ns = []dns.RR{r.soa(zone, ttl)}
}

// exists reports whether there are records at a name or under it. A resolver may ask for each label in turn, and
// stop at the first that doesn't exist (RFC 8020). Far boxes' names are not known here, so any site's name is allowed for.
func (r Responder) exists(host, zone string) bool {
	isBelow := func(name string) bool { return isWithin(name, host) }
	if r.leadsToAnyBox(host) || r.isAboveHTTPSRecord(host) || slices.ContainsFunc(r.serversOf(zone), func(s NameServer) bool { return isBelow(s.Host) }) {
		return true
	}
	label, _, _ := strings.Cut(host, ".")
	_, isBox := r.Directory.cfg.Roster().Lookup(roster.Box(label))
	isSite := len(r.Directory.cfg.Roster().In(roster.Site(label))) > 0
	_, isReady := r.boxNamed(host, zone)
	return isReady || isSite && !isBox || slices.ContainsFunc(slices.Concat(r.Domains, r.BucketHosts()), isBelow) ||
		slices.ContainsFunc(r.Directory.Boxes(), func(b Box) bool { return b.hostName != host && isBelow(b.hostName) }) || r.leadsToChallenge(host)
}

// certifiedIPs is nearestIPs among the boxes that have a certificate for a name. If the rider reaches none of those,
// it is given the others: a proxy in front may have the certificate, or its authority may be about to check the name.
func certifiedIPs(boxes []Box, r rider, host string) []netip.Addr {
	certified := slices.DeleteFunc(slices.Clone(boxes), func(b Box) bool { return b.Certified.RulesOut(host) })
	ips := nearestIPs(certified, r)
	if len(ips) == 0 {
		return nearestIPs(boxes, r)
	}
	return ips
}

// nearestIPs lists addresses of the first site that has any which a rider reaches.
// Where it has floating addresses of a family it gives no others, since a browser on one of those would not outlive its box.
func nearestIPs(boxes []Box, r rider) (ips []netip.Addr) {
	var floats []netip.Addr
	for i, b := range boxes {
		if len(ips)+len(floats) > 0 && b.Site != boxes[i-1].Site {
			break
		}
		ips = append(ips, oneOfEachFamily(r.addressesOf(b))...)
		floats = append(floats, r.floatsOf(b)...)
	}
	ips = slices.DeleteFunc(ips, func(ip netip.Addr) bool { return slices.ContainsFunc(floats, sameFamilyAs(ip)) })
	ips = append(ips, floats...)
	slices.SortFunc(ips, netip.Addr.Compare)
	return slices.Compact(ips)
}

func sameFamilyAs(ip netip.Addr) func(netip.Addr) bool {
	return func(other netip.Addr) bool { return other.Is4() == ip.Unmap().Is4() }
}

// oneOfEachFamily draws one IPv4 and one IPv6 address of a box, so that naming more of them gets it no more riders.
func oneOfEachFamily(ips []netip.Addr) (drawn []netip.Addr) {
	for _, i := range rand.Perm(len(ips)) {
		if !slices.ContainsFunc(drawn, sameFamilyAs(ips[i])) {
			drawn = append(drawn, ips[i])
		}
	}
	return drawn
}
