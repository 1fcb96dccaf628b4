package client

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func serving(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/problem+json") // as a box's refusal has
		handler(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func clientOf(t *testing.T, boxes ...string) *Client {
	c, err := New(Config{Boxes: boxes, NoDiscovery: true})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// writeAll gives the errors of each kind of write.
func writeAll(t *testing.T, c *Client) []error {
	_, putErr := c.Put(t.Context(), "menus/north", strings.NewReader("{}"), 2, PutOptions{})
	_, deleteErr := c.Delete(t.Context(), "menus/north")
	return []error{putErr, deleteErr, c.Release(t.Context(), "menus/north", 7)}
}

func TestAWriteFollowsOnlyARedirectThatRepeatsIt(t *testing.T) {
	box := serving(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(headerVersion, "7")
		w.WriteHeader(map[string]int{"GET": 200, "PUT": 201, "DELETE": 204}[r.Method])
		fmt.Fprint(w, "{}")
	})
	for status, made := range map[int]bool{301: false, 302: false, 303: false, 307: true, 308: true} {
		proxy := serving(t, func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, box+r.RequestURI, status) })
		for i, err := range writeAll(t, clientOf(t, proxy)) {
			if (err == nil) != made {
				t.Errorf("write %d, after a %d: %v", i, status, err)
			}
		}
	}
}

func TestAnotherServersSuccessIsNotAWrites(t *testing.T) {
	portal := serving(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "{}") })
	stub := serving(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) })
	for _, server := range []string{portal, stub} {
		for i, err := range writeAll(t, clientOf(t, server)) {
			if !errors.Is(err, ErrUnsure) {
				t.Errorf("write %d: %v", i, err)
			}
		}
	}
}

// aLine is a box that takes a second over each write, and refuses those beyond its line.
type aLine struct{ open atomic.Int32 }

func (l *aLine) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		http.ReadRequest(bufio.NewReader(far))
		status := http.StatusNoContent
		if l.open.Add(1) > 2*mostWritesAtOnce {
			status = http.StatusServiceUnavailable
		}
		time.Sleep(time.Second)
		l.open.Add(-1)
		answer := http.Response{StatusCode: status, Header: http.Header{headerVersion: {"7"}}, Close: true}
		answer.Write(far)
	}()
	return near, nil
}

// dialling gives a Client whose writes connect by a function.
func dialling(t *testing.T, dial func(context.Context, string, string) (net.Conn, error), boxes ...string) *Client {
	c := clientOf(t, boxes...)
	c.writer = forWrites(http.Client{Transport: &http.Transport{DialContext: dial}})
	return c
}

// writeAtOnce counts the writes that fail, and those of them that may have happened.
func writeAtOnce(ctx context.Context, c *Client, width int) (failed, unsure int32) {
	var failures, doubts atomic.Int32
	var writing sync.WaitGroup
	for range width {
		writing.Go(func() {
			_, err := c.Delete(ctx, "menus/north")
			if err != nil {
				failures.Add(1)
			}
			if errors.Is(err, ErrUnsure) {
				doubts.Add(1)
			}
		})
	}
	writing.Wait()
	return failures.Load(), doubts.Load()
}

func TestAnImportWiderThanABoxsLineFinishes(t *testing.T) {
	const width = 3 * mostWritesAtOnce
	synctest.Test(t, func(t *testing.T) {
		c := dialling(t, new(aLine).dial, "http://box")
		if failed, _ := writeAtOnce(t.Context(), c, width); failed > 0 {
			t.Errorf("%d of %d writes failed", failed, width)
		}
	})
}

func TestWritesThatWaitPassOverABoxThatTookNoConnection(t *testing.T) {
	const (
		width       = 3 * mostWritesAtOnce
		dialTimeout = 30 * time.Second
	)
	synctest.Test(t, func(t *testing.T) {
		var line aLine
		var tries atomic.Int32
		c := dialling(t, func(ctx context.Context, network, address string) (net.Conn, error) {
			if address != "dead:80" {
				return line.dial(ctx, network, address)
			}
			tries.Add(1)
			time.Sleep(dialTimeout)
			return nil, &net.OpError{Op: "dial", Err: errors.New("no answer")}
		}, "http://dead", "http://box")
		if failed, _ := writeAtOnce(t.Context(), c, width); failed > 0 || tries.Load() > mostWritesAtOnce {
			t.Errorf("%d of %d writes failed, and %d tried the dead box", failed, width, tries.Load())
		}
		time.Sleep(rediscoverAfter)
		tries.Store(0)
		writeAtOnce(t.Context(), c, 1)
		if tries.Load() == 0 {
			t.Error("the first box is never tried again")
		}
	})
}

