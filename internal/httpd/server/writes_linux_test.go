package server

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/writes"
	"harborline.example/tidewater/internal/httpd/connlimit"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/socket"
)

// A oneName is a port that takes writes of one name, and a ledger of that. PUT /N gives it the value N. A GET, and a PUT
// with "?slow", last until they are let go.
type oneName struct {
	t       *testing.T
	port    *Server
	fences  *Fences
	queue   *writes.Queue
	letGo   chan struct{}
	handled chan struct{} // a token for each PUT that has ended
	slowed  chan struct{} // and for each slow one that has begun

	mu      sync.Mutex
	records []object.Record
}

// newOneName makes one whose port is open, but as if paused until serve.
func newOneName(t *testing.T, secure *tls.Config) *oneName {
	port, err := Listen("127.0.0.1:0", connlimit.Limits{Connections: 1000, Bytes: 1 << 30}, secure, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	b := &oneName{t: t, port: port, letGo: make(chan struct{}), handled: make(chan struct{}, 1000), slowed: make(chan struct{}, 1000)}
	b.fences = NewFences(b, port)
	b.queue = writes.New(b)
	return b
}

func (b *oneName) serve() *oneName {
	var serving sync.WaitGroup
	b.t.Cleanup(serving.Wait)
	serving.Go(func() { b.port.Serve(b.t.Context(), b) })
	return b
}

func (*oneName) Changed() <-chan struct{} { return nil }

func (b *oneName) Position() object.Version {
	newest, _ := b.Newest("")
	return newest.Version
}

func (b *oneName) Newest(object.Name) (newest object.Record, found bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.records) == 0 {
		return newest, false
	}
	return b.records[len(b.records)-1], true
}

func (b *oneName) apply(value int64, fence object.Fence) object.Version {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.records) > 0 && !fence.Admits(b.records[len(b.records)-1]) {
		return 0
	}
	b.records = append(b.records, object.Record{Version: object.Version(len(b.records) + 1), Size: value})
	return object.Version(len(b.records))
}

func (b *oneName) commitElsewhere(value int64) {
	b.apply(value, object.Fence{Position: b.Position()})
	b.fences.Advance()
}

func (b *oneName) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	api.ClientOf(r.Context()).Vouch()
	if r.Method == http.MethodGet {
		<-b.letGo
		return
	}
	defer func() { b.handled <- struct{}{} }()
	turn := b.queue.Join(r.Context(), "live/scores")
	defer turn.Done()
	io.Copy(io.Discard, r.Body)
	if r.URL.RawQuery == "slow" {
		b.slowed <- struct{}{}
		<-b.letGo
	}
	value, _ := strconv.ParseInt(r.URL.Path[1:], 10, 64)
	for {
		fence, err := turn.Fence(nil)
		if err != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		time.Sleep(time.Millisecond) // so that commits overlap
		if version := b.apply(value, fence); version != 0 {
			turn.Committed(version)
			return
		}
	}
}

func (b *oneName) dial() net.Conn { return dial(b.t, b.port.Addr().String()) }

func putOf(value any) string {
	return fmt.Sprintf("PUT /%v HTTP/1.1\r\nHost: box\r\nContent-Length: 1\r\n\r\nx", value)
}

const download = "GET / HTTP/1.1\r\nHost: box\r\n\r\n"

// abandon sends requests and the end of their connection in one packet, so that the port can't see the first alone.
func abandon(t *testing.T, conn net.Conn, requests ...string) {
	withDescriptor(conn.(*net.TCPConn), func(fd int) {
		if err := unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_CORK, 1); err != nil {
			t.Error(err)
		}
	})
	io.WriteString(conn, strings.Join(requests, ""))
	conn.(*net.TCPConn).CloseWrite()
}

func (b *oneName) confirm(conn net.Conn, value int) {
	b.t.Helper()
	io.WriteString(conn, putOf(value))
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil || answer.StatusCode != http.StatusOK {
		b.t.Fatalf("write %d got %v, %v", value, answer, err)
	}
}

