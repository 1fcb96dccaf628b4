package server

import (
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"testing"

	"harborline.example/tidewater/internal/httpd/connlimit"
)

func TestAHandlerIsToldThatABodyIsChunked(t *testing.T) {
	port, err := Listen("127.0.0.1:0", connlimit.Limits{Connections: 100, Bytes: 1 << 30}, nil, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	told := make(chan []string, 1)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		port.Serve(t.Context(), http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { told <- r.TransferEncoding }))
	})
	io.WriteString(dial(t, port.Addr().String()), "PUT / HTTP/1.1\r\nHost: box\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n")
	if got := <-told; !slices.Equal(got, []string{"chunked"}) {
		t.Errorf("an S3 signature of that header would be checked against %q", got)
	}
}
