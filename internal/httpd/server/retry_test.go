package server

import (
	"bufio"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/httpd/connlimit"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

func TestAHandlerKnowsARetryAndCanDeferIt(t *testing.T) {
	limits := connlimit.Limits{Connections: 10, Bytes: 1 << 30}
	s, err := Listen("127.0.0.1:0", limits, nil, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	stopped := make(chan error)
	t.Cleanup(func() { <-stopped })
	go func() {
		stopped <- s.Serve(t.Context(), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if try := api.TryOf(r.Context()); try > 1 {
				reply.Problem(w, object.RefuseUntilLater("try %d", try))
				return
			}
			reply.Problem(w, object.Refuse(object.NotNow, "try 1"))
		}))
	}()
	conn := dial(t, s.Addr().String())
	answers := bufio.NewReader(conn)
	for _, c := range []struct{ mark, detail, retry string }{
		{mark: "tidewater-try: 2\r\n", detail: "try 2", retry: "later"},
		{mark: "", detail: "try 1"},
		{mark: "Tidewater-Try: 1000\r\n", detail: "try 255", retry: "later"},
		{mark: "Tidewater-Try: -3\r\n", detail: "try 1"},
		{mark: "Tidewater-Try: again\r\n", detail: "try 1"},
	} {
		io.WriteString(conn, "GET / HTTP/1.1\r\nHost: box\r\n"+c.mark+"\r\n")
		answer, err := http.ReadResponse(answers, nil)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(answer.Body)
		isRight := answer.Header.Get("Tidewater-Retry") == c.retry && answer.Header.Get("Retry-After") == "1"
		if !isRight || !strings.Contains(string(body), c.detail) {
			t.Errorf("%q got %v %s", c.mark, answer.Header, body)
		}
	}
}