// valuesAfter waits until some more writes have ended, and gives the values that the name has had.
func (b *oneName) valuesAfter(count int) (values []int64) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.t.Context(), time.Minute)
	defer cancel()
	for range count {
		select {
		case <-b.handled:
		case <-ctx.Done():
			b.t.Fatal("a write has not ended")
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, r := range b.records {
		values = append(values, r.Size)
	}
	return values
}

func (b *oneName) expect(count int, want ...int64) {
	b.t.Helper()
	if got := b.valuesAfter(count); !slices.Equal(got, want) {
		b.t.Errorf("the name has had %v, want %v", got, want)
	}
}

// expectInOrder is for writes of the values from 1 to last.
func (b *oneName) expectInOrder(last int) {
	b.t.Helper()
	got := b.valuesAfter(last)
	if !slices.IsSorted(got) || !slices.Contains(got, int64(last)) {
		b.t.Errorf("the name has had %v, and the last write was %d", got, last)
	}
}

func TestAWriteAbandonedInTheListenQueueUndoesNoneThatTheBoxHearsOfBeforeAcceptingIt(t *testing.T) {
	b := newOneName(t, nil)
	abandon(t, b.dial(), putOf(1))
	b.commitElsewhere(2)
	b.serve().expect(1, 2)
}

func TestAWriteThatIsAwaitedInTheListenQueueTakesEffect(t *testing.T) {
	b := newOneName(t, nil)
	io.WriteString(b.dial(), putOf(2))
	b.commitElsewhere(1)
	b.serve().expect(1, 1, 2)
}

func TestAnUnansweredWriteReplacesWhatAnIdleBoxHadHeardOf(t *testing.T) {
	b := newOneName(t, nil).serve()
	b.commitElsewhere(1)
	abandon(t, b.dial(), putOf(2))
	b.expect(1, 1, 2)
}

func TestTheLastOfABurstOfUnansweredWritesIsTheNewest(t *testing.T) {
	const count = 200
	for _, isPaused := range []bool{false, true} {
		b := newOneName(t, nil)
		if !isPaused {
			b.serve()
		}
		for i := range count / 2 {
			abandon(t, b.dial(), putOf(2*i+1), putOf(2*i+2))
		}
		if isPaused {
			b.serve()
		}
		b.expectInOrder(count)
	}
}

func TestUnansweredWritesGoByTheOpeningOfTheirConnections(t *testing.T) {
	b := newOneName(t, nil).serve()
	first := b.dial()
	second := b.dial()
	third := b.dial()
	abandon(t, second, putOf(2))
	b.expect(1, 2)
	abandon(t, first, putOf(1))
	abandon(t, third, putOf(3))
	b.expect(2, 2, 3)
}

func TestWritesBehindADownloadUndoNoLaterOne(t *testing.T) {
	for kind, later := range map[string]func(*oneName, net.Conn){
		"confirmed on a new connection":           func(b *oneName, _ net.Conn) { b.confirm(b.dial(), 3) },
		"confirmed on one that was opened before": func(b *oneName, early net.Conn) { b.confirm(early, 3) },
		"unanswered": func(b *oneName, _ net.Conn) { abandon(b.t, b.dial(), putOf(3)) },
	} {
		t.Run(kind, func(t *testing.T) {
			b := newOneName(t, nil).serve()
			early := b.dial()
			abandon(t, b.dial(), download, putOf(1), putOf(2))
			later(b, early)
			b.expect(1, 3)
			close(b.letGo)
			b.expect(2, 3)
		})
	}
}

func TestAnUnansweredWriteReplacesOneConfirmedJustBeforeOnlyIfItMustBeTheLater(t *testing.T) {
	b := newOneName(t, nil).serve()
	old := b.dial()
	kept := b.dial()
	b.confirm(kept, 1)
	abandon(t, old, putOf(9)) // it may have been sent before, and been delayed
	b.expect(2, 1)
	abandon(t, kept, putOf(2))
	b.expect(1, 1, 2)
	b.confirm(b.dial(), 3)
	abandon(t, b.dial(), putOf(4))
	b.expect(2, 1, 2, 3, 4)
}

const largePut = "PUT /2 HTTP/1.1\r\nHost: box\r\nContent-Length: 900000000\r\n\r\n"

// fill writes until neither end's kernel takes any more.
func fill(conn net.Conn) {
	for sent := 1; sent > 0; {
		conn.SetWriteDeadline(time.Now().Add(300 * time.Millisecond))
		sent, _ = conn.Write(make([]byte, 1<<20))
	}
}

func TestAWriteWhoseClientsLeavingLiesBehindUnreadBytesUndoesNoLaterOne(t *testing.T) {
	sendSome := func(conn net.Conn) { io.WriteString(conn, strings.Repeat("x", 20_000)) }
	for name, c := range map[string]struct {
		send        func(net.Conn)
		windowBytes int
	}{
		"a whole window":                  {send: fill},
		"20 KB that have come":            {send: sendSome},
		"20 KB that a small window stops": {send: sendSome, windowBytes: 4096},
	} {
		t.Run(name, func(t *testing.T) {
			b := newOneName(t, nil)
			if c.windowBytes != 0 {
				raw, _ := b.port.listener.SyscallConn()
				raw.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, c.windowBytes) })
			}
			conn := b.serve().dial()
			io.WriteString(conn, putOf("1?slow")+largePut)
			<-b.slowed
			c.send(conn)
			conn.(*net.TCPConn).CloseWrite()
			b.confirm(b.dial(), 3)
			close(b.letGo)
			b.expect(2, 3)
		})
	}
}

