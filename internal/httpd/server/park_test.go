package server

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/httpd/connlimit"
)

// A lot is a frontend that parks every request once, until it is opened, and then says what the request was.
type lot struct {
	server *Server
	secure *tls.Config
	stop   func()
	parked chan api.Peer
	opened chan struct{}
	open   func()
	over   chan struct{}
}

// A ticket is what a request keeps while it is parked.
type ticket struct {
	description string
	over        chan struct{}
}

func (*ticket) Stow()      {}
func (t *ticket) Abandon() { t.over <- struct{}{} }

func (l *lot) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	client := api.ClientOf(r.Context())
	description := fmt.Sprint(r.Method, r.RequestURI, r.Proto, r.Host, r.Header, r.ContentLength, r.TransferEncoding, r.Close, r.TLS != nil, client.Arrived())
	kept, wasParked := api.Reclaim[*ticket](r.Context())
	if !wasParked {
		peer := client.Peer()
		client.Park(func() {
			l.parked <- peer
			<-l.opened
		}, &ticket{description: description, over: l.over})
	}
	if kept.description != description {
		fmt.Fprintf(w, "%s came back as %s", kept.description, description)
		return
	}
	body, _ := io.ReadAll(r.Body)
	w.Write(body)
}

const mostInALot = 200

func inBothSchemes(t *testing.T, scenario func(*testing.T, *lot)) {
	donor := httptest.NewTLSServer(nil) // only for its certificate
	defer donor.Close()
	for name, secure := range map[string]*tls.Config{"plain": nil, "TLS": {Certificates: donor.TLS.Certificates}} {
		t.Run(name, func(t *testing.T) {
			s, err := Listen("127.0.0.1:0", connlimit.Limits{Connections: mostInALot, Bytes: 1 << 30}, secure, slog.New(slog.DiscardHandler))
			if err != nil {
				t.Fatal(err)
			}
			ctx, stop := context.WithCancel(t.Context())
			l := &lot{server: s, secure: secure, parked: make(chan api.Peer, mostInALot), opened: make(chan struct{}), over: make(chan struct{}, mostInALot)}
			l.open = sync.OnceFunc(func() { close(l.opened) })
			var serving sync.WaitGroup
			serving.Go(func() { s.Serve(ctx, l) })
			l.stop = func() {
				stop()
				serving.Wait()
			}
			defer l.stop()
			defer l.open()
			scenario(t, l)
		})
	}
}

func (l *lot) dial(t *testing.T) caller {
	return fastPathRig{t: t, addr: l.server.Addr().String(), secure: l.secure}.dial()
}

func put(body string) string {
	return fmt.Sprintf("PUT /b/k HTTP/1.1\r\nHost: box\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
}

func TestAParkedRequestComesBackAsItWasSent(t *testing.T) {
	inBothSchemes(t, func(t *testing.T, l *lot) {
		l.open()
		long := strings.Repeat(rand.Text(), 1000)
		l.dial(t).send(
			put(long),
			put(""),
			"PUT /b/a%20k?x=%2F HTTP/1.1\r\nHost: box:80\r\nX-A: 1\r\nx-a: 2, 3\r\nX-Empty:\r\nTransfer-Encoding: chunked\r\nTrailer: X-Sum\r\n\r\n",
			"3\r\nchu\r\n4\r\nnked\r\n0\r\nX-Sum: 1\r\n\r\n",
			"PUT http://other/b/k HTTP/1.0\r\nContent-Length: 3\r\n\r\nold",
		).want(t, long, "", "chunked", "old")
	})
}

func TestAParkedRequestIsAskedForItsBodyOnlyWhenItComesBack(t *testing.T) {
	inBothSchemes(t, func(t *testing.T, l *lot) {
		c := l.dial(t).send("PUT /b/k HTTP/1.1\r\nHost: box\r\nExpect: 100-continue\r\nContent-Length: 4\r\n\r\n")
		<-l.parked
		l.open()
		if interim, err := http.ReadResponse(c.answers, nil); err != nil || interim.StatusCode != http.StatusContinue {
			t.Fatalf("got %v, %v", interim, err)
		}
		c.send("body").want(t, "body")
	})
}

func TestAParkedRequestIsNotEvicted(t *testing.T) {
	inBothSchemes(t, func(t *testing.T, l *lot) {
		c := l.dial(t).send(put("kept"))
		<-l.parked
		for range 2 * mostInALot {
			dial(t, l.server.Addr().String())
		}
		for _, _, evicted := l.server.limiter.Stats(); evicted <= mostInALot; _, _, evicted = l.server.limiter.Stats() {
			time.Sleep(time.Millisecond)
		}
		l.open()
		c.want(t, "kept")
	})
}

func TestAParkedRequestHoldsNoMoreThanItIsChargedFor(t *testing.T) {
	inUse := func() int64 {
		runtime.GC()
		runtime.GC() // which empties the pools
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	inBothSchemes(t, func(t *testing.T, l *lot) {
		before := inUse()
		for range mostInALot {
			c := l.dial(t)
			c.send(put(strings.Repeat("x", 20_000)))
			<-l.parked
		}
		held := inUse() - before
		if _, charged, _ := l.server.limiter.Stats(); held > charged || charged > mostInALot*(2*parkedBytes+sealedBytes) {
			t.Errorf("each holds %d bytes of heap, and is charged for %d", held/mostInALot, charged/mostInALot)
		}
	})
}

func TestAParkedRequestGivesUpWhatItKeptIfItsPortCloses(t *testing.T) {
	inBothSchemes(t, func(t *testing.T, l *lot) {
		l.dial(t).send(put("lost"))
		<-l.parked
		l.stop()
		l.open()
		<-l.over
	})
}
