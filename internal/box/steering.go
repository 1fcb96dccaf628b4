package box

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/frontend/floating"
	"harborline.example/tidewater/internal/frontend/steer"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/diagnosis"
)

// wireSteering lets riders find the boxes that are ready.
func (b *box) wireSteering() error {
	isForRiders := func() bool { return b.readyAt(b.ledger.Status()) && !b.ledger.MayBeSecondLedger() }
	web, _ := netip.ParseAddrPort(b.ports.web.Addr().String()) // a TCP listener's always parses
	b.floats = floating.New(floating.Config{
		Net:         b.mesh,
		Roster:      b.ledger.Roster,
		Ready:       isForRiders,
		Connections: b.ports.connectionsAt,
		Link:        floating.ThisHost{Listening: web.Addr().Unmap()},
		Log:         b.log,
	})
	b.addAt(roles, "floating addresses", b.floats.Run)
	b.directory = steer.New(steer.Config{
		Net:     b.mesh,
		Roster:  b.ledger.Roster,
		Address: b.riderAddress,
		Ready:   isForRiders,
	})
	b.add("forward", b.watchForward)
	if b.ports.dns == nil {
		return nil
	}
	servers, err := steer.ParseNameServers(b.cfg.DNSServers, b.cfg.DNSNames)
	if err != nil {
		return err
	}
	listening, _ := netip.ParseAddrPort(b.cfg.DNSListen) // not valid if it is every interface's
	responder := steer.Responder{Directory: b.directory, BucketHosts: b.bucketHosts, NameServers: servers, Listening: listening.Addr(), Challenges: b.renewer}
	for _, name := range b.cfg.DNSNames {
		responder.Domains = append(responder.Domains, object.CanonicalHost(name))
	}
	responder.IsBucket = func(host string) bool {
		_, isBucket := b.ledger.BucketAt(host)
		return isBucket
	}
	responder.HTTP3Port = b.http3Port
	b.add("DNS", func(ctx context.Context) error { return b.ports.dns.Serve(ctx, responder) })
	return nil
}

func (p *ports) connectionsAt(address netip.Addr) (all []floating.Connections) {
	for _, port := range p.forRiders() {
		listening, _ := netip.ParseAddrPort(port.Addr().String()) // a TCP listener's always parses
		all = append(all, floating.Connections{At: netip.AddrPortFrom(address, listening.Port()), Riders: port.Limiter().ClientsAt(address)})
	}
	return all
}

// steered lists the names that this box answers DNS for, as its Health has them.
func (b *box) steered() (hosts []string) {
	if b.ports.dns == nil {
		return nil
	}
	for _, name := range b.cfg.DNSNames {
		hosts = append(hosts, object.CanonicalHost(name))
	}
	hosts = append(hosts, slices.Sorted(slices.Values(b.bucketHosts()))...)
	return hosts[:min(len(hosts), diagnosis.MaxSteered)]
}

func (b *box) bucketHosts() (hosts []string) {
	for _, bucket := range b.ledger.Buckets() {
		hosts = append(hosts, bucket.Hosts...)
	}
	return hosts
}

func (c Config) checkDNS() error {
	if len(c.DNSNames) > 0 && c.DNSListen == "" {
		return errors.New("--dns-name needs --dns-listen")
	}
	if len(c.DNSServers) > 0 && c.DNSListen == "" {
		return errors.New("--dns-ns needs --dns-listen")
	}
	if _, err := steer.ParseNameServers(c.DNSServers, c.DNSNames); err != nil {
		return fmt.Errorf("--dns-ns: %w", err)
	}
	return nil
}

// riderAddress is where riders reach this box now.
func (b *box) riderAddress() steer.Address {
	address := b.cfg.riderAddress(b.ports.web.Addr().String(), b.addressForRiders())
	address.Certified = b.ports.certificates.Certified()
	address.Floats = b.floats.Held()
	if spare := len(address.Floats) - steer.MaxIPs; spare > 0 { // from the middle, so that neither family is left out
		address.Floats = slices.Delete(address.Floats, steer.MaxIPs/2, steer.MaxIPs/2+spare)
	}
	return address
}

// ridersPort is the port of the box's URL, or "" for its scheme's usual one.
func (b *box) ridersPort() string {
	u, err := url.Parse(b.riderAddress().URL)
	if err != nil {
		return ""
	}
	return u.Port()
}

// riderAddress fills in what the operator left out: riders reach a box where it listens, or else where other boxes do.
func (c Config) riderAddress(listening, advertised string) steer.Address {
	host, port, _ := net.SplitHostPort(listening)
	if len(c.PublicIPs) > 0 {
		host = c.PublicIPs[0].String()
	} else if net.ParseIP(host).IsUnspecified() {
		host, _, _ = net.SplitHostPort(advertised)
	}
	scheme := "http://"
	if c.speaksHTTPS() {
		scheme = "https://"
	}
	address := steer.Address{URL: cmp.Or(strings.TrimSuffix(c.PublicURL, "/"), scheme+net.JoinHostPort(host, port))}
	for _, ip := range c.PublicIPs {
		addr, _ := netip.AddrFromSlice(ip)
		address.IPs = append(address.IPs, addr.Unmap())
	}
	if addr, err := netip.ParseAddr(host); err == nil && len(address.IPs) == 0 {
		address.IPs = []netip.Addr{addr}
	}
	return address
}
