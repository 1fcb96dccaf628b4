//go:build faults

package faults

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/httpd/h3/h3test"
	"harborline.example/tidewater/internal/service/servicetest"
	"harborline.example/tidewater/lab/harness"
)

func TestOverloadOverHTTP3CostsOnlyTimeOrRefusals(t *testing.T) {
	n := harness.Start(t, 3, 2, "--disk-mb", strconv.Itoa(shelfDiskMB))
	bs := useHTTP3(t, n, "shelf")
	victims := n.Site("s2")
	f := newFlood(t, n, victims)
	f.client.Transport = bs
	overloadBy(t, n, f, func([]*harness.Box) {})
}

// The riders come by HTTP/3 too, and go by TCP if that is refused.
func TestStrangersOverHTTP3DoNotStopTheRiders(t *testing.T) {
	const dataFrame = 0
	host := quicHost("app")
	waits := []string{"tidewater-min-version", "99999999999", "prefer", "wait=60"}
	text := func(frames ...[]byte) func(int) string { return sameText(string(slices.Concat(frames...))) }
	long := h3test.Header("GET", host, "/menu", "cookie", strings.Repeat("~", 60_000))
	attacks := map[string]attack{
		"connections that say nothing": {connections: 2000, text: sameText("")},
		"handshakes that never end":    {connections: 2000, text: text(h3test.Header("GET", host, "/film")), streams: 10, isDeaf: true},
		"reads that wait":              {connections: 122, streams: 100, text: text(h3test.Header("GET", host, "/menu", waits...))},
		"unread answers":               {connections: 80, streams: 100, text: text(h3test.Header("GET", host, "/film"))},
		"headers that never end":       {connections: 200, streams: 20, text: text(long[:30_000])},
		"bodies that wait": {connections: 200, streams: 20,
			text: text(h3test.Header("POST", host, "/-/run/app/probe.wasm", waits...), h3test.Frame(dataFrame, make([]byte, 30_000)))},
	}
	module := servicetest.Probe(t)
	for _, name := range slices.Sorted(maps.Keys(attacks)) {
		t.Run(name, func(t *testing.T) {
			a := attacks[name]
			a.protocol = "h3"
			unserved, small := withstand(t, a, module)
			if len(unserved) > 0 || !small {
				t.Fail()
			}
		})
	}
}

// occupyByHTTP3 holds one connection until the box ends it, and reads none of its streams.
func (a attack) occupyByHTTP3(ctx context.Context, address string, i int, ticketHolder *h3test.Rider) {
	defer time.Sleep(strangerPause)
	dial := (&h3test.Rider{Host: quicHost("app")}).Dial
	if a.isDeaf { // as from a forged address, with early data
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, strangerPause)
		defer cancel()
		dial = ticketHolder.DialDeaf
	}
	conn, err := dial(ctx, address)
	if err != nil {
		return
	}
	defer context.AfterFunc(ctx, func() {
		if a.isDeaf {
			conn.Mute()
		}
		conn.Close()
	})()
	for range a.streams {
		_, _ = conn.Send(ctx, []byte(a.text(i)), false) // if the box has ended the connection, so has the wait below
	}
	<-conn.Context().Done()
}

// closing has each request open a connection of its own.
type closing struct{ http.RoundTripper }

func (c closing) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Close = true
	return c.RoundTripper.RoundTrip(r)
}
