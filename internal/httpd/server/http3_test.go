package server

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/http3"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/private"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/httpd/connlimit"
	"harborline.example/tidewater/internal/httpd/exchange"
	"harborline.example/tidewater/internal/httpd/h3/h3test"
)

const offeredHost = "app.example"

// A quicPort serves HTTP/3 at offeredHost. It is a frontend too: ServeRead and ServeHTTP both call handle.
type quicPort struct {
	*Server
	t                *testing.T
	udp              *HTTP3
	isOff, isPrivate atomic.Bool
	handle           func(ctx context.Context, w http.ResponseWriter, path string, body io.Reader)
	stop             func()
}

// newQUICPort makes one whose tickets resume at any other.
func newQUICPort(t *testing.T, limits connlimit.Limits) *quicPort {
	donor := httptest.NewTLSServer(nil) // only for its certificate
	donor.Close()
	secure := &tls.Config{Certificates: donor.TLS.Certificates}
	secure.SetSessionTicketKeys([][32]byte{{1}})
	p := &quicPort{t: t}
	p.handle = func(_ context.Context, w http.ResponseWriter, path string, _ io.Reader) { io.WriteString(w, path) }
	for p.Server == nil { // until a port is free for UDP too
		s, err := Listen("127.0.0.1:0", limits, secure, slog.New(slog.DiscardHandler))
		must(t, err)
		if udp, err := net.ListenPacket("udp", s.Addr().String()); err == nil {
			udp.Close()
			p.Server = s
		} else {
			s.Close()
		}
	}
	p.timeouts.Header = time.Minute
	hosts := func(host string) (bool, bool) { return host == offeredHost && !p.isOff.Load(), p.isPrivate.Load() }
	p.udp = p.AllowHTTP3(hosts, func(purpose string) ([32]byte, error) { return sha256.Sum256([]byte(purpose)), nil })
	return p
}

var ampleRoom = connlimit.Limits{Connections: 1000, Bytes: 1 << 30}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func until(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			t.Fatal("gave up waiting until ", what)
		}
	}
}

// serveTCP leaves the UDP port unwanted.
func (p *quicPort) serveTCP() *quicPort {
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { p.Serve(ctx, p) })
	p.stop = cancel
	p.t.Cleanup(serving.Wait)
	p.t.Cleanup(cancel)
	return p
}

func (p *quicPort) serve() *quicPort {
	p.serveTCP().udp.Want(true)
	until(p.t, "the UDP port is open", p.udp.isOpen.Load)
	return p
}

func (p *quicPort) TakeUp() time.Duration  { return 0 }
func (p *quicPort) Takes(path string) bool { return !strings.HasPrefix(path, "/-/") }

func (p *quicPort) ServeRead(ctx context.Context, w *exchange.Response, r *exchange.Request) {
	p.handle(ctx, w, r.Target, nil)
}

func (p *quicPort) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	p.handle(r.Context(), w, r.RequestURI, r.Body)
}

func (p *quicPort) dial(rider *h3test.Rider) *h3test.Conn {
	conn, err := rider.Dial(p.t.Context(), p.Addr().String())
	must(p.t, err)
	p.t.Cleanup(func() { conn.Close() })
	return conn
}

func newRider() *h3test.Rider { return &h3test.Rider{Host: offeredHost} }

// fetch gives a status and a body as text, or an error's.
func fetch(by http.RoundTripper, method, url string, body io.Reader, header ...string) string {
	request, _ := http.NewRequest(method, url, body)
	for i := 0; i < len(header); i += 2 {
		request.Header.Add(header[i], header[i+1])
	}
	response, err := by.RoundTrip(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return err.Error()
	}
	return fmt.Sprint(response.StatusCode, " ", string(text))
}

func read(by http.RoundTripper, path string, header ...string) string {
	return fetch(by, http.MethodGet, "https://box"+path, nil, header...)
}

// offerByTCP is the Alt-Svc of a read at a host name.
func (p *quicPort) offerByTCP(host string) string {
	transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}
	request, _ := http.NewRequest(http.MethodGet, "https://"+p.Addr().String()+"/menu", nil)
	request.Host = host
	response, err := transport.RoundTrip(request)
	must(p.t, err)
	response.Body.Close()
	return response.Header.Get("Alt-Svc")
}

