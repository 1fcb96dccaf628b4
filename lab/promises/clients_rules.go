//go:build linux

package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
)

const (
	ruledHost  = "ruled.test"
	ruledIndex = ruledBucket + "/index.html"
)

// deployRules deploys a site whose redirect, header and 404.html all give the number of its index's content.
func (t *trial) deployRules(d dice) *Op {
	stamp := t.library.make(ruledIndex, sizeOf(ruledIndex, d)).id
	files := map[string]int{ruledIndex: stamp}
	for key, format := range map[string]string{"_redirects": "/moved /%d 302\n", "_headers": "/*\n  X-Rules: %d\n", "404.html": "%d"} {
		name := ruledBucket + "/" + key
		files[name] = t.library.add(name, func(int) []byte { return fmt.Appendf(nil, format, stamp) }).id
	}
	return t.command(&Op{Kind: "rules", Name: ruledBucket, Rules: stamp}, t.writerBox(d), "deploy", t.folderOf(ruledBucket, files), ruledBucket)
}

// A webmaster deploys that site. It rolls back only when it knows what the release before was.
func (t *trial) webmaster() func(dice) {
	var before, last int // their stamps, or 0 if in doubt
	return func(d dice) {
		var op *Op
		if before != 0 && last != 0 && d.chance(0.3) {
			op = t.command(&Op{Kind: "rules", Name: ruledBucket, Rules: before}, t.writerBox(d), "rollback", ruledBucket)
		} else {
			op = t.deployRules(d)
		}
		before = last
		last = 0
		if op.acked() {
			last = op.Rules
		}
	}
}

// A visitor keeps cookies, and asks that site for its index, a path that is redirected, or one that isn't there.
func (t *trial) visitor(id string) func(dice) {
	cookies := newJar()
	return func(d dice) {
		op := &Op{Kind: "visit", Name: ruledBucket + pick(d, []string{"/index.html", "/moved", "/moved", "/missing"}), Client: id, Style: "cookie"}
		t.visit(op, t.readerBox(d), cookies)
		op.T1 = t.rec.now()
		t.rec.write(line{Op: op})
	}
}

func (t *trial) visit(op *Op, b *box, cookies jar) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	asKept := &url.URL{Scheme: "https", Host: ruledHost, Path: strings.TrimPrefix(op.Name, ruledBucket)}
	request, _ := http.NewRequestWithContext(ctx, "GET", b.URL+asKept.Path, nil)
	request.Host = ruledHost
	request.Header.Set("Accept", "text/html")
	for _, cookie := range cookies.Cookies(asKept) {
		request.AddCookie(cookie)
	}
	t.begin(op, b)
	response, err := readers.RoundTrip(request)
	if err != nil {
		op.Err = err.Error()
		return
	}
	defer response.Body.Close()
	cookies.SetCookies(asKept, response.Cookies())
	body, err := io.ReadAll(response.Body)
	if err != nil {
		op.Err = err.Error()
	}
	t.examine(op, response, body)
	switch header := response.Header; {
	case op.Status == http.StatusOK:
		op.Rules, _ = strconv.Atoi(header.Get("X-Rules"))
	case op.Status == http.StatusFound:
		op.Rules, _ = strconv.Atoi(strings.TrimPrefix(header.Get("Location"), "/"))
	case op.Status == http.StatusNotFound && strings.HasPrefix(header.Get("Content-Type"), "text/html"):
		op.Flaw = "" // this refusal is the site's own
		op.Rules, _ = strconv.Atoi(string(body))
	}
}
