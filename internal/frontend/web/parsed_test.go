package web

import (
	"testing"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/frontend/resolve"
	"harborline.example/tidewater/internal/object"
)

func TestTheRulesOfAHistoryThatWasGivenUpAreNotTakenForThoseAtTheSamePosition(t *testing.T) {
	var parsed parsedReleases
	for _, target := range []string{"/given-up", "/kept"} {
		stored := &object.SiteRules{RuleFiles: object.RuleFiles{Redirects: "/old " + target}, Since: 7}
		if got := parsed.Of(apitest.New(), "app", 7, stored).Rules.RouteAt("", "/old").Path; got != target {
			t.Errorf("it leads to %s, and not %s", got, target)
		}
	}
}

// A file that a release has dropped keeps its version, whatever becomes of the rules.
func TestTheTagOfAReleasesFileSaysWhichHeadersItCameWith(t *testing.T) {
	file := &object.Record{Version: 9, Stored: 7}
	ruled := &ask{headersMark: resolve.MarkOf("/*\n  X-Frame-Options: DENY")}
	tag := ruled.tagOf(file).String()
	if !ruled.lists(tag, file, true) || new(ask).lists(tag, file, true) {
		t.Errorf("%s must revalidate under those rules, and under no others", tag)
	}
}