func (p *quicPort) isUDPFree() bool {
	udp, err := net.ListenPacket("udp", p.Addr().String())
	if err == nil {
		udp.Close()
	}
	return err == nil
}

func TestHTTP3IsOfferedAndServedOnlyAtItsHostNamesAndOnlyWhileItIsWanted(t *testing.T) {
	t.Parallel()
	p := newQUICPort(t, ampleRoom).serveTCP()
	if offer := p.offerByTCP(offeredHost); offer != "" || p.udp.isOpen.Load() {
		t.Errorf("before it is wanted, the UDP port is open, or offered as %q", offer)
	}
	p.udp.Want(true)
	until(t, "it is open", p.udp.isOpen.Load)
	for host, want := range map[string]string{offeredHost: `h3=":443"; ma=604800`, "APP.example:8443": `h3=":8443"; ma=604800`, "other.example": ""} {
		if offer := p.offerByTCP(host); offer != want {
			t.Errorf("%s was offered %q", host, offer)
		}
	}
	conn := p.dial(newRider())
	if got := read(conn, "/menu?day=1"); got != "200 /menu?day=1" {
		t.Errorf("a read gave %s", got)
	}
	if _, err := (&h3test.Rider{Host: "other.example"}).Dial(t.Context(), p.Addr().String()); err == nil {
		t.Error("another host name had a handshake")
	}
	p.isOff.Store(true)
	if got := read(conn, "/menu"); !strings.HasPrefix(got, "421 ") {
		t.Errorf("once it was turned off, a read gave %s", got)
	}
	p.udp.Want(false)
	<-conn.Context().Done()
	until(t, "the UDP port is given back", p.isUDPFree)
}

func TestAPortWhoseUDPSideIsTakenServesTCPSaysSoAndTakesItLater(t *testing.T) {
	t.Parallel()
	p := newQUICPort(t, ampleRoom)
	rival, err := net.ListenPacket("udp", p.Addr().String())
	must(t, err)
	p.serveTCP().udp.Want(true)
	until(t, "it says so", func() bool { return p.udp.Fault() != nil })
	if offer := p.offerByTCP(offeredHost); offer != "" {
		t.Errorf("it offers %q", offer)
	}
	rival.Close()
	until(t, "it is open", p.udp.isOpen.Load)
	if got := read(p.dial(newRider()), "/menu"); got != "200 /menu" || p.udp.Fault() != nil {
		t.Errorf("a read gave %s, and the fault is %v", got, p.udp.Fault())
	}
}

func (p *quicPort) giveTicket() *h3test.Rider {
	rider := newRider()
	read(p.dial(rider), "/menu")
	until(p.t, "the rider has a ticket", rider.HasTicket)
	return rider
}

// The rider hears nothing at first, so what it has sent is all that a replay would be.
func TestEarlyDataAtAnotherBoxGetsOnlyPublicReadsUntilItsHandshakeEnds(t *testing.T) {
	t.Parallel()
	rider := newQUICPort(t, ampleRoom).serve().giveTicket()
	other := newQUICPort(t, ampleRoom)
	var isHeard atomic.Bool
	handled := make(chan string, 10)
	other.handle = func(ctx context.Context, w http.ResponseWriter, path string, _ io.Reader) {
		if path == "/from-an-origin" && api.AwaitHandshake(ctx) != nil {
			return
		}
		if path != "/public" && !isHeard.Load() {
			t.Errorf("%s was served on early data", path)
		}
		handled <- path
	}
	conn, err := rider.DialDeaf(t.Context(), other.serve().Addr().String())
	must(t, err)
	defer conn.Close()
	heldBack := [][]byte{
		h3test.Header("GET", offeredHost, "/-/run/app/count.wasm"),
		h3test.Header("DELETE", offeredHost, "/menu"),
		h3test.Header("GET", offeredHost, "/from-an-origin"),
		h3test.Header("GET", offeredHost, "/by-token", "authorization", "Bearer x"),
		h3test.Header("GET", offeredHost, "/by-link?a=b&"+private.Parameter+"=x"),
		h3test.Header("GET", offeredHost, "/by-cookie", "cookie", "a=b", "cookie", "tidewater-link-00=x"),
	}
	for _, header := range append(heldBack, h3test.Header("GET", offeredHost, "/public")) {
		_, err = conn.Send(t.Context(), header, true)
		must(t, err)
	}
	<-handled
	time.Sleep(100 * time.Millisecond) // only to let a wrong answer show
	isHeard.Store(true)
	conn.Hear()
	for range heldBack {
		<-handled
	}
	if !conn.ConnectionState().Used0RTT {
		t.Error("the other box took no early data")
	}
}

