package reply

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/object"
)

// A page always sees Content-Length, and without the encoding would take an unpacked body for a broken one.
func TestEveryRuleLetsAPageSeeTheEncoding(t *testing.T) {
	h := http.Header{}
	rules := []object.CORSRule{{AllowedOrigin: []string{"https://app.example"}, AllowedMethod: []string{http.MethodGet}}}
	CORS(h.Set, rules, "https://app.example", http.MethodGet)
	if exposed := h.Get("Access-Control-Expose-Headers"); !strings.Contains(exposed, "Content-Encoding") {
		t.Errorf("it sees only %q", exposed)
	}
}

// Nothing else tells a watch that a folder's path now leads to another file of the same release.
func TestEveryRuleLetsAPageSeeTheETag(t *testing.T) {
	h := http.Header{}
	rules := []object.CORSRule{{AllowedOrigin: []string{"https://app.example"}, AllowedMethod: []string{http.MethodGet}}}
	CORS(h.Set, rules, "https://app.example", http.MethodGet)
	if exposed := h.Get("Access-Control-Expose-Headers"); !strings.Contains(exposed, "ETag") {
		t.Errorf("it sees only %q", exposed)
	}
}

func TestEveryRuleAllowsALeastVersion(t *testing.T) {
	rules := []object.CORSRule{{AllowedOrigin: []string{"*"}, AllowedMethod: []string{"GET"}}}
	for asked, isAllowed := range map[string]bool{"tidewater-min-version": true, "tidewater-min-version, x-fare": false} {
		r := httptest.NewRequest("OPTIONS", "/b/k", nil)
		r.Header.Set("Origin", "https://a.example")
		r.Header.Set("Access-Control-Request-Method", "GET")
		r.Header.Set("Access-Control-Request-Headers", asked)
		err := Preflight(httptest.NewRecorder(), r, "GET", rules)
		if (err == nil) != isAllowed {
			t.Errorf("%s: %v", asked, err)
		}
	}
}

// The JavaScript client's watch is a HEAD that prefers to wait, and the usual rule names only GET.
func TestARuleThatLetsAPageReadLetsItWatch(t *testing.T) {
	for method, mayWatch := range map[string]bool{http.MethodGet: true, http.MethodPut: false} {
		rules := []object.CORSRule{{AllowedOrigin: []string{"*"}, AllowedMethod: []string{method}}}
		r := httptest.NewRequest(http.MethodOptions, "/b/k", nil)
		r.Header.Set("Origin", "https://a.example")
		r.Header.Set("Access-Control-Request-Method", http.MethodHead)
		r.Header.Set("Access-Control-Request-Headers", "prefer,tidewater-min-version")
		err := Preflight(httptest.NewRecorder(), r, "GET, HEAD", rules)
		if (err == nil) != mayWatch {
			t.Errorf("under a rule for %s: %v", method, err)
		}
	}
}
