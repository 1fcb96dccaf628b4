package steer

import (
	"cmp"
	"encoding/json"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

func always(a Address) func() Address { return func() Address { return a } }

func responderOf(d *Directory) Responder {
	hosts := []string{"www.shop.edge.example", "app.example"}
	return Responder{
		Directory:   d,
		Domains:     []string{"edge.example"},
		IsBucket:    func(host string) bool { return slices.Contains(hosts, host) },
		BucketHosts: func() []string { return hosts },
	}
}

// country has a hub on the Internet, a depot on a private routed network, and venues behind NAT. Two of those
// have the same private addresses, and two others the same public one. A thief says that it is at the quay's address.
func country(t *testing.T) (*peertest.World, map[roster.Box]*Directory) {
	w := peertest.New(1)
	t.Cleanup(w.Close)
	behind := func(ip string) roster.PackedReach { return roster.Reach{Hidden: true, Observed: ip}.Pack() }
	all := []roster.Member{
		{Box: "hub0", Site: "hub", Addr: "198.51.100.1:80"},
		{Box: "depot0", Site: "depot", Addr: "10.7.0.5:80"},
		{Box: "quay0", Site: "quay", Addr: "192.168.0.10:80", Reach: behind("203.0.113.7")},
		{Box: "quay1", Site: "quay", Addr: "192.168.0.11:80", Reach: behind("203.0.113.7")},
		{Box: "mall0", Site: "mall", Addr: "192.168.0.10:80", Reach: behind("203.0.113.8")},
		{Box: "ferry0", Site: "ferry", Addr: "192.168.8.1:80", Reach: behind("203.0.113.99")},
		{Box: "tram0", Site: "tram", Addr: "192.168.9.1:80", Reach: behind("203.0.113.99")},
	}
	thief := roster.Member{Box: "thief", Site: "depot", Addr: "203.0.113.7:80"}
	w.Add(thief)
	members := roster.New(append(all, thief)).WithVenues(map[roster.Site]roster.Venue{
		"mall":  {Riders: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24"), netip.MustParsePrefix("2001:db8:7::/48")}},
		"depot": {Riders: []netip.Prefix{netip.MustParsePrefix("192.0.2.128/25"), netip.MustParsePrefix("192.168.0.0/16")}},
	})
	directories := map[roster.Box]*Directory{}
	for _, m := range all {
		directories[m.Box] = New(Config{
			Net:     w.Add(m),
			Roster:  func() *roster.Roster { return members },
			Address: always(Address{URL: "http://" + m.Addr, IPs: []netip.Addr{netip.MustParseAddrPort(m.Addr).Addr()}}),
			Ready:   func() bool { return true },
		})
	}
	return w, directories
}

// sitesListed gives the site of each box in /-/boxes.
func sitesListed(t *testing.T, d *Directory, caller string) string {
	request := httptest.NewRequest("GET", "/-/boxes", nil)
	request.RemoteAddr = netip.AddrPortFrom(netip.MustParseAddr(caller), 50000).String()
	recorder := httptest.NewRecorder()
	d.ServeHTTP(recorder, request)
	var list struct{ Boxes []Box }
	if err := json.Unmarshal(recorder.Body.Bytes(), &list); err != nil {
		t.Fatal(err)
	}
	var sites []string
	for _, b := range list.Boxes {
		sites = append(sites, string(b.Site))
	}
	if nearer := recorder.Header().Get(headerNearer); d.cfg.Net.Self().Site == "hub" && cmp.Or(nearer, "hub") != sites[0] {
		t.Errorf("%s was told that %q is nearer, and given %v", caller, nearer, sites)
	}
	return strings.Join(sites, " ")
}

func TestTheListBeginsWithTheCallersSiteAndHasOnlyWhatItCanReach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, directories := country(t)
		for _, c := range []struct{ asked, caller, want string }{
			{asked: "hub0", caller: "203.0.113.7", want: "quay quay hub"},
			{asked: "hub0", caller: "::ffff:203.0.113.8", want: "mall hub"},
			{asked: "hub0", caller: "192.0.2.1", want: "mall hub"},
			{asked: "hub0", caller: "2001:db8:7:1::9", want: "mall hub"},
			{asked: "hub0", caller: "192.0.2.200", want: "depot hub"},
			{asked: "hub0", caller: "203.0.113.9", want: "hub"},
			{asked: "hub0", caller: "203.0.113.99", want: "hub"},
			{asked: "hub0", caller: "10.9.9.9", want: "hub depot"},
			{asked: "depot0", caller: "203.0.113.9", want: "hub"},
			{asked: "quay0", caller: "203.0.113.9", want: "hub"},
			{asked: "mall0", caller: "192.168.0.77", want: "mall depot hub"},
			{asked: "mall0", caller: "fe80::1%eth0", want: "mall depot hub"},
		} {
			if got := sitesListed(t, directories[roster.Box(c.asked)], c.caller); got != c.want {
				t.Errorf("%s gave %s %q, and not %q", c.asked, c.caller, got, c.want)
			}
		}
	})
}