func TestAPrivateBucketsNameGivesNoTicketAndTakesNoneFromWhenItWasPublic(t *testing.T) {
	t.Parallel()
	p := newQUICPort(t, ampleRoom).serve()
	earlier := p.giveTicket()
	p.isPrivate.Store(true)
	conn := p.dial(earlier)
	<-conn.HandshakeComplete()
	if state := conn.ConnectionState(); state.Used0RTT || state.TLS.DidResume {
		t.Errorf("an old ticket gave %+v", state)
	}
	newcomer := newRider()
	conn = p.dial(newcomer)
	for range 3 { // a ticket would have left before the first answer
		if got := read(conn, "/menu"); got != "200 /menu" || newcomer.HasTicket() {
			t.Fatalf("a read gave %s, or a ticket", got)
		}
	}
}

func echoBody(_ context.Context, w http.ResponseWriter, _ string, body io.Reader) {
	all, err := io.ReadAll(body)
	if err != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	w.Write(all)
}

func TestBodiesOfAnySizeCrossHTTP3WholeBothWaysAndLeaveNoCharge(t *testing.T) {
	t.Parallel()
	p := newQUICPort(t, ampleRoom)
	p.handle = echoBody
	conn := p.serve().dial(newRider())
	var posts sync.WaitGroup
	for _, size := range []int{0, 1, 4096, 16<<10 + 1, 65537, 1_500_000} {
		sent := make([]byte, size)
		rand.NewChaCha8([32]byte{byte(size)}).Read(sent)
		for _, body := range []io.Reader{bytes.NewReader(sent), io.MultiReader(bytes.NewReader(sent))} { // with a length, and without
			posts.Go(func() {
				if got := fetch(conn, http.MethodPost, "https://box/echo", body); got != "200 "+string(sent) {
					t.Errorf("%d bytes came back as %d: %.50q", size, len(got), got)
				}
			})
		}
	}
	posts.Wait()
	conn.Close()
	until(t, "nothing is charged", func() bool {
		connections, held, _ := p.limiter.Stats()
		return connections == 0 && held == 0
	})
}

func TestAMalformedHTTP3RequestOrBodyIsNeverTakenForAWholeOne(t *testing.T) {
	t.Parallel()
	p := newQUICPort(t, ampleRoom)
	p.handle = func(_ context.Context, _ http.ResponseWriter, path string, body io.Reader) {
		if body != nil {
			if _, err := io.ReadAll(body); err != nil {
				panic(http.ErrAbortHandler)
			}
		}
		t.Errorf("%s was served", path)
	}
	p.serve()
	put := func(fields ...string) []byte { return h3test.Header("PUT", offeredHost, "/menu", fields...) }
	pies := h3test.Frame(0, []byte("pies"))
	for name, frames := range map[string][]byte{
		"an empty stream":        {},
		"half a header":          put()[:10],
		"data first":             pies,
		"settings":               h3test.Frame(4, nil),
		"a header for a table":   h3test.Frame(1, []byte{9, 9, 9}),
		"an endless header":      {1, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff},
		"a capital":              put("Cookie", "a=b"),
		"a new line":             put("cookie", "a\nb"),
		"two lengths":            slices.Concat(put("content-length", "4", "content-length", "5"), pies),
		"a short body":           slices.Concat(put("content-length", "5"), pies),
		"a long body":            slices.Concat(put("content-length", "3"), pies),
		"a body for none":        slices.Concat(put("content-length", "0"), pies),
		"half a frame":           slices.Concat(put(), pies[:4]),
		"half a frame's head":    slices.Concat(put(), pies, pies[:1]),
		"a request as a trailer": slices.Concat(put(), pies, put()),
		"data after a trailer":   slices.Concat(put(), h3test.Frame(1, []byte{0, 0}), pies),
	} {
		stream, err := p.dial(newRider()).Send(t.Context(), frames, true)
		if err == nil {
			_, err = io.ReadAll(stream)
		}
		if err == nil {
			t.Errorf("%s was answered", name)
		}
	}
}

