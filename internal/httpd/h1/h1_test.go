package h1

import (
	"context"
	"io"
	"net"
	"net/http"
	"strconv"
	"testing"
	"time"

	"harborline.example/tidewater/internal/httpd/connlimit"
	"harborline.example/tidewater/internal/httpd/exchange"
	"harborline.example/tidewater/internal/httpd/wire"
	"harborline.example/tidewater/internal/read/admission"
	"harborline.example/tidewater/internal/sys/poll"
	"harborline.example/tidewater/internal/sys/stack"
)

type handler func(context.Context, *exchange.Response)

func (handler) ServeHTTP(http.ResponseWriter, *http.Request)                               {}
func (handler) TakeUp() time.Duration                                                      { return 0 }
func (handler) Takes(string) bool                                                          { return true }
func (h handler) ServeRead(ctx context.Context, w *exchange.Response, _ *exchange.Request) { h(ctx, w) }

// serve gives a client, and a channel that is closed when it has been let go.
func serve(t *testing.T, cfg exchange.Config) (net.Conn, <-chan struct{}) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	tcp, _ := listener.Accept()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		defer tcp.Close()
		serveOn(tcp, cfg)
	}()
	return client, ended
}

func serveOn(tcp net.Conn, cfg exchange.Config) {
	slot := connlimit.New(connlimit.Limits{Connections: 1, Bytes: 1 << 30}).Admit(tcp, time.Now(), ConnectionBytes)
	poller, _ := poll.New()
	defer poller.Close()
	conn, _ := wire.New(tcp.(*net.TCPConn), slot, cfg.Timeouts.Stall, wire.NewParking(poller, new(stack.Pool)))
	tcp.SetReadDeadline(time.Now().Add(cfg.Timeouts.Header))
	Serve(exchange.NewPort(context.Background(), cfg), conn)
	<-slot.Kept.Done()
}

const (
	soon  = 50 * time.Millisecond
	never = time.Hour
)

func await(t *testing.T, ended <-chan struct{}) {
	t.Helper()
	select {
	case <-ended:
	case <-time.After(time.Minute):
		t.Fatal("the connection is still held")
	}
}

func empty(_ context.Context, w *exchange.Response) { w.Add("Content-Length", "0") }

func TestAClientThatNeverAsksIsLetGo(t *testing.T) {
	_, ended := serve(t, exchange.Config{Handler: handler(empty), Timeouts: exchange.Timeouts{Header: soon, Idle: never}})
	await(t, ended)
}

func TestAClientThatHasAskedMayRestUntilTheIdleTimeout(t *testing.T) {
	const (
		greet = time.Second
		idle  = 2 * time.Second
	)
	client, ended := serve(t, exchange.Config{Handler: handler(empty), Timeouts: exchange.Timeouts{Header: greet, Idle: idle}})
	began := time.Now()
	io.WriteString(client, plain+"\r\n")
	await(t, ended)
	if time.Since(began) < idle { // a busy machine only makes it later
		t.Error("it was let go at the first request's deadline")
	}
}

func TestAClientThatStopsReadingIsLetGo(t *testing.T) {
	client, ended := serve(t, exchange.Config{Timeouts: exchange.Timeouts{Header: never, Idle: never, Stall: soon}, Handler: handler(func(_ context.Context, w *exchange.Response) {
		w.Add("Content-Length", strconv.Itoa(1<<30))
		for piece := make([]byte, 1<<20); w.FlushError() == nil; {
			w.Write(piece)
		}
	})})
	io.WriteString(client, plain+"\r\n")
	await(t, ended)
}

func TestAnAnswerShortOfItsLengthEndsTheConnection(t *testing.T) {
	client, ended := serve(t, exchange.Config{Timeouts: exchange.Timeouts{Header: never, Idle: never}, Handler: handler(func(_ context.Context, w *exchange.Response) {
		w.Add("Content-Length", "5")
		io.WriteString(w, "four")
	})})
	io.WriteString(client, plain+"\r\n")
	await(t, ended)
}

func TestTheTimeThatAReadIsHeldWasNotSpentInItsSocket(t *testing.T) {
	const held = 500 * time.Millisecond
	told := make(chan time.Duration, 1)
	client, _ := serve(t, exchange.Config{Timeouts: exchange.Timeouts{Header: never, Idle: never}, Handler: handler(func(ctx context.Context, w *exchange.Response) {
		time.Sleep(held)
		told <- ctx.Value(admission.Unread{}).(time.Duration)
		empty(ctx, w)
	})})
	sent := time.Now()
	io.WriteString(client, plain+"\r\n")
	unread := <-told
	const kernelTick = 20 * time.Millisecond
	if notHeld := time.Since(sent) - held; unread > notHeld+kernelTick { // a busy machine adds to both
		t.Errorf("the gate was told of %v in the socket, and it was at most %v", unread, notHeld)
	}
}

func TestAWaitForTheBoxToStartIsNotTakenForOverload(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	io.WriteString(client, plain+"\r\n")
	client.(*net.TCPConn).CloseWrite()
	time.Sleep(500 * time.Millisecond) // the box is opening its catalogue

	started := time.Now()
	tcp, _ := listener.Accept()
	defer tcp.Close()
	unread := time.Duration(-1)
	cfg := exchange.Config{Timeouts: exchange.Timeouts{Header: never, Idle: never}, Handler: handler(func(ctx context.Context, w *exchange.Response) {
		unread = ctx.Value(admission.Unread{}).(time.Duration)
		empty(ctx, w)
	})}
	serveOn(tcp, cfg)
	if serving := time.Since(started); unread < 0 || unread > serving {
		t.Errorf("the gate was told of %v in the socket, at a box that had served for %v", unread, serving)
	}
}

// A rationing handler says that each read waited a second to be taken up.
type rationing struct{ handler }

func (rationing) TakeUp() time.Duration { return time.Second }

func TestTheWaitToBeTakenUpCountsAsTimeInTheSocket(t *testing.T) {
	told := make(chan time.Duration, 1)
	client, _ := serve(t, exchange.Config{Timeouts: exchange.Timeouts{Header: never, Idle: never}, Handler: rationing{func(ctx context.Context, _ *exchange.Response) {
		told <- ctx.Value(admission.Unread{}).(time.Duration)
	}}})
	io.WriteString(client, plain+"\r\n")
	if unread := <-told; unread < time.Second {
		t.Errorf("the gate was told of %v", unread)
	}
}
