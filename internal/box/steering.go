package box

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/frontend/steer"
	"harborline.example/tidewater/internal/object"
)

// wireSteering lets riders find the boxes that are ready.
func (b *box) wireSteering() error {
	b.directory = steer.New(steer.Config{
		Net:     b.mesh,
		Roster:  b.ledger.Roster,
		Address: b.cfg.riderAddress(b.ports.web.Addr().String(), b.self.Addr),
		Ready:   func() bool { return b.readyAt(b.ledger.Status()) && !b.ledger.MayBeSecondLedger() },
	})
	if b.ports.dns == nil {
		return nil
	}
	responder := steer.Responder{Boxes: b.directory.Boxes, Named: b.directory.Named}
	for _, name := range b.cfg.DNSNames {
		responder.Domains = append(responder.Domains, object.CanonicalHost(name))
	}
	responder.Serves = func(host string) bool {
		_, isSite := b.ledger.BucketAt(host)
		return isSite || slices.Contains(responder.Domains, host)
	}
	b.add("DNS", func(ctx context.Context) error { return b.ports.dns.Serve(ctx, responder) })
	return nil
}

// ridersPort is the port of the box's URL, or "" for its scheme's usual one.
func (b *box) ridersPort() string {
	address := b.cfg.riderAddress(b.ports.web.Addr().String(), b.self.Addr)
	u, err := url.Parse(address.URL)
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
	if c.TLSCert != "" {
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
