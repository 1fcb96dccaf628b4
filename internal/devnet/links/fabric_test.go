package links

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/proxy"
)

// These tests use real sockets. A busy machine can only make the relay slower, so they
// check that nothing comes too soon; measure_test.go checks that it is not late.

const testRTT = 20 * time.Millisecond

// startFabric has sites a to d of six boxes, which is enough for several shards.
func startFabric(t *testing.T, uplinkMbit float64) *Fabric {
	t.Parallel()
	topology := Topology{RTT: func(a, b string) time.Duration { return testRTT }}
	for _, name := range []string{"a", "b", "c", "d"} {
		site := Site{Name: name, UplinkMbit: uplinkMbit, BoxMbit: 1000}
		for i := range 6 {
			site.Boxes = append(site.Boxes, name+strconv.Itoa(i))
		}
		topology.Sites = append(topology.Sites, site)
	}
	f, err := Start(context.Background(), topology)
	must(t, err)
	t.Cleanup(func() {
		if err := f.Err(); err != nil {
			t.Error(err)
		}
		f.Close()
	})
	return f
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func serve(t testing.TB, f *Fabric, box string, handle func(*net.TCPConn)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	must(t, f.Register(box, listener.Addr().String()))
	go func() {
		for {
			c, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer c.Close()
				handle(c.(*net.TCPConn))
			}()
		}
	}()
	return listener.Addr().String()
}

// echo hides the connection's type from io.Copy, whose splice would take two more files.
func echo(c *net.TCPConn) { io.Copy(struct{ io.Writer }{c}, struct{ io.Reader }{c}) }

func dialThrough(ctx context.Context, socks, addr string) (*net.TCPConn, error) {
	var dialled tcpDialler
	dialler, _ := proxy.SOCKS5("tcp", socks, nil, &dialled)
	_, err := dialler.(proxy.ContextDialer).DialContext(ctx, "tcp", addr)
	return dialled.conn, err
}

// A tcpDialler keeps the connection that the SOCKS client would wrap, for its CloseWrite.
type tcpDialler struct{ conn *net.TCPConn }

func (d *tcpDialler) Dial(network, addr string) (net.Conn, error) {
	return d.DialContext(context.Background(), network, addr)
}

// DialContext keeps the SOCKS client from calling Dial in a goroutine, which it would leave running when its context ended.
func (d *tcpDialler) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	c, err := new(net.Dialer).DialContext(ctx, network, addr)
	d.conn, _ = c.(*net.TCPConn)
	return c, err
}

func dial(t testing.TB, f *Fabric, from, addr string) *net.TCPConn {
	t.Helper()
	c, err := dialThrough(context.Background(), f.Proxy(from), addr)
	must(t, err)
	c.SetDeadline(time.Now().Add(time.Minute))
	t.Cleanup(func() { c.Close() })
	return c
}

func noise(size int) []byte {
	b := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

// echoes checks that bytes come back exactly, and then the end.
func echoes(t *testing.T, c *net.TCPConn, size int) {
	t.Helper()
	sent := noise(size)
	go func() {
		c.Write(sent)
		c.CloseWrite()
	}()
	if got, err := io.ReadAll(c); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("%d of %d bytes came back; equal: %v; error: %v", len(got), size, bytes.Equal(got, sent), err)
	}
}

func atLeast(t *testing.T, what string, began time.Time, want time.Duration) {
	t.Helper()
	if took := time.Since(began); took < want {
		t.Errorf("%s took %v, less than %v", what, took, want)
	}
}

func awaitNoConnections(t *testing.T, f *Fabric) {
	t.Helper()
	for giveUp := time.Now().Add(30 * time.Second); f.Connections() > 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatalf("the relay still holds %d connections", f.Connections())
		}
	}
}

func TestAHandshakeAndAnExchangeEachCostARoundTrip(t *testing.T) {
	f := startFabric(t, 100)
	addr := serve(t, f, "b0", echo)
	began := time.Now()
	c := dial(t, f, "a0", addr)
	atLeast(t, "the handshake", began, testRTT)
	began = time.Now()
	echoes(t, c, 1)
	atLeast(t, "the exchange", began, testRTT)

	port, err := f.Forward("a0", "b0", addr)
	must(t, err)
	began = time.Now()
	plain, err := net.Dial("tcp", port)
	must(t, err)
	defer plain.Close()
	echoes(t, plain.(*net.TCPConn), 1)
	atLeast(t, "both, at a plain port", began, 2*testRTT)
	awaitNoConnections(t, f)
}

