package server

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/httpd/connlimit"
)

// As much of HTTP/2 as a hoarder needs.
const (
	headersFrame  = 1
	resetFrame    = 3
	pingFrame     = 6
	pingAnswer    = 1
	settingsFrame = 4
	openRequest   = 4 // END_HEADERS
	wholeRequest  = 5 // END_STREAM and END_HEADERS
	zeroWindow    = "\x00\x04\x00\x00\x00\x00"
	getRoot       = "\x82\x87\x84" // from the static table
	postRoot      = "\x83\x87\x84"
	optionsStar   = "\x02\x07OPTIONS\x87\x04\x01*"
	badHeader     = "\x00\x02te\x01x" // which net/http refuses without a handler
)

// A hoarder is an HTTP/2 client whose windows are shut, so that it takes no answer's body.
type hoarder struct {
	t       *testing.T
	port    *connlimit.Limiter
	conn    net.Conn
	streams byte
	// lastPayload is that of the last frame that was read.
	lastPayload string
}

func hoard(t *testing.T, h http.HandlerFunc) *hoarder { return hoardFor(t, time.Hour, h) }

func hoardFor(t *testing.T, answerTimeout time.Duration, h http.HandlerFunc) *hoarder {
	donor := httptest.NewTLSServer(nil) // only for its certificate
	defer donor.Close()
	limits := connlimit.Limits{Connections: 10, Bytes: 1 << 30}
	s, err := Listen("127.0.0.1:0", limits, &tls.Config{Certificates: donor.TLS.Certificates}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	s.timeouts.Stall = answerTimeout
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { s.Serve(t.Context(), h) })

	conn := tls.Client(dial(t, s.Addr().String()), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}})
	conn.SetDeadline(time.Now().Add(time.Minute))
	io.WriteString(conn, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
	c := &hoarder{t: t, port: s.Limiter(), conn: conn}
	c.send(settingsFrame, 0, 0, zeroWindow)
	return c
}

func (c *hoarder) send(kind, flags, stream byte, payload string) {
	c.conn.Write(append([]byte{0, byte(len(payload) >> 8), byte(len(payload)), kind, flags, 0, 0, 0, stream}, payload...))
}

func (c *hoarder) open(flags byte, header string) {
	c.send(headersFrame, flags, 2*c.streams+1, header)
	c.streams++
}

func (c *hoarder) await(kind byte) {
	c.t.Helper()
	for head := make([]byte, 9); head[3] != kind; {
		_, err := io.ReadFull(c.conn, head)
		if err != nil {
			c.t.Fatal(err)
		}
		payload := make([]byte, int(head[1])<<8|int(head[2]))
		io.ReadFull(c.conn, payload)
		if head[3] == pingFrame && kind != pingFrame {
			c.send(pingFrame, pingAnswer, 0, string(payload))
		}
		c.lastPayload = string(payload)
	}
}

func TestAskingWhetherTheServerIsThereWaitsForNoBody(t *testing.T) {
	c := hoard(t, nil)
	c.open(openRequest, optionsStar)
	c.await(headersFrame)
}

func TestEveryAnswerThatIsNotTakenIsBrokenOff(t *testing.T) {
	short := func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "short") }
	for what, answer := range map[string]struct {
		header  string
		handler http.HandlerFunc
	}{
		"a short one":        {getRoot, short},
		"net/http's refusal": {getRoot + badHeader, short},
		"a long one":         {getRoot, func(w http.ResponseWriter, _ *http.Request) { w.Write(make([]byte, 1<<20)) }},
		"one that is flushed": {getRoot, func(w http.ResponseWriter, r *http.Request) {
			short(w, r)
			http.NewResponseController(w).Flush()
		}},
	} {
		t.Run(what, func(t *testing.T) {
			c := hoardFor(t, 50*time.Millisecond, answer.handler)
			c.open(wholeRequest, answer.header)
			c.await(resetFrame)
		})
	}
}
