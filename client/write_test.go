package client

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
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
	for i, err := range writeAll(t, clientOf(t, portal)) {
		if !errors.Is(err, ErrUnsure) {
			t.Errorf("write %d: %v", i, err)
		}
	}
}
