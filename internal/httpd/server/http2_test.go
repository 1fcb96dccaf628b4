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
	settingsFrame = 4
	wholeRequest  = 5 // END_STREAM and END_HEADERS
	zeroWindow    = "\x00\x04\x00\x00\x00\x00"
	getRoot       = "\x82\x87\x84" // from the static table
)

// A hoarder is an HTTP/2 client whose windows are shut, so that it takes no answer's body.
type hoarder struct {
	t       *testing.T
	port    *connlimit.Limiter
	conn    net.Conn
	streams byte
}

func hoard(t *testing.T, h http.HandlerFunc) *hoarder {
	donor := httptest.NewTLSServer(nil) // only for its certificate
	defer donor.Close()
	limits := connlimit.Limits{Connections: 10, Bytes: 1 << 30}
	s, err := Listen("127.0.0.1:0", limits, &tls.Config{Certificates: donor.TLS.Certificates}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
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
	c.conn.Write(append([]byte{0, 0, byte(len(payload)), kind, flags, 0, 0, 0, stream}, payload...))
}

// get opens a stream, and waits for the header of its answer.
func (c *hoarder) get() {
	c.send(headersFrame, wholeRequest, 2*c.streams+1, getRoot)
	c.streams++
	for head := make([]byte, 9); head[3] != headersFrame; {
		_, err := io.ReadFull(c.conn, head)
		if err != nil {
			c.t.Fatal(err)
		}
		io.CopyN(io.Discard, c.conn, int64(head[1])<<8|int64(head[2]))
	}
}

func TestAShortAnswerIsChargedUntilItsClientTakesIt(t *testing.T) {
	const answers = 50
	c := hoard(t, func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "short") })
	for range answers {
		c.get()
	}
	if _, held, _ := c.port.Stats(); held < answers*streamBytes {
		t.Errorf("%d unread answers were charged %d bytes", answers, held)
	}
}

func TestAClientThatTakesNoAnswerWaitsForTheNextAndStillGetsIt(t *testing.T) {
	c := hoard(t, func(w http.ResponseWriter, _ *http.Request) { w.Write(make([]byte, 64<<10)) })
	for range 8 {
		c.get()
	}
	asked := time.Now()
	c.get()
	if waited := time.Since(asked); waited < time.Second { // a slow machine only makes it longer
		t.Errorf("the ninth answer was made after %v", waited)
	}
}
