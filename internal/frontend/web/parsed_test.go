package web

import (
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestTheRulesOfAHistoryThatWasGivenUpAreNotTakenForThoseAtTheSamePosition(t *testing.T) {
	var parsed parsedRules
	for _, target := range []string{"/given-up", "/kept"} {
		stored := &object.SiteRules{RuleFiles: object.RuleFiles{Redirects: "/old " + target}, Since: 7}
		if got := parsed.of("app", stored).rules.Route("/old").Path; got != target {
			t.Errorf("it leads to %s, and not %s", got, target)
		}
	}
}