func TestAWriteWhoseClientHasSentItsNextAndWaitsTakesEffect(t *testing.T) {
	b := newOneName(t, nil).serve()
	conn := b.dial()
	if own, _ := socket.New(conn.(*net.TCPConn)); !own.IsWindowOpen() {
		t.Skip("this kernel does not give a connection's window")
	}
	io.WriteString(conn, putOf("1?slow")+largePut+strings.Repeat("x", 20_000))
	<-b.slowed
	b.confirm(b.dial(), 3)
	time.Sleep(200 * time.Millisecond) // many round trips
	close(b.letGo)
	b.expect(2, 3, 1)
}

// The box can't tell this from a write that was sent first, and held up on its way, so the confirmed one stays.
func TestAnUnansweredWriteUndoesNoneThatWasConfirmedSinceItsConnectionOpened(t *testing.T) {
	b := newOneName(t, nil).serve()
	idle := b.dial()
	b.confirm(b.dial(), 1)
	time.Sleep(time.Second)
	abandon(t, idle, putOf(2))
	if got := b.valuesAfter(2); !slices.Equal(got, []int64{1}) {
		t.Errorf("the name has had %v", got)
	}
}

func TestRivalsWhoWaitAllTakeEffect(t *testing.T) {
	const count = 100
	b := newOneName(t, nil).serve()
	for i := range count {
		io.WriteString(b.dial(), putOf(i))
	}
	if got := b.valuesAfter(count); len(got) != count {
		t.Errorf("%d took effect", len(got))
	}
}

func TestAStreamWhoseClientHasLeftDoesNotUndoALaterOneThatWasAnswered(t *testing.T) {
	const (
		slowPut = "\x02\x03PUT\x87\x04\x07/2?slow"
		// unknownFrame is ignored. A run of them keeps the connection's reader from what lies behind.
		unknownFrame = "\x00\x00\x00\xee\x00\x00\x00\x00\x00"
		cancelStream = "\x00\x00\x04\x03\x00\x00\x00\x00\x01\x00\x00\x00\x08"
	)
	busy := strings.Repeat(unknownFrame, 3000)
	for kind, c := range map[string]struct {
		then func(net.Conn)
		want []int64
	}{
		"waiting": {then: func(conn net.Conn) { io.WriteString(conn, busy) }, want: []int64{1, 2}},
		"reset":   {then: func(conn net.Conn) { io.WriteString(conn, busy+cancelStream) }, want: []int64{1}},
		"closed":  {then: func(conn net.Conn) { conn.Close() }, want: []int64{1}},
	} {
		t.Run(kind, func(t *testing.T) {
			b, client := newOneNameInHTTP2(t)
			client.open(wholeRequest, slowPut)
			client.open(wholeRequest, "\x02\x03PUT\x87\x04\x02/1")
			client.await(headersFrame)
			c.then(client.conn)
			close(b.letGo)
			if kind == "waiting" {
				client.await(headersFrame)
			}
			b.expect(2, c.want...)
		})
	}
}