func TestAnHTTP3AnswerThatIsBrokenOffIsAnError(t *testing.T) {
	t.Parallel()
	p := newQUICPort(t, ampleRoom)
	p.handle = func(_ context.Context, w http.ResponseWriter, _ string, _ io.Reader) {
		w.Write(make([]byte, 100_000))
		panic(http.ErrAbortHandler)
	}
	if got := read(p.serve().dial(newRider()), "/film"); strings.HasPrefix(got, "200") {
		t.Errorf("%d bytes passed for the whole", len(got))
	}
}

func TestAJarThatIsTooLargeIsThinnedOverHTTP3AndAnyOtherLongHeaderRefused(t *testing.T) {
	t.Parallel()
	conn := newQUICPort(t, ampleRoom).serve().dial(newRider())
	if got := read(conn, "/menu", "Cookie", cookiesAfterBurst(session.NetworkOf("test"), 3000)); got != "200 /menu" {
		t.Errorf("a large jar got %.80s", got)
	}
	if got := read(conn, "/menu", "Cookie", "a="+strings.Repeat("x", 40_000)); !strings.HasPrefix(got, "431 ") {
		t.Errorf("a long header got %.80s", got)
	}
}

func TestAStoppingPortFinishesItsHTTP3AnswersAndTakesNoMore(t *testing.T) {
	t.Parallel()
	p := newQUICPort(t, ampleRoom)
	begun := make(chan struct{})
	letGo := make(chan struct{})
	p.handle = func(_ context.Context, w http.ResponseWriter, path string, _ io.Reader) {
		if path == "/slow" {
			close(begun)
			<-letGo
		}
		io.WriteString(w, path)
	}
	conn := p.serve().dial(newRider())
	slow := make(chan string)
	go func() { slow <- read(conn, "/slow") }()
	<-begun
	p.stop()
	until(t, "the client is sent away", func() bool { return read(conn, "/menu") != "200 /menu" })
	if _, err := newRider().Dial(t.Context(), p.Addr().String()); err == nil {
		t.Error("it took a new connection")
	}
	close(letGo)
	if got := <-slow; got != "200 /slow" {
		t.Errorf("the request in progress got %s", got)
	}
	<-conn.Context().Done()
	until(t, "the UDP port is given back", p.isUDPFree)
}

// watchForStall gives a function that reports whether the test's own process has been kept waiting since.
func watchForStall(t *testing.T) (hasStalled func() bool) {
	const step = 10 * time.Millisecond
	var last, longest atomic.Int64
	began := time.Now()
	go func() {
		for t.Context().Err() == nil {
			now := int64(time.Since(began))
			longest.Store(max(longest.Load(), now-last.Swap(now)))
			time.Sleep(step)
		}
	}()
	return func() bool { return max(longest.Load(), int64(time.Since(began))-last.Load()) > int64(25*step) }
}

func TestARiderOnASlowLinkGetsItsWholeAnswerThoughHTTP3IsEnding(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*quicPort){
		"the port stops":   func(p *quicPort) { p.stop() },
		"it is turned off": func(p *quicPort) { p.udp.Want(false) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newQUICPort(t, ampleRoom)
			page := strings.Repeat("x", 90_000)
			p.handle = func(_ context.Context, w http.ResponseWriter, _ string, _ io.Reader) {
				end(p)
				io.WriteString(w, page)
			}
			conn := p.serve().dial(newRider())
			<-conn.HandshakeComplete()
			conn.Pace(150 * time.Millisecond)
			hasStalled := watchForStall(t)
			request, _ := http.NewRequest(http.MethodGet, "https://box/page", nil)
			response, err := conn.RoundTrip(request)
			must(t, err)
			most, _ := io.CopyN(io.Discard, response.Body, int64(len(page))*9/10)
			wasLeft := p.isUDPFree() // so no lost packet would have been sent again
			rest, err := io.Copy(io.Discard, response.Body)
			conn.Pace(0)
			switch {
			case err == nil && most+rest == int64(len(page)) && !wasLeft:
			case hasStalled():
				t.Skip("this machine stalled, so the rider may have seemed to stand still")
			default:
				t.Errorf("it got %d bytes (%v), and the port had closed before the last of them: %v", most+rest, err, wasLeft)
			}
			until(t, "the UDP port is given back", p.isUDPFree)
		})
	}
}

