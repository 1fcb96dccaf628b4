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
	server := httptest.NewServer(handler)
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
