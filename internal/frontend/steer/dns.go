package steer

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/miekg/dns"
	"golang.org/x/net/netutil"
	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/object"
)

const (
	// ttlS and maxAge together are how long a resolver may go on giving out a dead box.
	ttlS = 1
	// maxRecords fit the smallest datagram, so no answer is truncated or is much use for amplifying a flood.
	maxRecords = 8
	// maxDNSConnections is for a venue's few resolvers, which seldom need TCP.
	maxDNSConnections = 64
)

// A Responder answers for the riders' host names with the addresses of ready boxes. It resolves nothing else.
type Responder struct {
	// Boxes lists ready boxes, nearest site first.
	Boxes func() []Box
	// Serves reports whether a name, in lower case and without the final dot, is one of the riders'.
	Serves func(host string) bool
	// Domains are spelt likewise. A name under one of them is a single box's, which Named finds.
	Domains []string
	Named   func(host string) (Box, bool)
}

// ServeDNS is given only queries with exactly one question.
func (r Responder) ServeDNS(w dns.ResponseWriter, query *dns.Msg) { w.WriteMsg(r.answer(query)) }

func (r Responder) answer(query *dns.Msg) *dns.Msg {
	m := new(dns.Msg).SetReply(query)
	m.Compress = true
	if query.IsEdns0() != nil {
		m.SetEdns0(dns.MinMsgSize, false)
	}
	if query.Opcode != dns.OpcodeQuery || len(query.Question) != 1 {
		return m.SetRcode(query, dns.RcodeNotImplemented)
	}
	q := query.Question[0]
	if q.Qclass != dns.ClassINET {
		return m.SetRcode(query, dns.RcodeRefused)
	}
	ips, code := r.resolve(object.CanonicalHost(q.Name))
	if code != dns.RcodeSuccess {
		return m.SetRcode(query, code)
	}
	m.Authoritative = true
	rand.Shuffle(len(ips), func(i, j int) { ips[i], ips[j] = ips[j], ips[i] })
	header := dns.RR_Header{Name: q.Name, Rrtype: q.Qtype, Class: dns.ClassINET, Ttl: ttlS}
	for _, ip := range ips {
		if q.Qtype == dns.TypeA && ip.Is4() {
			m.Answer = append(m.Answer, &dns.A{Hdr: header, A: ip.AsSlice()})
		} else if q.Qtype == dns.TypeAAAA && ip.Is6() {
			m.Answer = append(m.Answer, &dns.AAAA{Hdr: header, AAAA: ip.AsSlice()})
		}
	}
	m.Answer = m.Answer[:min(len(m.Answer), maxRecords)]
	return m
}

func (r Responder) resolve(host string) (ips []netip.Addr, code int) {
	isUnder := func(domain string) bool { return strings.HasSuffix(host, "."+domain) }
	switch {
	case r.Serves(host):
		ips = nearestIPs(r.Boxes())
		if len(ips) == 0 {
			// Not an empty answer, which the resolver would believe: it should ask another box.
			return nil, dns.RcodeServerFailure
		}
		return ips, dns.RcodeSuccess
	case slices.ContainsFunc(r.Domains, isUnder):
		box, ready := r.Named(host)
		if !ready {
			// A client that is failing over has other boxes to try, and must not wait while its resolver asks around.
			// With no SOA record beside it, this answer is not to be cached (RFC 2308, section 5).
			return nil, dns.RcodeNameError
		}
		return oneOfEachFamily(box.IPs), dns.RcodeSuccess
	}
	return nil, dns.RcodeRefused
}

// nearestIPs lists addresses of the first site that has any.
func nearestIPs(boxes []Box) (ips []netip.Addr) {
	for i, b := range boxes {
		if len(ips) > 0 && b.Site != boxes[i-1].Site {
			break
		}
		ips = append(ips, oneOfEachFamily(b.IPs)...)
	}
	slices.SortFunc(ips, netip.Addr.Compare)
	return slices.Compact(ips)
}

// oneOfEachFamily draws one IPv4 and one IPv6 address of a box, so that naming more of them gets it no more riders.
func oneOfEachFamily(ips []netip.Addr) (drawn []netip.Addr) {
	for _, i := range rand.Perm(len(ips)) {
		sameFamily := func(other netip.Addr) bool { return other.Is4() == ips[i].Is4() }
		if !slices.ContainsFunc(drawn, sameFamily) {
			drawn = append(drawn, ips[i])
		}
	}
	return drawn
}

// A DNSPort is one address, listened on by both UDP and TCP.
type DNSPort struct {
	udp net.PacketConn
	tcp net.Listener
}

// ListenDNS takes the port. Queries wait there until Serve.
func ListenDNS(addr string) (*DNSPort, error) {
	udp, err := net.ListenPacket("udp", addr)
	if err != nil {
		return nil, err
	}
	tcp, err := net.Listen("tcp", udp.LocalAddr().String())
	if err != nil {
		udp.Close()
		return nil, err
	}
	return &DNSPort{udp, netutil.LimitListener(tcp, maxDNSConnections)}, nil
}

// Serve answers queries until ctx ends.
func (p *DNSPort) Serve(ctx context.Context, r Responder) error {
	servers, serving := errgroup.WithContext(ctx)
	context.AfterFunc(serving, p.Close)
	servers.Go((&dns.Server{PacketConn: p.udp, Handler: r}).ActivateAndServe)
	servers.Go((&dns.Server{Listener: p.tcp, Handler: r}).ActivateAndServe)
	err := servers.Wait()
	if ctx.Err() == nil {
		return err
	}
	return nil
}

// Close gives up the port.
func (p *DNSPort) Close() {
	p.udp.Close()
	p.tcp.Close()
}
