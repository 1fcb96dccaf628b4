package h2_test

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/summerwind/h2spec"
	"github.com/summerwind/h2spec/config"
	"golang.org/x/net/http2"

	"harborline.example/tidewater/internal/httpd/exchange"
)

func TestH2specPasses(t *testing.T) {
	p := serve(t, func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		time.Sleep(100 * time.Millisecond) // some cases need the stream to outlast their next frame
		io.WriteString(w, "an answer")
	})
	passed, err := h2spec.Run(&config.Config{
		Host: "127.0.0.1", Port: p.Addr().(*net.TCPAddr).Port, Path: "/",
		TLS: true, Insecure: true, Strict: true, Timeout: 10 * time.Second, MaxHeaderLen: 4000,
	})
	if !passed {
		t.Errorf("some cases failed: %v", err)
	}
}

func TestAFloodOfFramesThatDoNoWorkEndsItsConnection(t *testing.T) {
	p := serve(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	for name, write := range map[string]func(*client){
		"pings":          func(c *client) { c.WritePing(false, [8]byte{}) },
		"settings":       func(c *client) { c.WriteSettings() },
		"priorities":     func(c *client) { c.WritePriority(1, http2.PriorityParam{}) },
		"empty data":     func(c *client) { c.WriteData(1, false, nil) },
		"window updates": func(c *client) { c.WriteWindowUpdate(0, 1) },
		"unknown frames": func(c *client) { c.WriteRawFrame(0xee, 0, 0, nil) },
		"reset reads":    func(c *client) { c.WriteRSTStream(c.get("/"), http2.ErrCodeCancel) },
		"reset writes":   func(c *client) { c.WriteRSTStream(c.open(request("PUT", "/"), true), http2.ErrCodeCancel) },
		"forced resets":  func(c *client) { c.WriteWindowUpdate(c.get("/"), 0) },
		"bad requests":   func(c *client) { c.open(request("GET", "/", "te", "x"), true) },
		"extra streams":  func(c *client) { c.get("/") },
	} {
		t.Run(name, func(t *testing.T) {
			c := dial(t, p.addr)
			c.open(request("PUT", "/"), false)
			c.expectToBeCalmed(write)
		})
	}
}

func (c *client) expectToBeCalmed(write func(*client)) {
	listener := &client{t: c.t, conn: c.conn, Framer: http2.NewFramer(nil, c.conn)}
	go func() {
		for c.flush() == nil {
			for range 500 {
				write(c)
			}
		}
	}()
	if away := next[*http2.GoAwayFrame](listener); away.ErrCode != http2.ErrCodeEnhanceYourCalm {
		c.t.Errorf("got %v", away.ErrCode)
	}
}

func TestAHeaderThatNeverEndsEndsItsConnection(t *testing.T) {
	for _, fragment := range [][]byte{nil, block("age", "")} {
		c := dial(t, serve(t, sized).addr)
		c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: request("GET", "/")})
		c.expectToBeCalmed(func(c *client) { c.WriteContinuation(1, false, fragment) })
	}
}

func TestAHeaderThatUnpacksToTooMuchGets431AndItsConnectionGoesOn(t *testing.T) {
	c := dial(t, serve(t, sized).addr)
	c.open(request("GET", "/", slices.Repeat([]string{"a", strings.Repeat("a", 3000)}, 5000)...), true)
	if status := next[*http2.MetaHeadersFrame](c).PseudoValue("status"); status != "431" {
		t.Errorf("got %s", status)
	}
	c.awaitEnd(c.get("/1"))
}

func TestAClientThatResetsEveryOtherReadIsNeverSentAway(t *testing.T) {
	var served atomic.Int64
	c := dial(t, serve(t, func(http.ResponseWriter, *http.Request) { served.Add(1) }).addr)
	const wanted = 5000
	for range wanted {
		c.WriteRSTStream(c.get("/"), http2.ErrCodeCancel)
		c.awaitEnd(c.get("/"))
	}
	if served.Load() != wanted {
		t.Errorf("%d reads that came with their resets reached a handler", served.Load()-wanted)
	}
}

func TestAProhibitedCipherIsRefused(t *testing.T) {
	cbc := &tls.Config{MaxVersion: tls.VersionTLS12, CipherSuites: []uint16{tls.TLS_ECDHE_RSA_WITH_AES_128_CBC_SHA}}
	p := serve(t, sized)
	if away := next[*http2.GoAwayFrame](dialWith(t, p.addr, cbc)); away.ErrCode != http2.ErrCodeInadequateSecurity {
		t.Errorf("got %v", away.ErrCode)
	}
	usual := dialWith(t, p.addr, &tls.Config{MaxVersion: tls.VersionTLS12})
	usual.awaitEnd(usual.get("/1"))
}

func TestAClientWhoseWindowsStayShutHasFewAnswersMadeAndIsChargedForThem(t *testing.T) {
	const (
		streams = 200
		size    = 60_000
	)
	var made atomic.Int64
	p := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		made.Add(1)
		w.Write(make([]byte, size))
	})
	c := dial(t, p.addr, window(0))
	for range streams {
		c.get("/")
	}
	c.sync()
	time.Sleep(500 * time.Millisecond)
	before := made.Load()
	if before > streams/2 {
		t.Errorf("%d answers were made", before)
	}
	eventually(t, "they are charged", func() bool { return p.held() > before*size+streams<<10 })
	eventually(t, "one more is made in time", func() bool { return made.Load() > before })
	c.WriteWindowUpdate(c.lastID, size)
	c.awaitEnd(c.lastID)
}

func TestABodyBeyondItsWindowResetsItsStream(t *testing.T) {
	c := dial(t, serve(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }).addr)
	id := c.open(request("PUT", "/"), false)
	for sent := 0; sent <= exchange.UnaskedBytes; sent += 1 << 10 {
		c.WriteData(id, false, make([]byte, 1<<10))
	}
	if reset := next[*http2.RSTStreamFrame](c); reset.ErrCode != http2.ErrCodeFlowControl {
		t.Errorf("got %v", reset.ErrCode)
	}
}
