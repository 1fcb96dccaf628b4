package steer

import (
	"slices"
	"strings"

	"github.com/miekg/dns"

	"harborline.example/tidewater/internal/auth/renewal"
)

// challengeLabel begins each name at which a certificate's authority looks for its challenge (RFC 8555, section 8.4).
const challengeLabel = "_acme-challenge."

// Challenges are those that the boxes are to answer.
type Challenges interface {
	Challenges() []renewal.Challenge
	// HasAllChallenges is false on a box that may be behind the ledger.
	HasAllChallenges() bool
}

func (r Responder) challenges() []renewal.Challenge {
	if r.Challenges == nil {
		return nil
	}
	return r.Challenges.Challenges()
}

// addChallenges gives all of them at every challenge's name, so that a name in someone else's zone can have a CNAME to one here.
func (r Responder) addChallenges(m *dns.Msg, host, zone string) {
	if r.Challenges != nil && !r.Challenges.HasAllChallenges() {
		// Not a denial, which the authority would believe: it should ask another box.
		m.Rcode = dns.RcodeServerFailure
		m.Authoritative = false
		return
	}
	for _, c := range r.challenges() {
		m.Answer = append(m.Answer, &dns.TXT{Hdr: header(m.Question[0].Name, dns.TypeTXT, 0), Txt: []string{c.Text}})
	}
	if len(m.Answer) == 0 {
		r.deny(m, host, zone, 0)
	}
}

// leadsToChallenge reports whether addChallenges has records at a name, or the authority is looking for some under it.
func (r Responder) leadsToChallenge(host string) bool {
	return slices.ContainsFunc(r.challenges(), func(c renewal.Challenge) bool {
		return strings.HasPrefix(host, challengeLabel) || isWithin(c.Host, host)
	})
}
