package server

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"

	"harborline.example/tidewater/internal/httpd/connlimit"
	"harborline.example/tidewater/internal/httpd/h1"
)

// A rider whose first packet was lost is silent for some hundreds of milliseconds, and a flood fills a port in less.
func TestARiderWhoIsSlowToSpeakOutlastsACrowdThatSaysNothing(t *testing.T) {
	const roomFor = 20
	s, err := Listen("127.0.0.1:0", connlimit.Limits{Connections: 1000, Bytes: roomFor * h1.ConnectionBytes}, nil, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		s.Serve(t.Context(), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "ok") }))
	})

	rider := dial(t, s.Addr().String())
	var crowd []net.Conn
	for range 5 * roomFor {
		crowd = append(crowd, dial(t, s.Addr().String()))
	}
	last := ask(crowd[len(crowd)-1], "") // once this is answered, the port has seen them all
	slow := ask(rider, "")
	if last != http.StatusOK || slow != http.StatusOK {
		t.Errorf("the last to come got %d, and the slow rider %d", last, slow)
	}
}
