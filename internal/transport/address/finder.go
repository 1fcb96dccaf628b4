package address

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"time"

	"harborline.example/tidewater/internal/roster"
)

// lookupTimeout bounds the wait for DNS, where an address is a host name.
const lookupTimeout = 2 * time.Second

// A Place is where a box is, as hosts and ports.
type Place struct {
	// Addr is what other boxes dial.
	Addr string
	// Local is the host's own address, if Addr is not that: a port forward, say, which may not work from inside the site.
	Local string
}

// A Host is what a Finder asks of the machine.
type Host interface {
	// IPs lists the addresses of its interfaces.
	IPs() []netip.Addr
	// Resolve returns nothing for a name that it can't find.
	Resolve(host string) []netip.Addr
	// Source is the address that it would send from to reach another. It is not valid if there is no route.
	Source(to netip.Addr) netip.Addr
}

// A Finder works out a box's Place. It is not safe for concurrent use.
type Finder struct {
	Host Host
	// Given is the operator's word, if any. It stands, unless it was an address of this host and is one no longer.
	Given string
	// GivenWasOwn says that it has been one. Find sets it.
	GivenWasOwn bool
	// Listening is the address of the peer port.
	Listening netip.AddrPort
	// Proxied is set if other boxes are dialled through a proxy, so that this host's routes say nothing.
	Proxied bool

	place    Place
	resolved map[string][]netip.Addr
}

// Find looks again. peers are addresses of other boxes, best first, which show the interface that counts.
// A host that has no address at the moment keeps its last Place, and that is zero if it has never had one.
func (f *Finder) Find(peers []string) Place {
	if f.Given != "" && f.Proxied {
		return Place{Addr: f.Given}
	}
	ips := f.Host.IPs()
	if slices.ContainsFunc(f.resolve(f.Given), func(ip netip.Addr) bool { return ip.IsLoopback() || slices.Contains(ips, ip) }) {
		_, err := netip.ParseAddrPort(f.Given)
		f.GivenWasOwn = err == nil // a name may follow the host
		f.place = Place{Addr: f.Given}
		return f.place
	}
	ip := f.ownIP(ips, peers)
	own := netip.AddrPortFrom(ip, f.Listening.Port()).String()
	switch {
	case !ip.IsValid() && f.place.Addr == "":
		f.place.Addr = f.Given
	case !ip.IsValid():
	case f.Given == "" || f.GivenWasOwn:
		f.place = Place{Addr: own}
	case ip.IsLoopback():
		f.place = Place{Addr: f.Given}
	default:
		f.place = Place{Addr: f.Given, Local: own}
	}
	return f.place
}

// RoutePeers picks peers for Find. They are trusted boxes, which can be dialled and can't mislead. Those in other sites come first.
func RoutePeers(self roster.Member, known ...[]roster.Member) []string {
	const most = 2
	var far, near []string
	for _, members := range known {
		for _, m := range members {
			switch {
			case !m.Trusted || m.Box == self.Box:
			case m.Site == self.Site:
				near = append(near, m.Addr)
			default:
				far = append(far, m.Addr)
			}
		}
	}
	peers := append(far, near...)
	return peers[:min(len(peers), most)]
}

// ownIP is not valid if the last one is to stand.
func (f *Finder) ownIP(ips []netip.Addr, peers []string) netip.Addr {
	if bound := f.Listening.Addr().Unmap(); !bound.IsUnspecified() {
		return bound
	}
	for _, peer := range peers {
		for _, to := range f.resolve(peer) {
			if ip := f.Host.Source(to); ip.IsGlobalUnicast() {
				return ip
			}
		}
	}
	// A route that is missing for a moment is no reason to move to another interface.
	last, _ := netip.ParseAddrPort(cmp.Or(f.place.Local, f.place.Addr))
	if f.place.Addr != "" && (len(peers) > 0 || slices.Contains(ips, last.Addr())) {
		return netip.Addr{}
	}
	var best netip.Addr
	for _, ip := range ips {
		if ip.IsGlobalUnicast() && (!best.IsValid() || ip.Is4() && !best.Is4()) {
			best = ip
		}
	}
	return best
}

// resolve asks DNS only until it has an answer for the name.
func (f *Finder) resolve(addr string) []netip.Addr {
	host, _, err := net.SplitHostPort(addr)
	if err != nil {
		return nil
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{ip.Unmap()}
	}
	if f.resolved == nil {
		f.resolved = map[string][]netip.Addr{}
	}
	if len(f.resolved[host]) == 0 {
		f.resolved[host] = f.Host.Resolve(host)
	}
	return f.resolved[host]
}

// ThisHost is the machine that the program runs on.
type ThisHost struct{}

// IPs implements Host.
func (ThisHost) IPs() (ips []netip.Addr) {
	addrs, _ := net.InterfaceAddrs() // a sandbox may forbid it, and then the routes decide
	for _, addr := range addrs {
		if prefix, err := netip.ParsePrefix(addr.String()); err == nil {
			ips = append(ips, prefix.Addr())
		}
	}
	return ips
}

// Resolve implements Host.
func (ThisHost) Resolve(host string) []netip.Addr {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	ips, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	for i, ip := range ips {
		ips[i] = ip.Unmap()
	}
	return ips
}

// Source implements Host. Connecting a UDP socket consults the routes, and sends nothing.
func (ThisHost) Source(to netip.Addr) netip.Addr {
	const anyPort = 9
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(to, anyPort)))
	if err != nil {
		return netip.Addr{}
	}
	defer conn.Close()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
}
