package server

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/httpd/connlimit"
)

// varied answers in each of the ways that a handler can.
func varied(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/long":
		io.WriteString(w, strings.Repeat("x", 100_000))
	case "/flushed":
		io.WriteString(w, "<html>")
		http.NewResponseController(w).Flush()
		io.WriteString(w, "</html>")
	case "/none":
		w.WriteHeader(http.StatusNoContent)
	case "/same":
		w.Header().Set("Content-Length", "9")
		w.WriteHeader(http.StatusNotModified)
	case "/unread":
		w.WriteHeader(http.StatusForbidden)
	default:
		body, err := io.ReadAll(r.Body)
		fmt.Fprintln(w, r.Method, r.Host, r.URL, r.Proto, r.Header, r.ContentLength, string(body), err != nil)
	}
}

// transcript is what a server says to a request, and to a last one behind it.
func transcript(t *testing.T, addr, request string) (said []string) {
	conn := dial(t, addr)
	conn.SetDeadline(time.Now().Add(time.Minute))
	io.WriteString(conn, request+"GET /last HTTP/1.1\r\nHost: box\r\nConnection: close\r\n\r\n")
	answers := bufio.NewReader(conn)
	method, _, _ := strings.Cut(request, " ")
	for ; ; method = "GET" {
		answer, err := http.ReadResponse(answers, &http.Request{Method: method})
		if err != nil {
			return said
		}
		body, err := io.ReadAll(answer.Body)
		if answer.StatusCode != http.StatusOK { // a refusal's words are the server's own
			said = append(said, fmt.Sprint(answer.StatusCode))
			continue
		}
		said = append(said, fmt.Sprintf("%s %d %d %.300q %v", answer.Header["Content-Type"], answer.ContentLength, len(body), body, err))
	}
}

func TestAnHTTP1ClientGetsWhatAStockServerWouldGiveIt(t *testing.T) {
	stock := httptest.NewUnstartedServer(http.HandlerFunc(varied))
	stock.Config.ErrorLog = log.New(io.Discard, "", 0)
	stock.Start()
	t.Cleanup(stock.Close)
	s, err := Listen("127.0.0.1:0", connlimit.Limits{Connections: 100, Bytes: 1 << 30}, nil, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	stopped := make(chan error)
	go func() { stopped <- s.Serve(t.Context(), http.HandlerFunc(varied)) }()
	t.Cleanup(func() { <-stopped })

	const (
		host    = " HTTP/1.1\r\nHost: box\r\n"
		chunked = host + "Transfer-Encoding: chunked\r\n\r\n"
	)
	for _, request := range []string{
		"GET /long" + host + "\r\n",
		"HEAD /long" + host + "\r\n",
		"HEAD /" + host + "\r\n",
		"GET /flushed" + host + "\r\n",
		"GET /none" + host + "\r\n",
		"GET /same" + host + "\r\n",
		"GET / HTTP/1.0\r\n\r\n",
		"GET / HTTP/1.0\r\nConnection: keep-alive\r\n\r\n",
		"GET /long HTTP/1.0\r\nConnection: keep-alive\r\n\r\n",
		"GET http://other/a%2Fb?c" + host + "\r\n",
		"GET / HTTP/1.1\nHost: box\nA: b\n c\n\n",
		"GET / HTTP/1.1\r\n\r\n",
		"GET /" + host + "Host: other\r\n\r\n",
		"GET / HTTP/1.1\r\nHost: a b\r\n\r\n",
		"GET / HTTP/3.0\r\nHost: box\r\n\r\n",
		"GET /" + host + "A : b\r\n\r\n",
		"GET /" + host + "A: \x00\r\n\r\n",
		"GET /" + host + "Content-Length: 3\r\n\r\nabc",
		"POST /" + host + "Content-Length: 3\r\n\r\nabc\r\n",
		"PUT /" + host + "Content-Length: 3\r\nContent-Length: 4\r\n\r\nabc",
		"PUT /" + host + "Content-Length: 3\r\nExpect: 100-continue\r\n\r\nabc",
		"PUT /" + host + "Content-Length: 3\r\nExpect: more\r\n\r\nabc",
		"PUT /unread" + host + "Content-Length: 3\r\n\r\nabc",
		"PUT /unread" + host + "Content-Length: 3\r\nExpect: 100-continue\r\n\r\n",
		"PUT /unread" + host + "Content-Length: 3000000\r\n\r\n",
		"PUT /unread" + chunked + "3\r\nabc\r\n0\r\n\r\n",
		"PUT /" + chunked + "3;x\r\nabc\r\n0\r\nSum: 1\r\n\r\n",
		"PUT /" + chunked + "3\nabc\r\n0\r\n\r\n",
		"PUT /" + chunked + "3\r\nabcd\r\n0\r\n\r\n",
		"PUT /" + chunked + "3\r\nabc\r\n0\r\n",
		"PUT /" + host + "Content-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n0\r\n\r\n",
		"PUT /" + host + "Transfer-Encoding: gzip\r\n\r\n",
	} {
		got := strings.Join(transcript(t, s.Addr().String(), request), "\n")
		if want := strings.Join(transcript(t, stock.Listener.Addr().String(), request), "\n"); got != want {
			t.Errorf("%q got\n%s\nand from net/http\n%s", request, got, want)
		}
	}
}

func TestAPathWithABarePercentSignGetsAProblemInEitherProtocol(t *testing.T) {
	donor := httptest.NewTLSServer(nil) // only for its certificate
	defer donor.Close()
	addr := start(t, 10, &tls.Config{Certificates: donor.TLS.Certificates})
	for _, major := range []int{1, 2} {
		transport := &http.Transport{ForceAttemptHTTP2: major == 2, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
		request, _ := http.NewRequest(http.MethodGet, "https://"+addr, nil)
		request.URL.Opaque = "/sale/50%"
		answer, err := transport.RoundTrip(request)
		if err != nil {
			t.Errorf("in HTTP/%d: %v", major, err)
			continue
		}
		answer.Body.Close()
		transport.CloseIdleConnections()
		if answer.ProtoMajor != major || answer.StatusCode != http.StatusBadRequest || answer.Header.Get("Content-Type") != "application/problem+json" {
			t.Errorf("in HTTP/%d it gets %v", major, answer)
		}
	}
}