// aMortalBox answers on any connection, and keeps it open. While it is silent it takes no more, and answers on none.
type aMortalBox struct {
	isSilent atomic.Bool
	answered atomic.Int32
}

func (b *aMortalBox) dial(ctx context.Context) (net.Conn, error) {
	if b.isSilent.Load() {
		<-ctx.Done()
		return nil, &net.OpError{Op: "dial", Err: ctx.Err()}
	}
	near, far := net.Pipe()
	go func() {
		requests := bufio.NewReader(far)
		for {
			_, err := http.ReadRequest(requests)
			if err != nil {
				return
			}
			time.Sleep(time.Millisecond)
			if !b.isSilent.Load() {
				b.answered.Add(1)
				fmt.Fprintf(far, "HTTP/1.1 204 No Content\r\n%s: 7\r\n\r\n", headerVersion)
			}
		}
	}()
	return near, nil
}

func withTwoBoxes(t *testing.T) (c *Client, first *aMortalBox) {
	boxes := map[string]*aMortalBox{"first:80": {}, "second:80": {}}
	c = dialling(t, func(ctx context.Context, _, address string) (net.Conn, error) {
		return boxes[address].dial(ctx)
	}, "http://first", "http://second")
	t.Cleanup(c.writer.CloseIdleConnections)
	return c, boxes["first:80"]
}

// writeInTurn is writeAtOnce, for one write after another. Each has a deadline.
func writeInTurn(t *testing.T, c *Client, count int, each time.Duration) (failed, unsure int32) {
	for range count {
		ctx, cancel := context.WithTimeout(t.Context(), each)
		failures, doubts := writeAtOnce(ctx, c, 1)
		cancel()
		failed += failures
		unsure += doubts
	}
	return failed, unsure
}

func TestWritesWithShortDeadlinesLeaveABoxThatTakesNoConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, first := withTwoBoxes(t)
		first.isSilent.Store(true)
		if failed, unsure := writeInTurn(t, c, 9, 5*time.Second); failed != 1 || unsure != 0 {
			t.Errorf("%d failed, and %d may have happened", failed, unsure)
		}
	})
}

func TestOnlyOneWriteIsSpentOnADeadBoxsIdleConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, first := withTwoBoxes(t)
		writeAtOnce(t.Context(), c, mostIdleConnections)
		first.isSilent.Store(true)
		if failed, unsure := writeInTurn(t, c, 9, 5*time.Second); failed != 2 || unsure != 1 {
			t.Errorf("%d failed, and %d may have happened", failed, unsure)
		}
	})
}

// net/http counts a connection as idle just before it hands over an answer with no body, and closing it then discards that.
func TestAWriteThatIsGivenUpClosesNoConnectionWhileAnotherIsUnderWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dials atomic.Int32
		box := new(aMortalBox)
		c := dialling(t, func(ctx context.Context, _, _ string) (net.Conn, error) {
			dials.Add(1)
			return box.dial(ctx)
		}, "http://box")
		t.Cleanup(c.writer.CloseIdleConnections)
		writeAtOnce(t.Context(), c, 4)
		box.isSilent.Store(true)
		var patient sync.WaitGroup
		defer patient.Wait()
		patient.Go(func() { writeInTurn(t, c, 1, time.Minute) })
		writeInTurn(t, c, 1, time.Second)

		box.isSilent.Store(false)
		before := dials.Load()
		writeAtOnce(t.Context(), c, 1)
		if dials.Load() != before {
			t.Error("the idle connections were closed")
		}
	})
}

func TestABurstIsNotSpentOnASilentBoxsIdleConnections(t *testing.T) {
	var unsure int32
	synctest.Test(t, func(t *testing.T) {
		c, first := withTwoBoxes(t)
		writeAtOnce(t.Context(), c, mostIdleConnections)
		first.isSilent.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, unsure = writeAtOnce(ctx, c, mostIdleConnections)
	})
	if unsure > 2 {
		t.Errorf("%d writes are in doubt", unsure)
	}
}

func TestABurstOfWritesCostsOneNewConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dials atomic.Int32
		box := new(aMortalBox)
		c := dialling(t, func(ctx context.Context, _, _ string) (net.Conn, error) {
			dials.Add(1)
			return box.dial(ctx)
		}, "http://box")
		t.Cleanup(c.writer.CloseIdleConnections)
		writeAtOnce(t.Context(), c, mostIdleConnections)
		dials.Store(0)
		if failed, _ := writeAtOnce(t.Context(), c, mostIdleConnections); failed > 0 || dials.Load() > 1 {
			t.Errorf("%d writes failed, and %d connections were made", failed, dials.Load())
		}
	})
}

