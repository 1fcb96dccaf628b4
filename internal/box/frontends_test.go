package box

import (
	"net/http"
	"slices"
	"strings"
	"testing"
)

// Only a box that has a memory of visits names them.
func TestABoxGivesABrowserANameForItsVisit(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.publish("depot-1", "app/index.html", []byte("page"))
	request := must(http.NewRequest("GET", "http://"+n.configs["depot-1"].Listen+"/app/index.html", nil))
	request.Header.Set("User-Agent", "Mozilla/5.0")
	request.Close = true
	var cookies []*http.Cookie
	n.eventually("the page is served", func() bool {
		answer, err := (&http.Client{Timeout: patience}).Do(request)
		if err != nil {
			return false
		}
		defer answer.Body.Close()
		cookies = answer.Cookies()
		return answer.StatusCode == http.StatusOK
	})

	i := slices.IndexFunc(cookies, func(c *http.Cookie) bool { return strings.HasSuffix(c.Name, ".visit") })
	if i < 0 {
		t.Fatalf("its cookies are %v", cookies)
	}
	if visit := cookies[i]; visit.MaxAge != 0 || !visit.Expires.IsZero() {
		t.Errorf("%v would outlast the browser", visit)
	}
}
