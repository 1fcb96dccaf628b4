package client

import (
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
)

// A town is boxes behind one transport. Each is named for its site and a digit, and serves its own name.
type town struct {
	listed []string // URLs
	dead   []string
	nearer string
	tokens []string // the boxes that were shown one
}

func (tn *town) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Header.Get("Authorization") != "" {
		tn.tokens = append(tn.tokens, r.URL.Host)
	}
	if slices.Contains(tn.dead, r.URL.Host) {
		return nil, io.ErrUnexpectedEOF
	}
	body := []byte(r.URL.Host)
	if r.URL.Path == "/-/boxes" {
		var list []listedBox
		for _, url := range tn.listed {
			list = append(list, listedBox{Site: url[strings.LastIndex(url, "/") : len(url)-1], URL: url})
		}
		body, _ = json.Marshal(map[string]any{"boxes": list})
	}
	return &http.Response{
		StatusCode: http.StatusOK, Header: http.Header{headerVersion: {"1"}, headerNearer: {tn.nearer}},
		ContentLength: int64(len(body)), Body: io.NopCloser(strings.NewReader(string(body))),
	}, nil
}

func (tn *town) rider(t *testing.T) *Client {
	c, _ := New(Config{Boxes: tn.listed[:1], Token: "secret", HTTP: &http.Client{Transport: tn}})
	if err := c.Discover(t.Context()); err != nil {
		t.Fatal(err)
	}
	return c
}

func answeredBy(t *testing.T, c *Client) string {
	body, _, _ := c.Get(t.Context(), "b/k", ReadOptions{})
	return string(body)
}

func TestADeadBoxsReadersSpreadOverItsSite(t *testing.T) {
	readers := map[string]int{}
	for range 300 {
		tn := &town{listed: []string{"http://quay0", "http://quay1", "http://quay2", "http://quay3", "http://mall0"}}
		c := tn.rider(t)
		tn.dead = []string{"quay0"}
		readers[answeredBy(t, c)]++
	}
	if len(readers) != 3 || min(readers["quay1"], readers["quay2"], readers["quay3"]) < 50 {
		t.Errorf("they went to %v", readers)
	}
}

func TestAReaderLeavesADeadSiteAndComesBack(t *testing.T) {
	tn := &town{listed: []string{"http://quay0", "http://quay1", "http://mall0", "http://arena0"}}
	c := tn.rider(t)
	tn.dead = []string{"quay0", "quay1"}
	if box := answeredBy(t, c); box != "mall0" {
		t.Errorf("with the site dead, %q answered", box)
	}
	tn.dead = nil
	c.Discover(t.Context())
	if answeredBy(t, c) != "quay0" {
		t.Errorf("with the site back, %q answered", answeredBy(t, c))
	}
}

func TestAReaderMovesToItsOwnVenueWhenAFarBoxNamesThat(t *testing.T) {
	tn := &town{listed: []string{"http://hub0"}}
	c := tn.rider(t)
	tn.listed = []string{"http://quay0", "http://hub0"}
	tn.nearer = "quay"
	c.Discover(t.Context())
	if box := answeredBy(t, c); box != "quay0" {
		t.Errorf("in the venue, %q answered", box)
	}
	tn.dead = []string{"quay0"}
	if box := answeredBy(t, c); box != "hub0" {
		t.Errorf("out of the venue's reach, %q answered", box)
	}
}

func TestADiscoveredBoxGetsNoTokenAndNoPlainHTTP(t *testing.T) {
	tn := &town{listed: []string{"https://quay0", "http://quay1", "https://mall0"}}
	c := tn.rider(t)
	tn.dead = []string{"quay0"}
	if box := answeredBy(t, c); box != "mall0" {
		t.Errorf("%q answered", box)
	}
	c.Delete(t.Context(), "b/k")
	c.Get(t.Context(), "lost+found/b/k@1-00", ReadOptions{})
	for range c.List(t.Context(), "b/") {
	}
	if !slices.Equal(slices.Compact(tn.tokens), []string{"quay0"}) {
		t.Errorf("the token went to %v", tn.tokens)
	}
}