func TestANewClientsWritesFollowAChangeToTheDefaultTransport(t *testing.T) {
	usual := new(http.Transport)
	forWrites(http.Client{Transport: usual})
	usual.TLSClientConfig = &tls.Config{ServerName: "box"}
	got := forWrites(http.Client{Transport: usual}).Transport.(*http.Transport).TLSClientConfig
	if got == nil || got.ServerName != "box" {
		t.Error("writes keep the settings that the first Client found")
	}
}

// Only that box can keep the write that is in doubt from undoing the next.
func TestWritesStayAtABoxThatHasOneInDoubtAndStillTakesConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, first := withTwoBoxes(t)
		writeAtOnce(t.Context(), c, 1)
		first.isSilent.Store(true)
		writeInTurn(t, c, 1, 5*time.Second)
		writeInTurn(t, c, 1, time.Millisecond) // too short to say anything of the box
		first.isSilent.Store(false)
		first.answered.Store(0)
		writeAtOnce(t.Context(), c, 1)
		if first.answered.Load() != 1 {
			t.Error("the next write went to another box")
		}
	})
}

func TestAWriteThatNeverHadItsTurnIsNotInDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := dialling(t, new(aLine).dial, "http://box")
		var earlier sync.WaitGroup
		defer earlier.Wait()
		earlier.Go(func() { writeAtOnce(t.Context(), c, mostWritesAtOnce) })
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if failed, unsure := writeAtOnce(ctx, c, 1); failed != 1 || unsure != 0 {
			t.Errorf("%d failed, and %d may have happened", failed, unsure)
		}
	})
}

func TestAShortWritePassesLongOnesThatAreStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var line aLine
		var isFlowing atomic.Bool
		c := dialling(t, func(ctx context.Context, network, address string) (net.Conn, error) {
			if isFlowing.Load() {
				return line.dial(ctx, network, address)
			}
			unread, _ := net.Pipe()
			return unread, nil
		}, "http://box")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		var long sync.WaitGroup
		defer long.Wait()
		defer cancel()
		clip := strings.Repeat("x", longBytes)
		for range mostWritesAtOnce {
			long.Go(func() { c.Put(ctx, "clips/goal", strings.NewReader(clip), longBytes, PutOptions{}) })
		}
		synctest.Wait()
		isFlowing.Store(true)
		if _, err := c.Delete(ctx, "menus/north"); err != nil {
			t.Error(err)
		}
	})
}

func TestClientsShareTheirConnectionsForWrites(t *testing.T) {
	if clientOf(t, "http://box").writer.Transport != clientOf(t, "http://box").writer.Transport {
		t.Error("each Client has connections of its own, which nothing closes")
	}
	transport, _ := clientOf(t, "http://box").writer.Transport.(*http.Transport)
	if transport == nil || transport.Protocols == nil || !transport.Protocols.HTTP1() || transport.Protocols.HTTP2() {
		t.Error("writes have no transport that keeps to HTTP/1.1")
	}
}

func TestAWriteHasAConnectionOfItsOwnWhereHTTP2IsOffered(t *testing.T) {
	box := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Proto) }))
	box.EnableHTTP2 = true
	box.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	box.StartTLS()
	defer box.Close()
	for via, want := range map[*http.Client]int{box.Client(): 2, forWrites(*box.Client()): 1} {
		resp, err := via.Get(box.URL)
		if err != nil {
			t.Fatal(err)
		}
		resp.Body.Close()
		if resp.ProtoMajor != want {
			t.Errorf("it spoke %s, want version %d", resp.Proto, want)
		}
	}
}

func TestAPutOfUnknownSizeSendsNothing(t *testing.T) {
	c := clientOf(t, serving(t, func(http.ResponseWriter, *http.Request) { t.Error("the box was sent a write") }))
	_, err := c.Put(t.Context(), "menus/north", strings.NewReader("{}"), -1, PutOptions{})
	if err == nil || errors.Is(err, ErrUnsure) {
		t.Errorf("got %v", err)
	}
}

func TestAWritePassesOverABoxWithABadCertificate(t *testing.T) {
	untrusted := httptest.NewTLSServer(http.NotFoundHandler())
	defer untrusted.Close()
	sound := serving(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(headerVersion, "7")
		w.WriteHeader(http.StatusNoContent)
	})
	if _, err := clientOf(t, untrusted.URL, sound).Delete(t.Context(), "menus/north"); err != nil {
		t.Error(err)
	}
	if _, err := clientOf(t, untrusted.URL).Delete(t.Context(), "menus/north"); err == nil || errors.Is(err, ErrUnsure) {
		t.Errorf("with no other box, got %v", err)
	}
}
