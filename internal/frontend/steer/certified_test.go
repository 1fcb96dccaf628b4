package steer

import (
	"net/netip"
	"testing"
	"testing/synctest"

	"github.com/miekg/dns"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

func TestDNSGivesOutABoxWithoutTheNamesCertificateOnlyIfItHasNoOther(t *testing.T) {
	for mallsName, want := range map[string]string{"edge.example": "10.0.0.1", "*.example": "10.0.0.1", "*.edge.example": "10.0.0.0"} {
		synctest.Test(t, func(t *testing.T) {
			w := peertest.New(1)
			defer w.Close()
			var directories []*Directory
			for i, site := range []roster.Site{"depot", "mall"} {
				directories = append(directories, New(Config{
					Net:    w.Add(roster.Member{Box: roster.Box(site + "0"), Site: site}),
					Roster: w.Roster,
					Ready:  func() bool { return true },
					Address: always(Address{
						URL:       "https://" + string(site),
						IPs:       []netip.Addr{netip.AddrFrom4([4]byte{10, 0, 0, byte(i)})},
						Certified: object.Certify([]string{[]string{"publish.harbor.example", mallsName}[i]}),
					}),
				}))
			}
			m := resolve(directories[0])
			if len(m.Answer) != 1 || m.Answer[0].(*dns.A).A.String() != want {
				t.Errorf("with %s certified at the mall, want %s and got %v", mallsName, want, m)
			}
		})
	}
}
