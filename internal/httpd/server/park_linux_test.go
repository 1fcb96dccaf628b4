package server

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/httpd/connlimit"
)

// connectionGoroutines counts those that are in either adapter.
func connectionGoroutines() (count int) {
	stacks := make([]byte, 16<<20)
	for stack := range strings.SplitSeq(string(stacks[:runtime.Stack(stacks, true)]), "\n\n") {
		if strings.Contains(stack, "httpd/h1.(*conn)") || strings.Contains(stack, "httpd/h2.(*conn)") {
			count++
		}
	}
	return count
}

func TestIdleConnectionsHaveNoGoroutinesAndAreStillServedAndClosed(t *testing.T) {
	const riders = 150
	const patience = time.Minute
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	until := func(what string, isDone func() bool) {
		t.Helper()
		for began := time.Now(); !isDone(); time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > patience {
				t.Fatalf("never true: %s", what)
			}
		}
	}
	s, err := Listen("127.0.0.1:0", connlimit.Limits{Connections: 1000, Bytes: 1 << 30}, &tls.Config{Certificates: donor.TLS.Certificates}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	defer serving.Wait()
	defer stop()
	serving.Go(func() {
		s.Serve(ctx, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { io.WriteString(w, r.RemoteAddr) }))
	})
	clients := make([]http.Client, riders)
	for i := range clients {
		clients[i].Timeout = patience
		clients[i].Transport = &http.Transport{ForceAttemptHTTP2: i%2 == 0, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	}
	addresses := map[string]bool{}
	for range 3 {
		for i := range clients {
			answer, err := clients[i].Get("https://" + s.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			address, _ := io.ReadAll(answer.Body)
			answer.Body.Close()
			addresses[string(address)] = true
		}
		until("no connection has a goroutine", func() bool { return connectionGoroutines() == 0 })
	}
	if len(addresses) != riders {
		t.Errorf("%d riders used %d connections", riders, len(addresses))
	}
	for i := range riders / 3 {
		clients[i].CloseIdleConnections()
	}
	until("those who left have no slots", func() bool { return s.Limiter().FreeSlots() == 1000-riders+riders/3 })
}
