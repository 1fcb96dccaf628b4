package steer

import (
	"fmt"
	"net/netip"
	"testing"
	"testing/synctest"

	"github.com/miekg/dns"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

func TestANameUnderTheDomainLeadsToTheOneBoxThatHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const boxes = 2 * maxMates // so that no look has them all
		w := peertest.New(1)
		defer w.Close()
		var d *Directory
		add := func(name, label string, ip byte, ready bool) {
			d = New(Config{
				Net:     w.Add(roster.Member{Box: roster.Box(name), Site: "quay"}),
				Roster:  w.Roster,
				Address: always(Address{URL: "https://" + label + ".edge.example", IPs: []netip.Addr{netip.AddrFrom4([4]byte{10, 0, 0, ip})}}),
				Ready:   func() bool { return ready },
			})
		}
		want := map[string]string{
			"pier.edge.example.":     "10.0.0.102",
			"starting.edge.example.": "NXDOMAIN",
			"thief.edge.example.":    "NXDOMAIN",
			"nobody.edge.example.":   "NXDOMAIN",
			"quay0.other.example.":   "REFUSED",
			"hedge.example.":         "REFUSED",
		}
		for i := range boxes {
			name := fmt.Sprint("quay", i)
			add(name, name, byte(i), true)
			want[name+".EDGE.example."] = fmt.Sprint("10.0.0.", i)
		}
		add("starting", "starting", 100, false)
		add("thief", "starting", 101, true)
		add("answerer", "pier", 102, true)

		r := responderOf(d)
		for name, want := range want {
			m := r.answer(new(dns.Msg).SetQuestion(name, dns.TypeA), netip.MustParseAddr("10.0.2.200"))
			got := dns.RcodeToString[m.Rcode]
			if len(m.Answer) == 1 {
				got = m.Answer[0].(*dns.A).A.String()
			}
			if got != want {
				t.Errorf("%s gave %s, want %s", name, got, want)
			}
		}
	})
}

func TestTheBoxesOwnTheirNamesAndNoDomainAboveThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := peertest.New(1)
		defer w.Close()
		d := New(Config{
			Net:     w.Add(roster.Member{Box: "quay-1", Site: "quay"}),
			Roster:  w.Roster,
			Address: always(Address{URL: "https://quay-1.edge.harbor.example"}),
			Ready:   func() bool { return true },
		})
		for host, want := range map[string]bool{
			"quay-1.edge.harbor.example": true,
			"edge.harbor.example":        false,
			"harbor.example":             false,
			"app.edge.harbor.example":    false,
		} {
			if d.Owns(host) != want {
				t.Errorf("%s is the boxes' own: want %v", host, want)
			}
		}
	})
}
