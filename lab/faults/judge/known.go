package judge

import (
	"fmt"
	"net/http"
)

// A KnownBug is an open one, by its name in docs/known-issues.md.
type KnownBug string

const (
	ServiceRefusesADeletedFile KnownBug = "service-refuses-a-deleted-file"
	CookieHidesOldVersion      KnownBug = "cookie-hides-old-version"
	StaleStartRefusesAnother   KnownBug = "stale-start-refuses-a-client-that-looks-the-same"
)

// refusal judges a read that failed, though the version due could be had. A known bug's symptom is filed under its name.
func (j *judge) refusal(r *Read, due *Write, during Span) {
	const what = "%v failed, and could have had %v"
	allowed := j.mayFail(r, due, during, j.cookieRulesOut) || j.catchingUp(r) || j.mightJoin(r, due, during)
	var bug KnownBug
	switch {
	case allowed:
	case j.followsStaleStart(r):
		bug = StaleStartRefusesAnother
	case r.Status != http.StatusServiceUnavailable:
	case j.mayFail(r, due, during, j.callIsAheadOfADeletion):
		bug = ServiceRefusesADeletedFile
	case j.mayFail(r, due, during, j.cookieIsFull):
		bug = CookieHidesOldVersion
	}
	if bug == "" {
		j.require(Visible, allowed, r.From, what, r, due)
		return
	}
	j.expect(bug, Violation{Promise: Visible, At: r.From, What: fmt.Sprintf(what, r, due)})
}

func (j *judge) expect(bug KnownBug, v Violation) { j.Expected[bug] = append(j.Expected[bug], v) }
