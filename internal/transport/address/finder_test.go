package address

import (
	"net/netip"
	"strings"
	"testing"
)

// A fakeHost has some addresses, and sends everything from the first, if it has a route.
type fakeHost struct {
	ips     string
	noRoute bool
}

func (h *fakeHost) IPs() (ips []netip.Addr) {
	for _, ip := range strings.Fields(h.ips + " 127.0.0.1") {
		ips = append(ips, netip.MustParseAddr(ip))
	}
	return ips
}

func (h *fakeHost) Resolve(name string) []netip.Addr {
	if name != "box.example" {
		return nil
	}
	return []netip.Addr{netip.MustParseAddr("10.0.0.2")}
}

func (h *fakeHost) Source(netip.Addr) netip.Addr {
	if h.noRoute {
		return netip.Addr{}
	}
	return h.IPs()[0]
}

var anyInterface = netip.MustParseAddrPort("[::]:7400")

var somePeers = []string{"198.51.100.1:7400"}

func TestWhereABoxIsBeforeAndAfterItsHostGetsAnotherAddress(t *testing.T) {
	for given, want := range map[string][2]Place{
		"":                 {{Addr: "10.0.0.2:7400"}, {Addr: "10.0.0.3:7400"}},
		"10.0.0.2:7400":    {{Addr: "10.0.0.2:7400"}, {Addr: "10.0.0.3:7400"}},
		"172.17.0.1:7400":  {{Addr: "172.17.0.1:7400"}, {Addr: "172.17.0.1:7400"}},
		"203.0.113.7:9000": {{Addr: "203.0.113.7:9000", Local: "10.0.0.2:7400"}, {Addr: "203.0.113.7:9000", Local: "10.0.0.3:7400"}},
		"box.example:7400": {{Addr: "box.example:7400"}, {Addr: "box.example:7400", Local: "10.0.0.3:7400"}},
	} {
		host := &fakeHost{ips: "10.0.0.2 172.17.0.1"}
		f := Finder{Host: host, Given: given, Listening: anyInterface}
		before := f.Find(somePeers)
		*host = fakeHost{ips: "172.17.0.1", noRoute: true}
		if between := f.Find(somePeers); between != before {
			t.Errorf("given %q, and with no lease, it went from %+v to %+v", given, before, between)
		}
		*host = fakeHost{ips: "10.0.0.3 172.17.0.1"}
		if got := [2]Place{before, f.Find(somePeers)}; got != want {
			t.Errorf("given %q it was at %+v, want %+v", given, got, want)
		}
	}
}

func TestAFirstBoxTakesAnInterfacesAddressAndABoundPortItsOwn(t *testing.T) {
	for listening, want := range map[string]string{"[::]:7400": "10.0.0.2:7400", "127.0.0.1:9": "127.0.0.1:9"} {
		f := Finder{Host: &fakeHost{ips: "fe80::1 2001:db8::2 10.0.0.2"}, Listening: netip.MustParseAddrPort(listening)}
		if got := f.Find(nil); got != (Place{Addr: want}) {
			t.Errorf("listening at %s, it is at %+v", listening, got)
		}
	}
}
