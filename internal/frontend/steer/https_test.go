package steer

import (
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/miekg/dns"
)

func TestOnlyANameThatHasHTTP3HasAnHTTPSRecordAndThatNamesItsPort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, directories := country(t)
		responder := responderOf(directories["hub0"])
		responder.HTTP3Port = func(host string) uint16 {
			return map[string]uint16{"app.example": 443, "www.shop.edge.example": 8443}[host]
		}
		for name, want := range map[string]string{
			"APP.example.":                        `APP.example. 60 IN HTTPS 1 . alpn="h3,h2"`,
			"www.shop.edge.example.":              `www.shop.edge.example. 60 IN HTTPS 1 . alpn="h3,h2" port="8443"`,
			"_8443._https.www.shop.edge.example.": `_8443._https.www.shop.edge.example. 60 IN HTTPS 1 www.shop.edge.example. alpn="h3,h2" port="8443"`,
			"_https.www.shop.edge.example.":       "NOERROR authority SOA edge.example. 1",
			"_9._https.www.shop.edge.example.":    "NXDOMAIN authority SOA edge.example. 0",
			"edge.example.":                       "NOERROR authority SOA edge.example. 1",
		} {
			m := responder.answer(new(dns.Msg).SetQuestion(name, dns.TypeHTTPS), netip.MustParseAddr("198.51.100.53"))
			got := summary(m)
			if len(m.Answer) == 1 {
				got = strings.Join(strings.Fields(m.Answer[0].String()), " ")
			}
			if _, err := m.Pack(); got != want || err != nil {
				t.Errorf("%s gave %s (%v), and not %s", name, got, err, want)
			}
		}
	})
}
