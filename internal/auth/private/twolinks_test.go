package private

import (
	"fmt"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/sys/knownbug"
)

// segmentAfter opens a playlist by links that last so long, in one browser, and asks for a segment ten minutes later.
func segmentAfter(t *testing.T, lives ...time.Duration) error {
	g, n := newGate()
	jar, _ := cookiejar.New(nil)
	segment := &url.URL{Scheme: "http", Host: "box.example", Path: "/paid/final/1.ts"}
	for _, life := range lives {
		query, _, err := g.Sign(access.Grant{ID: "TWA", Role: access.Admin}, "paid/final/", life)
		if err != nil || g.Admit("paid/final/index.m3u8", api.Proof{RawQuery: query}) != nil {
			t.Fatalf("a link of %v opens nothing: %v", life, err)
		}
		answer := http.Response{Header: http.Header{"Set-Cookie": {g.Cookie(query, false)}}}
		jar.SetCookies(segment, answer.Cookies())
	}
	n.now = n.now.Add(10 * time.Minute)
	request := http.Request{Header: http.Header{}}
	for _, cookie := range jar.Cookies(segment) {
		request.AddCookie(cookie)
	}
	return g.Admit("paid/final/1.ts", api.Proof{Cookies: request.Header.Get("Cookie")})
}

func TestKnownIssueAShortLinkLeavesALongLinksCookieAlone(t *testing.T) {
	const (
		short = 5 * time.Minute
		long  = 3 * time.Hour
	)
	if err := segmentAfter(t, short, long); err != nil {
		t.Fatal(err)
	}
	symptom := segmentAfter(t, long, short)
	if symptom != nil && symptom.Error() != fmt.Sprint(segmentAfter(t, short)) {
		t.Fatalf("it was refused, and not as the short link alone is: %v", symptom)
	}
	knownbug.Expect(t, "short-link-ends-a-long-links-cookie", symptom)
}