func TestBoxesOnDifferentShardsShareTheirUplinkAndItsBytesAreCounted(t *testing.T) {
	f := startFabric(t, 80)
	addr := serve(t, f, "b0", echo)
	began := time.Now()
	var senders sync.WaitGroup
	for _, box := range []string{"a0", "a1", "a2", "b1"} {
		c := dial(t, f, box, addr)
		senders.Go(func() { echoes(t, c, 1e6) })
	}
	senders.Wait()
	atLeast(t, "3 MB at 10 MB/s", began, 300*time.Millisecond)
	if c := f.Counts(); c.Intersite != 6e6 || c.In["a"] != 3e6 || c.Out["b"] != 3e6 || c.In["c"] != 0 {
		t.Errorf("counted %+v, want 3 MB each way between a and b, and none of what stayed in b", c)
	}
}

func TestCapsCanBeLifted(t *testing.T) {
	f := startFabric(t, 0.1) // at which 20 MB would take half an hour
	must(t, f.SetCapped(false))
	echoes(t, dial(t, f, "a0", serve(t, f, "b0", echo)), 20e6)
}

func TestCutsInMidTransferLoseAndReorderNothing(t *testing.T) {
	f := startFabric(t, 200)
	c := dial(t, f, "a0", serve(t, f, "b0", echo))
	var transfer sync.WaitGroup
	transfer.Go(func() { echoes(t, c, 8e6) })
	for i := range 12 {
		time.Sleep(15 * time.Millisecond)
		must(t, f.Cut([]string{"a"}))
		must(t, f.SetCapped(i%3 != 0))
		before := f.Counts()
		time.Sleep(15 * time.Millisecond)
		if crossed := f.Counts().Since(before).Intersite; crossed != 0 {
			t.Errorf("%d bytes crossed the cut", crossed)
		}
		must(t, f.Heal())
	}
	transfer.Wait()
}

func TestADialAcrossACutHangsUntilItHeals(t *testing.T) {
	f := startFabric(t, 100)
	addr := serve(t, f, "c0", echo)
	must(t, f.Cut([]string{"b", "c"}))
	echoes(t, dial(t, f, "b0", addr), 10) // the same side

	ctx, cancel := context.WithTimeout(context.Background(), 10*testRTT)
	defer cancel()
	if _, err := dialThrough(ctx, f.Proxy("a0"), addr); !errors.Is(err, os.ErrDeadlineExceeded) && !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("dialling across the cut: %v, want silence", err)
	}
	awaitNoConnections(t, f) // one who gave up costs nothing for the rest of the cut

	time.AfterFunc(5*testRTT, func() { f.Cut([]string{"b"}) }) // a new cut replaces the last
	echoes(t, dial(t, f, "a0", addr), 10)
}

func TestADeadBoxRefusesAfterARoundTrip(t *testing.T) {
	f := startFabric(t, 100)
	const dead = "127.0.0.1:1"
	must(t, f.Register("b0", dead))
	began := time.Now()
	if _, err := dialThrough(context.Background(), f.Proxy("a0"), dead); err == nil {
		t.Error("a dead box accepted")
	}
	atLeast(t, "the refusal", began, testRTT)
	if _, err := dialThrough(context.Background(), f.Proxy("a0"), f.Proxy("a1")); err == nil {
		t.Error("the proxy reached an address that no box has")
	}
	awaitNoConnections(t, f)
}

func TestABoxThatDiesIsNoticedByOneThatIsOnlySending(t *testing.T) {
	f := startFabric(t, 100)
	c := dial(t, f, "a0", serve(t, f, "b0", func(c *net.TCPConn) { io.CopyN(io.Discard, c, 1e5) }))
	var err error
	for block := noise(1e5); err == nil; {
		_, err = c.Write(block)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the sender never heard")
	}
	awaitNoConnections(t, f)
}

func TestAPausedReceiverHoldsItsSenderBack(t *testing.T) {
	f := startFabric(t, 1000)
	resume := make(chan struct{})
	received := make(chan int64, 1)
	c := dial(t, f, "a0", serve(t, f, "b0", func(c *net.TCPConn) {
		<-resume
		n, _ := io.Copy(io.Discard, c)
		received <- n
	}))
	c.SetWriteDeadline(time.Now().Add(time.Second))
	sent, err := c.Write(make([]byte, 80e6))
	if err == nil {
		t.Error("the relay swallowed 80 MB that nobody was reading")
	}
	c.Close()
	close(resume)
	if got := <-received; got != int64(sent) {
		t.Errorf("%d of %d bytes arrived after the pause", got, sent)
	}
}
