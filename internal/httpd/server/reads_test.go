package server

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/httpd/connlimit"
	"harborline.example/tidewater/internal/httpd/exchange"
)

// twoWays is a frontend whose answers say which way they came.
type twoWays struct {
	large                  []byte
	begun, resume, givenUp chan struct{}
}

func (d *twoWays) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	fmt.Fprintf(w, "%s %s %s", r.Proto, r.URL.Path, body)
}

func (d *twoWays) TakeUp() time.Duration { return 0 }

func (d *twoWays) Takes(path string) bool { return path != "/service" }

func (d *twoWays) ServeRead(ctx context.Context, w *exchange.Response, r *exchange.Request) {
	body := []byte("direct " + r.Path)
	if r.Path == "/large" {
		body = d.large
	}
	w.Add("Content-Type", "a\r\nInjected: 1")
	w.Add("Content-Length", strconv.Itoa(len(body)))
	switch r.Path {
	case "/speculative":
		w.Speculative()
		fallthrough
	case "/slow":
		w.Write(body[:1])
		body = body[1:]
		close(d.begun)
		select {
		case <-d.resume:
		case <-ctx.Done():
			close(d.givenUp)
			return
		}
	case "/panic":
		panic("a bug")
	}
	w.Write(body)
}

type twoWaysRig struct {
	*twoWays
	t      *testing.T
	addr   string
	secure *tls.Config
	stop   func()
}

// bothSchemes runs a scenario over plain HTTP/1.1, and over TLS.
func bothSchemes(t *testing.T, limit int, scenario func(*testing.T, twoWaysRig)) {
	donor := httptest.NewTLSServer(nil) // only for its certificate
	defer donor.Close()
	for name, secure := range map[string]*tls.Config{"plain": nil, "TLS": {Certificates: donor.TLS.Certificates}} {
		t.Run(name, func(t *testing.T) {
			s, err := Listen("127.0.0.1:0", connlimit.Limits{Connections: limit, Bytes: 1 << 30}, secure, slog.New(slog.DiscardHandler))
			if err != nil {
				t.Fatal(err)
			}
			frontend := &twoWays{begun: make(chan struct{}), resume: make(chan struct{}), givenUp: make(chan struct{})}
			frontend.large = bytes.Repeat([]byte(rand.Text()), 500_000) // more than the kernel takes at once
			ctx, stop := context.WithCancel(t.Context())
			stopped := make(chan error)
			go func() { stopped <- s.Serve(ctx, frontend) }()
			t.Cleanup(func() { <-stopped })
			scenario(t, twoWaysRig{twoWays: frontend, t: t, addr: s.Addr().String(), secure: secure, stop: stop})
		})
	}
}

type caller struct {
	net.Conn
	answers *bufio.Reader
}

func (r twoWaysRig) dial() caller {
	conn := dial(r.t, r.addr)
	conn.SetDeadline(time.Now().Add(time.Minute))
	if r.secure != nil {
		conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
	}
	return caller{conn, bufio.NewReader(conn)}
}

func get(path string) string { return "GET " + path + " HTTP/1.1\r\nHost: box\r\n\r\n" }

func (c caller) send(text ...string) caller {
	io.WriteString(c, strings.Join(text, ""))
	return c
}

// next is the body of the next answer, or "broken".
func (c caller) next() string {
	answer, err := http.ReadResponse(c.answers, nil)
	if err != nil || answer.Header.Get("Injected") != "" {
		return "broken"
	}
	body, err := io.ReadAll(answer.Body)
	if err != nil {
		return "broken"
	}
	return string(body)
}

func (c caller) want(t *testing.T, bodies ...string) {
	t.Helper()
	for _, want := range bodies {
		if got := c.next(); got != want {
			t.Fatalf("got %.60q, want %.60q", got, want)
		}
	}
}

func TestReadsAndOtherRequestsShareAConnectionWithoutLosingAByte(t *testing.T) {
	bothSchemes(t, 9, func(t *testing.T, r twoWaysRig) {
		r.dial().send(get("/1"), get("/large"), "PUT /3 HTTP/1.1\r\nHost: box\r\nContent-Length: 9000\r\n\r\n", strings.Repeat("x", 9000), get("/4")).
			want(t, "direct /1", string(r.large), "HTTP/1.1 /3 "+strings.Repeat("x", 9000), "direct /4")
		r.dial().send(get("/service")).want(t, "HTTP/1.1 /service ")

		halved := r.dial().send(get("/1"), get("/2")[:20])
		halved.want(t, "direct /1")
		halved.send(get("/2")[20:]).want(t, "direct /2")
	})
}

func TestAPanicCostsOneConnection(t *testing.T) {
	bothSchemes(t, 9, func(t *testing.T, r twoWaysRig) {
		r.dial().send(get("/panic")).want(t, "broken")
		r.dial().send(get("/1")).want(t, "direct /1")
	})
}

func TestAWaitingReadSendsWhatItHasAndEndsWhenItsClientGoes(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux is asked whether the client has gone")
	}
	bothSchemes(t, 9, func(t *testing.T, r twoWaysRig) {
		c := r.dial().send(get("/slow"))
		answer, err := http.ReadResponse(c.answers, nil)
		if err == nil {
			_, err = answer.Body.Read(make([]byte, 1))
		}
		if err != nil {
			t.Fatal(err)
		}
		c.Close()
		select {
		case <-r.givenUp:
		case <-time.After(time.Minute):
			t.Error("it is still waiting")
		}
	})
}

func TestAReadThatWaitsByChoiceGivesWayAndIsCalledOff(t *testing.T) {
	bothSchemes(t, 1, func(t *testing.T, r twoWaysRig) {
		r.dial().send(get("/speculative"))
		<-r.begun
		r.dial().send(get("/1")).want(t, "direct /1")
		<-r.givenUp
	})
}

func TestAReadInProgressKeepsItsPlace(t *testing.T) {
	bothSchemes(t, 2, func(t *testing.T, r twoWaysRig) {
		busy := r.dial().send(get("/slow"))
		<-r.begun
		silent := r.dial()
		r.dial().send(get("/1")).want(t, "direct /1")
		silent.send(get("/1")).want(t, "broken")
		close(r.resume)
		busy.want(t, "direct /slow")
	})
}

func TestStoppingClosesIdleConnectionsAndLetsAReadFinish(t *testing.T) {
	bothSchemes(t, 9, func(t *testing.T, r twoWaysRig) {
		idle := r.dial().send(get("/1"))
		busy := r.dial().send(get("/slow"))
		idle.want(t, "direct /1")
		<-r.begun
		r.stop()
		idle.want(t, "broken")
		close(r.resume)
		busy.want(t, "direct /slow", "broken")
	})
}
