package h2_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
)

func TestALookAtAClientThatHasStoppedReadingEndsWhileItsConnectionLasts(t *testing.T) {
	peers := make(chan api.Peer, 1)
	p := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodHead {
			w.Header().Set("Padding", strings.Repeat("~", 60_000))
			return
		}
		peers <- api.ClientOf(r.Context())
		<-t.Context().Done()
	})
	c := dial(t, p.addr)
	c.open(request("PUT", "/"), true)
	c.flush()
	publisher := <-peers
	for publisher.IsWaitingAt(0) { // until the answers have filled both kernels, and the reader stands still
		c.open(request("HEAD", "/"), true)
		c.flush()
		time.Sleep(time.Millisecond)
	}
	if publisher.HasLeft() {
		t.Error("the look lasted until the connection was closed")
	}
}
