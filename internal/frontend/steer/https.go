package steer

import (
	"strconv"
	"strings"

	"github.com/miekg/dns"
)

const (
	// httpsTTLS is how soon browsers hear that HTTP/3 has been turned off. A box that no longer offers it sends them back to TCP meanwhile.
	httpsTTLS = 60
	httpsPort = 443
)

// addHTTPS answers a question for a name's HTTPS record.
func (r Responder) addHTTPS(m *dns.Msg, host, zone string) {
	record := r.httpsRecord(m.Question[0].Name, host)
	if record == nil {
		r.deny(m, host, zone, ttlS)
		return
	}
	m.Answer = []dns.RR{record}
}

// httpsRecord has a browser try HTTP/3 on its first visit (RFC 9460), or is nil. For a port other than the usual, one asks at _PORT._https.HOST.
func (r Responder) httpsRecord(asked, host string) dns.RR {
	if r.HTTP3Port == nil {
		return nil
	}
	record := &dns.HTTPS{SVCB: dns.SVCB{Hdr: header(asked, dns.TypeHTTPS, httpsTTLS), Priority: 1, Target: "."}}
	prefix, site, hasPrefix := strings.Cut(host, "._https.")
	if hasPrefix {
		host = site
		record.Target = site + "."
	}
	port := r.HTTP3Port(host)
	if port == 0 || hasPrefix && prefix != "_"+strconv.Itoa(int(port)) {
		return nil
	}
	record.Value = []dns.SVCBKeyValue{&dns.SVCBAlpn{Alpn: []string{"h3", "h2"}}}
	if port != httpsPort {
		record.Value = append(record.Value, &dns.SVCBPort{Port: port})
	}
	return record
}

// isAboveHTTPSRecord reports whether a name has such a record for a port, or is the label between that and its host name.
func (r Responder) isAboveHTTPSRecord(host string) bool {
	if site, isLabel := strings.CutPrefix(host, "_https."); isLabel {
		host = site
	}
	return r.httpsRecord(host, host) != nil
}
