package steer

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/miekg/dns"
)

// summary gives an answer's code, and the type, name and TTL of its first record.
func summary(m *dns.Msg) string {
	said := dns.RcodeToString[m.Rcode]
	for section, records := range map[string][]dns.RR{"answer": m.Answer, "authority": m.Ns} {
		if len(records) > 0 && m.Authoritative {
			h := records[0].Header()
			said += fmt.Sprint(" ", section, " ", dns.TypeToString[h.Rrtype], " ", h.Name, " ", h.Ttl)
		}
	}
	return said
}

func TestEveryAnswerOfAZoneHasItsRecordsOrItsSOA(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, directories := country(t)
		for question, want := range map[string]string{
			"EDGE.example. SOA":          "NOERROR answer SOA edge.example. 300",
			"edge.example. NS":           "NOERROR answer NS edge.example. 300",
			"ns.edge.example. A":         "NOERROR answer A ns.edge.example. 1",
			"edge.example. ANY":          "NOERROR answer A edge.example. 1",
			"edge.example. AAAA":         "NOERROR authority SOA edge.example. 1",
			"edge.example. CAA":          "NOERROR authority SOA edge.example. 1",
			"www.shop.edge.example. NS":  "NOERROR authority SOA edge.example. 1",
			"www.shop.edge.example. SOA": "NOERROR authority SOA edge.example. 1",
			"shop.edge.example. A":       "NOERROR authority SOA edge.example. 0",
			"hop.edge.example. A":        "NXDOMAIN authority SOA edge.example. 0",
			"nobody.edge.example. TXT":   "NXDOMAIN authority SOA edge.example. 0",
			"app.example. NS":            "NOERROR answer NS app.example. 300",
			"x.app.example. A":           "NXDOMAIN authority SOA app.example. 0",
			`x\.edge.example. A`:         "REFUSED",
			"example. SOA":               "REFUSED",
			". NS":                       "REFUSED",
			"edge.example. AXFR":         "REFUSED",
		} {
			name, kind, _ := strings.Cut(question, " ")
			m := responderOf(directories["hub0"]).answer(new(dns.Msg).SetQuestion(name, dns.StringToType[kind]), netip.MustParseAddr("198.51.100.53"))
			if summary(m) != want {
				t.Errorf("%s gave %s, and not %s", question, summary(m), want)
			}
		}
	})
}

func TestEDNSThatCannotBeHonouredIsRefusedWithItsOwnCode(t *testing.T) {
	subnet := func(m *dns.Msg) *dns.EDNS0_SUBNET { return m.IsEdns0().Option[0].(*dns.EDNS0_SUBNET) }
	for name, c := range map[string]struct {
		spoil func(*dns.Msg)
		want  int
	}{
		"a later version":        {spoil: func(m *dns.Msg) { m.IsEdns0().SetVersion(1) }, want: dns.RcodeBadVers},
		"two OPT records":        {spoil: func(m *dns.Msg) { m.SetEdns0(512, false) }, want: dns.RcodeFormatError},
		"a scope":                {spoil: func(m *dns.Msg) { subnet(m).SourceScope = 8 }, want: dns.RcodeFormatError},
		"bits beyond the subnet": {spoil: func(m *dns.Msg) { subnet(m).SourceNetmask = 20 }, want: dns.RcodeFormatError},
	} {
		query := withSubnet(new(dns.Msg).SetQuestion("edge.example.", dns.TypeA), "192.0.2.0/24")
		c.spoil(query)
		m := Responder{}.answer(query, netip.Addr{})
		if opt := m.IsEdns0(); m.Rcode != c.want || opt == nil || opt.Version() != 0 || len(opt.Option) > 0 {
			t.Errorf("%s got\n%v", name, m)
		}
	}
}

func TestANameServerInsideTheZoneNeedsAnAddress(t *testing.T) {
	for value, isGood := range map[string]bool{
		"ns1.example.com":              true,
		"NS1.edge.example.=192.0.2.1":  true,
		"ns1.edge.example=2001:db8::1": true,
		"ns1.edge.example":             false,
		"ns1.edge.example=0.0.0.0":     false,
		"ns1.example.com=":             false,
		"192.0.2.1":                    false,
	} {
		if _, err := ParseNameServers([]string{value}, []string{"Edge.example"}); (err == nil) != isGood {
			t.Errorf("%q: %v", value, err)
		}
	}
}
