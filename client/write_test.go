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

func TestAnImportWiderThanABoxsLineFinishes(t *testing.T) {
	const width = 3 * mostWritesAtOnce
	synctest.Test(t, func(t *testing.T) {
		c := clientOf(t, "http://box")
		c.writer.Transport.(*http.Transport).DialContext = new(aLine).dial
		var refused atomic.Int32
		var writing sync.WaitGroup
		for range width {
			writing.Go(func() {
				if _, err := c.Delete(t.Context(), "menus/north"); err != nil {
					refused.Add(1)
				}
			})
		}
		writing.Wait()
		if refused.Load() > 0 {
			t.Errorf("%d of %d writes failed", refused.Load(), width)
		}
	})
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