func TestHTTP3AndTCPShareAPortsConnections(t *testing.T) {
	t.Parallel()
	p := newQUICPort(t, connlimit.Limits{Connections: 1, Bytes: 1 << 30}).serve()
	idle := p.dial(newRider())
	read(idle, "/menu")
	until(t, "a newcomer has taken its place", func() bool { // one that comes as the read ends is evicted itself
		dial(t, p.Addr().String())
		time.Sleep(100 * time.Millisecond)
		return idle.Context().Err() != nil
	})
	if ended, _ := errors.AsType[*quic.ApplicationError](context.Cause(idle.Context())); ended == nil || !ended.Remote {
		t.Errorf("the idle connection was not evicted, but ended with %v", context.Cause(idle.Context()))
	}
}

func TestBytesThatNoHandlerReadsAreChargedToTheirHTTP3Connection(t *testing.T) {
	t.Parallel()
	const (
		streams   = 40
		bodyBytes = 30_000
	)
	p := newQUICPort(t, ampleRoom)
	p.handle = func(ctx context.Context, _ http.ResponseWriter, _ string, _ io.Reader) { <-ctx.Done() }
	conn := p.serve().dial(newRider())
	for range streams {
		_, err := conn.Send(t.Context(), slices.Concat(h3test.Header("POST", offeredHost, "/x"), h3test.Frame(0, make([]byte, bodyBytes))), false)
		must(t, err)
	}
	until(t, "far more than the handlers' own memory is charged", func() bool {
		_, held, _ := p.limiter.Stats()
		return held > 5*streams*bodyBytes
	})
}

func TestAnHTTP3ClientIsTakenToBeWaitingOnlyIfItSaysSo(t *testing.T) {
	t.Parallel()
	p := newQUICPort(t, ampleRoom)
	peers := make(chan api.Peer)
	p.handle = func(ctx context.Context, _ http.ResponseWriter, _ string, _ io.Reader) {
		peers <- api.ClientOf(ctx)
		<-ctx.Done()
	}
	p.serve()
	write := func() (*h3test.Conn, *quic.Stream, api.Peer) {
		conn := p.dial(newRider())
		stream, err := conn.Send(t.Context(), h3test.Header("DELETE", offeredHost, "/menu"), true)
		must(t, err)
		return conn, stream, <-peers
	}
	// A client that is very late passes for one that has left, which is safe.
	until(t, "a live client is found waiting", func() bool {
		_, _, peer := write()
		return peer.IsWaitingAt(7) && peer.SeenOpen() == 7
	})

	_, stream, peer := write()
	stream.CancelRead(quic.StreamErrorCode(http3.ErrCodeRequestCanceled))
	until(t, "a client that gave up has left", peer.HasLeft)
	if peer.IsWaitingAt(7) || peer.Fence() != 0 {
		t.Error("a client that gave up has a later fence")
	}

	killed, _, peer := write()
	killed.Mute()
	if peer.IsWaitingAt(7) || peer.Fence() != 0 || peer.SeenOpen() != 0 {
		t.Error("a client that was killed has a later fence")
	}
	p.limiter.CloseAll() // or the port would wait for its request
}

func TestABoxsHelloIsSentTwiceOnlyToTheAddressAtWhichATicketWasGiven(t *testing.T) {
	t.Parallel()
	first := newQUICPort(t, ampleRoom).serve()
	other := newQUICPort(t, ampleRoom).serve()
	for from, wantsRepeat := range map[string]bool{"127.0.0.1": true, "127.0.0.2": false} {
		rider := first.giveTicket()
		rider.From = from
		conn := other.dial(rider)
		read(conn, "/menu")
		if conn.Repeats() > 0 != wantsRepeat || !conn.ConnectionState().Used0RTT {
			t.Errorf("from %s, %d datagrams came twice, and early data was taken: %v", from, conn.Repeats(), conn.ConnectionState().Used0RTT)
		}
	}
}
