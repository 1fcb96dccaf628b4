package h2_test

import (
	"net/http"
	"testing"

	"golang.org/x/net/http2"

	"harborline.example/tidewater/internal/api"
)

func TestUploadsThatLieUnreadAreRefusedOnceThePortIsShortOfMemory(t *testing.T) {
	const mostOfThePort = 800 << 20
	p := serve(t, func(_ http.ResponseWriter, r *http.Request) {
		client := api.ClientOf(r.Context())
		if r.Method == http.MethodPost {
			client.Vouch()
			client.Hold(mostOfThePort)
		}
		<-t.Context().Done()
	})
	c := dial(t, p.addr)
	c.open(request("POST", "/"), true)
	c.flush()
	eventually(t, "the port is crowded", func() bool { return p.held() > mostOfThePort })
	for range 100 {
		c.WriteData(c.open(request("PUT", "/"), false), false, make([]byte, 16<<10))
	}
	if reset := next[*http2.RSTStreamFrame](c); reset.ErrCode != http2.ErrCodeRefusedStream {
		t.Errorf("got %v", reset.ErrCode)
	}
}
