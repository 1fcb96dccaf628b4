package server

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/httpd/connlimit"
	"harborline.example/tidewater/internal/object"
)

// cookiesAfterBurst are those of a jar with no limit that has had so many answers in flight, with a site's own last.
func cookiesAfterBurst(network session.Network, answers int) string {
	var cookies []string
	var whole string
	for i := range answers {
		jar := network.ParseCookies()
		jar.Shown.Note(object.Name(fmt.Sprint("b/", i)), object.Version(1e6+i))
		set := jar.SetCookies()
		whole, _, _ = strings.Cut(set[0], ";")
		note, _, _ := strings.Cut(set[1], ";")
		cookies = append(cookies, note)
	}
	return strings.Join(append(cookies, whole, "basket=7"), "; ")
}

func TestAJarThatHasOutgrownAHeaderIsTakenForAFullOneAndNotLockedOut(t *testing.T) {
	network := session.NetworkOf("test")
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	s, err := Listen("127.0.0.1:0", connlimit.Limits{Connections: 10, Bytes: 1 << 30}, &tls.Config{Certificates: donor.TLS.Certificates}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() {
		stopped <- s.Serve(ctx, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			jar := network.For("curl/8").ParseCookies(r.Header["Cookie"]...)
			if _, err := r.Cookie("basket"); err != nil || !jar.IsFull() {
				w.WriteHeader(http.StatusConflict)
			}
		}))
	}()
	defer func() {
		stop()
		<-stopped
	}()
	for major := 1; major <= 2; major++ {
		transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: major == 2}
		defer transport.CloseIdleConnections()
		for _, answers := range []int{200, 600, 1200, 3000} {
			request, _ := http.NewRequest("GET", "https://"+s.Addr().String(), nil)
			request.Header.Set("Cookie", cookiesAfterBurst(network, answers))
			answer, err := transport.RoundTrip(request)
			if err != nil {
				t.Fatalf("after %d answers, by HTTP/%d: %v", answers, major, err)
			}
			answer.Body.Close()
			if answer.StatusCode != http.StatusOK || answer.ProtoMajor != major {
				t.Errorf("after %d answers, by HTTP/%d, it got %s %s", answers, major, answer.Proto, answer.Status)
			}
		}
	}
}

func TestCookiesAreNotThinnedWithoutEnd(t *testing.T) {
	if got := ask(dial(t, start(t, 3, nil)), "Cookie: "+cookiesAfterBurst(session.NetworkOf("test"), 11_000)+"\r\n"); got != http.StatusRequestHeaderFieldsTooLarge {
		t.Errorf("got %d", got)
	}
}
