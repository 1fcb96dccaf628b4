package steer

import (
	"net/netip"
	"testing"
	"testing/synctest"

	"github.com/miekg/dns"

	"harborline.example/tidewater/internal/auth/renewal"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

type challenges struct {
	pending  []renewal.Challenge
	isBehind bool
}

func (c challenges) Challenges() []renewal.Challenge { return c.pending }
func (c challenges) HasAllChallenges() bool          { return !c.isBehind }

func TestChallengesAreAnsweredAndABoxThatIsBehindDeniesNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := peertest.New(1)
		defer w.Close()
		d := New(Config{Net: w.Add(roster.Member{Box: "quay0", Site: "quay"}), Roster: w.Roster, Ready: func() bool { return true }, Address: always(Address{URL: "https://quay"})})
		two := challenges{pending: []renewal.Challenge{{Host: "_acme-challenge.a.b.edge.example", Text: "one"}, {Host: "_acme-challenge.elsewhere.test", Text: "two"}}}
		for _, c := range []struct {
			known         challenges
			name          string
			code, answers int
		}{
			{known: two, name: "_ACME-challenge.a.b.edge.example.", answers: 2},
			{known: two, name: "_acme-challenge.edge.example.", answers: 2}, // as by a CNAME
			{known: two, name: "b.edge.example."},
			{known: two, name: "c.edge.example.", code: dns.RcodeNameError},
			{known: two, name: "_acme-challenge.elsewhere.test.", code: dns.RcodeRefused},
			{name: "_acme-challenge.edge.example.", code: dns.RcodeNameError},
			{known: challenges{isBehind: true}, name: "_acme-challenge.edge.example.", code: dns.RcodeServerFailure},
		} {
			r := Responder{Directory: d, Domains: []string{"edge.example"}, IsBucket: func(string) bool { return false }, BucketHosts: func() []string { return nil }, Challenges: c.known}
			m := r.answer(new(dns.Msg).SetQuestion(c.name, dns.TypeTXT), netip.MustParseAddr("192.0.2.1"))
			if m.Rcode != c.code || len(m.Answer) != c.answers {
				t.Errorf("with %+v, %s got:\n%v", c.known, c.name, m)
			}
		}
	})
}
