package outbound

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/service/guest"
)

// Nothing is sent in this test.
func TestAURLIsJudgedAfterItIsNormalised(t *testing.T) {
	allowed := []string{"http://api.test/v1", "https://other.test:8443/a/"}
	for url, want := range map[string]string{
		"http://api.test/v1":                  "http://api.test/v1",
		"HTTP://API.test:80/v1/a%2Fb?to=/../": "http://api.test:80/v1/a%2Fb?to=/../",
		"http://api.test/v2/../v1/./stops":    "http://api.test/v1/stops",
		"https://other.test:8443/a/b":         "https://other.test:8443/a/b",

		"http://api.test/v10":                 "",
		"http://api.test/v1%2Fx":              "",
		"http://api.test/v1/../admin":         "",
		"http://api.test/v1/%2e%2E/admin":     "",
		"http://api.test/v1/..%2fadmin":       "",
		"http://api.test/v1/..%5cadmin":       "",
		"http://api.test/v1/..;/admin":        "",
		"http://api.test/v1/%252e%252e/admin": "",
		"http://api.test:81/v1":               "",
		"https://api.test/v1":                 "",
		"http://api.test.evil.test/v1":        "",
		"http://api.test@evil.test/v1":        "",
		"http://user@api.test/v1":             "",
		"https://other.test/a/b":              "",
		"ftp://api.test/v1":                   "",
		"/v1":                                 "",
	} {
		request, refusal := Parse([]byte("GET "+url+" HTTP/1.1\r\nHost: api.test\r\n\r\n"), allowed)
		if want == "" && !strings.HasPrefix(string(refusal), "HTTP/1.1 403") || want != "" && (request == nil || request.URL.String() != want) {
			t.Errorf("%s gave %v %q, want %q", url, request, refusal, want)
		}
	}
}

func TestAnUpstreamIsAskedOnceAndWithinBounds(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	upstream := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		switch r.URL.Path {
		case "/moved":
			http.Redirect(w, r, "/echo", http.StatusFound)
		case "/huge":
			w.Write(make([]byte, guest.MaxFetchBytes+1))
		case "/broken":
			panic(http.ErrAbortHandler)
		case "/slow":
			giveUp()
			<-r.Context().Done()
		default:
			fmt.Fprintf(w, "http://%s got %s", r.Host, body)
		}
	}))
	defer upstream.Close()
	client := New(time.Now)
	defer client.Close()
	for _, c := range [][2]string{
		{"/echo", upstream.URL + " got hi"},
		{"/moved", "HTTP/1.1 302"},
		{"/huge", "HTTP/1.1 502"},
		{"/broken", "HTTP/1.1 502"},
		{"/slow", "HTTP/1.1 504"},
	} {
		request, _ := Parse([]byte("POST "+upstream.URL+c[0]+"?key=hunter2 HTTP/1.1\r\nHost: other.test\r\nContent-Length: 2\r\n\r\nhi"), []string{upstream.URL})
		if answer := string(client.Do(ctx, request)); !strings.Contains(answer, c[1]) || strings.Contains(answer, "hunter2") {
			t.Errorf("%s gave %.300q, want %q", c[0], answer, c[1])
		}
	}
}

func TestARequestThatIsLongerThanItSaysIsNotSent(t *testing.T) {
	for body, isSent := range map[string]bool{"125": true, "125\r\n": true, "1250": false} {
		request, _ := Parse([]byte("POST http://api.test/ HTTP/1.1\r\nContent-Length: 3\r\n\r\n"+body), []string{"http://api.test"})
		if (request != nil) != isSent {
			t.Errorf("with the body %q, sending is %v", body, !isSent)
		}
	}
}

func TestAnUpstreamsCertificateIsTestedByTheVotersDate(t *testing.T) {
	upstream := httptest.NewTLSServer(http.NotFoundHandler())
	defer upstream.Close()
	client := New(func() time.Time { return upstream.Certificate().NotAfter.Add(time.Hour) })
	defer client.Close()
	request, _ := Parse([]byte("GET "+upstream.URL+"/ HTTP/1.1\r\n\r\n"), []string{upstream.URL})
	if answer := string(client.Do(t.Context(), request)); !strings.Contains(answer, "has expired") {
		t.Errorf("after the certificate's end: %s", answer)
	}
}
