package server

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/httpd/connlimit"
	"harborline.example/tidewater/internal/httpd/exchange"
	"harborline.example/tidewater/internal/httpd/h1"
)

func start(t *testing.T, limit int, secure *tls.Config) string {
	s, err := Listen("127.0.0.1:0", connlimit.Limits{Connections: limit, Bytes: 1 << 30}, secure, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func() {
		stopped <- s.Serve(ctx, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { io.WriteString(w, r.Proto) }))
	}()
	t.Cleanup(func() {
		cancel()
		if err := <-stopped; err != nil {
			t.Error(err)
		}
	})
	return s.Addr().String()
}

func dial(t *testing.T, addr string) net.Conn {
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func ask(conn net.Conn, headers string) int {
	io.WriteString(conn, "GET / HTTP/1.1\r\nHost: box\r\n"+headers+"\r\n")
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return 0
	}
	return response.StatusCode
}

func TestSilentConnectionsCannotLockARiderOut(t *testing.T) {
	addr := start(t, 3, nil)
	oldest := dial(t, addr)
	_ = dial(t, addr)
	newest := dial(t, addr)
	if rider, first, last := ask(dial(t, addr), ""), ask(oldest, ""), ask(newest, ""); rider != 200 || first != 0 || last != 200 {
		t.Errorf("the rider got %d, the oldest silent connection %d, and the newest %d", rider, first, last)
	}
}

func TestHugeHeadersAreRefused(t *testing.T) {
	if got := ask(dial(t, start(t, 3, nil)), "Cookie: "+strings.Repeat("x", 2*exchange.MaxHeaderBytes)+"\r\n"); got != http.StatusRequestHeaderFieldsTooLarge {
		t.Errorf("got %d", got)
	}
}

func TestTheLinesOfEachHeaderAreLimitedAndThoseOfABodyAreNot(t *testing.T) {
	conn := dial(t, start(t, 3, nil))
	most := strings.Repeat("a:\r\n", h1.MaxHeaderLines-3) // besides the request's line, its Host and the blank one
	for range 2 {
		if got := ask(conn, most); got != http.StatusOK {
			t.Fatalf("the longest header got %d", got)
		}
		if got := ask(conn, "Content-Length: 10002\r\n\r\n"+strings.Repeat("x\n", 5000)); got != http.StatusOK {
			t.Fatalf("a body of many lines got %d", got)
		}
	}
	if got := ask(conn, most+"a:\r\n"); got != http.StatusBadRequest {
		t.Errorf("one line more got %d", got)
	}
}

func TestAnEmptyUploadIsToldToContinueLikeAnyOther(t *testing.T) {
	conn := dial(t, start(t, 3, nil))
	io.WriteString(conn, "PUT / HTTP/1.1\r\nHost: box\r\nContent-Length: 0\r\nExpect: 100-continue\r\n\r\n")
	answers := bufio.NewReader(conn)
	for _, want := range []int{http.StatusContinue, http.StatusOK} {
		if got, err := http.ReadResponse(answers, nil); err != nil || got.StatusCode != want {
			t.Fatalf("got %v, %v; want %d", got, err, want)
		}
	}
}

func TestTLSBringsHTTP2(t *testing.T) {
	donor := httptest.NewUnstartedServer(nil) // only for its certificate, and a client that trusts it
	donor.EnableHTTP2 = true
	donor.StartTLS()
	defer donor.Close()
	response, err := donor.Client().Get("https://" + start(t, 3, &tls.Config{Certificates: donor.TLS.Certificates}))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); string(body) != "HTTP/2.0" {
		t.Errorf("spoke %s", body)
	}
}