// On a thin uplink a reset lies in the client's own socket, behind an upload's bytes.
func TestAStreamWhoseResetHasYetToLeaveItsClientUndoesNoLaterWrite(t *testing.T) {
	for kind, then := range map[string]func(*hoarder){
		"late": func(client *hoarder) {
			client.await(pingFrame)
			client.send(resetFrame, 0, 1, "\x00\x00\x00\x08")
			client.send(pingFrame, pingAnswer, 0, client.lastPayload)
		},
		"silent": func(*hoarder) {},
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			b, client := newOneNameInHTTP2(t)
			client.conn.SetDeadline(time.Now().Add(time.Minute))
			client.open(wholeRequest, "\x02\x03PUT\x87\x04\x07/1?slow")
			<-b.slowed
			b.commitElsewhere(2)
			close(b.letGo)
			then(client)
			b.expect(1, 2)
		})
	}
}

func newOneNameInHTTP2(t *testing.T) (*oneName, *hoarder) {
	donor := httptest.NewTLSServer(nil) // only for its certificate
	donor.Close()
	b := newOneName(t, &tls.Config{Certificates: donor.TLS.Certificates}).serve()
	conn := tls.Client(b.dial(), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}, DynamicRecordSizingDisabled: true})
	io.WriteString(conn, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
	client := &hoarder{t: t, conn: conn}
	client.send(settingsFrame, 0, 0, "")
	return b, client
}

// abandon sends a slow PUT of a one-digit value, and resets its stream once it has reached its handler.
func (b *oneName) abandon(client *hoarder, stream byte, value int) {
	client.open(wholeRequest, fmt.Sprintf("\x02\x03PUT\x87\x04\x07/%d?slow", value))
	<-b.slowed
	io.WriteString(client.conn, "\x00\x00\x04\x03\x00\x00\x00\x00"+string(rune(stream))+"\x00\x00\x00\x08")
}

// A proxy resets each stream when the encoder behind it closes its connection.
func TestTheLastOfSomeResetStreamsTakesEffect(t *testing.T) {
	b, client := newOneNameInHTTP2(t)
	for i := range 5 {
		b.abandon(client, byte(2*i+1), i+1)
	}
	client.conn.Close()
	close(b.letGo)
	for range 5 {
		<-b.handled
	}
	if newest, _ := b.Newest(""); newest.Size != 5 {
		t.Errorf("the name ends as %d", newest.Size)
	}
}

func TestAResetStreamUndoesNoWriteElsewhereThoughItsConnectionIsSeenWaitingAfterwards(t *testing.T) {
	b, client := newOneNameInHTTP2(t)
	b.abandon(client, 1, 1)
	b.commitElsewhere(2)
	client.open(wholeRequest, "\x02\x03PUT\x87\x04\x02/3")
	client.await(headersFrame)
	close(b.letGo)
	b.expect(2, 2, 3)
}

func TestTheLastOfResetStreamsThatOpenTogetherTakesEffect(t *testing.T) {
	const streams = 9
	b, client := newOneNameInHTTP2(t)
	for value := 1; value <= streams; value++ {
		client.open(wholeRequest, fmt.Sprintf("\x02\x03PUT\x87\x04\x07/%d?slow", value))
	}
	for range streams {
		<-b.slowed
	}
	client.conn.Close()
	close(b.letGo)
	got := b.valuesAfter(streams)
	if !slices.IsSorted(got) || len(got) == 0 {
		t.Fatalf("the name has had %v", got)
	}
	if !slices.Contains(got, streams) {
		t.Errorf("the last was dropped: the name has had %v", got)
	}
}

func TestAWriteWhoseClientHasEndedTLSButNotItsConnectionUndoesNoLaterOne(t *testing.T) {
	b, _ := newOneNameInHTTP2(t)
	conn := tls.Client(b.dial(), &tls.Config{InsecureSkipVerify: true})
	io.WriteString(conn, putOf("1?slow"))
	<-b.slowed
	conn.CloseWrite()
	b.commitElsewhere(2)
	close(b.letGo)
	b.expect(1, 2)
}