func TestAFarSitesRidersCostBoundedQuestionsAndLoseItsDeadBoxesInTime(t *testing.T) {
	const goneIn = 5*time.Second - ttlS*time.Second
	synctest.Test(t, func(t *testing.T) {
		w, directories := country(t)
		var questions atomic.Int64
		w.SetFilter(func(_, _ roster.Box, m peer.Message) bool {
			if string(m.Body) == wholeSite {
				questions.Add(1)
			}
			return true
		})
		after := func(want string) {
			t.Helper()
			for began := time.Now(); time.Since(began) < 2*goneIn; time.Sleep(10 * time.Millisecond) {
				got := sitesListed(t, directories["hub0"], "203.0.113.7")
				if time.Since(began) >= goneIn && got != want {
					t.Fatalf("listed %q, and not %q", got, want)
				}
			}
		}
		after("quay quay hub")
		if most := int64(informants * (1 + 2*goneIn/(refreshAfter/2))); questions.Load() > most {
			t.Errorf("%d questions are over %d", questions.Load(), most)
		}
		w.Pause("quay0")
		after("quay hub")
		w.IsolateSites("quay")
		after("hub")
	})
}

func withSubnet(query *dns.Msg, subnet string) *dns.Msg {
	if subnet == "" {
		return query
	}
	prefix := netip.MustParsePrefix(subnet)
	option := &dns.EDNS0_SUBNET{Code: dns.EDNS0SUBNET, Family: 1, SourceNetmask: uint8(prefix.Bits()), Address: prefix.Addr().AsSlice()}
	if prefix.Addr().Is6() {
		option.Family = 2
	}
	query.SetEdns0(4096, false).IsEdns0().Option = []dns.EDNS0{option}
	return query
}

func TestDNSGoesByTheClientSubnetAndSaysForWhomItsAnswerHolds(t *testing.T) {
	const (
		outside = "198.51.100.53"
		hub     = "198.51.100.1"
		quay    = "192.168.0.10 192.168.0.11"
		mall    = "192.168.0.10"
	)
	synctest.Test(t, func(t *testing.T) {
		_, directories := country(t)
		for _, c := range []struct {
			resolver, subnet, want string
			scope                  uint8
		}{
			{resolver: "203.0.113.7", want: quay},
			{resolver: outside, want: hub},
			{resolver: outside, subnet: "203.0.113.7/32", want: quay, scope: 32},
			{resolver: outside, subnet: "203.0.113.0/24", want: hub, scope: 32},
			{resolver: outside, subnet: "192.0.2.0/25", want: mall, scope: 25},
			{resolver: outside, subnet: "192.0.2.0/24", want: mall, scope: 32},
			{resolver: outside, subnet: "2001:db8:7:100::/56", want: mall, scope: 56},
			{resolver: outside, subnet: "192.168.0.0/24", want: "10.7.0.5", scope: 24},
			{resolver: outside, subnet: "10.7.0.0/24", want: hub, scope: 24},
			{resolver: "203.0.113.7", subnet: "192.168.0.0/24", want: quay, scope: 24},
			{resolver: "203.0.113.7", subnet: "198.18.0.0/24", want: hub, scope: 24},
			{resolver: "203.0.113.7", subnet: "0.0.0.0/0", want: quay},
		} {
			query := withSubnet(new(dns.Msg).SetQuestion("edge.example.", dns.TypeA), c.subnet)
			m := responderOf(directories["hub0"]).answer(query, netip.MustParseAddr(c.resolver))
			var got []string
			for _, record := range m.Answer {
				got = append(got, record.(*dns.A).A.String())
			}
			slices.Sort(got)
			if strings.Join(got, " ") != c.want || c.subnet != "" && m.IsEdns0().Option[0].(*dns.EDNS0_SUBNET).SourceScope != c.scope {
				t.Errorf("%+v got\n%v", c, m)
			}
		}
	})
}

func TestARiderIsGivenABoxAtAnAddressThatItCanReach(t *testing.T) {
	for _, c := range []struct{ url, ips, from, want string }{
		{url: "http://10.3.0.5:8080", ips: "10.3.0.5 2001:db8::5", from: "2001:db8:9::7", want: "http://[2001:db8::5]:8080"},
		{url: "http://10.3.0.5:8080", ips: "10.3.0.5 198.51.100.5", from: "192.0.2.7", want: "http://198.51.100.5:8080"},
		{url: "http://198.51.100.5", ips: "198.51.100.5 2001:db8::5", from: "2001:db8:9::7", want: "http://[2001:db8::5]"},
		{url: "http://[2001:db8::5]:80", ips: "2001:db8::5 198.51.100.5", from: "::ffff:192.0.2.7", want: "http://198.51.100.5:80"},
		{url: "https://198.51.100.5", ips: "198.51.100.5 2001:db8::5", from: "2001:db8:9::7", want: "https://198.51.100.5"},
		{url: "http://192.0.2.1", ips: "2001:db8::5", from: "2001:db8:9::7", want: "http://192.0.2.1"},
		{url: "http://10.3.0.5", ips: "10.3.0.5 fd00::5", from: "2001:db8:9::7"},
	} {
		address := Address{URL: c.url}
		for ip := range strings.FieldsSeq(c.ips) {
			address.IPs = append(address.IPs, netip.MustParseAddr(ip))
		}
		if got := (rider{}).urlOf(boxAt(roster.Member{Site: "quay"}, address), netip.MustParseAddr(c.from)); got != c.want {
			t.Errorf("%+v gives %q", c, got)
		}
	}
}
