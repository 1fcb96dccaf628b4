package reply

import (
	"net/http"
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
